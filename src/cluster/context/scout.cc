#include "cluster/context/scout.h"

#include "base/codec.h"
#include "cluster/context/ask.h"

namespace varve {
namespace {

// A complaint waits this long for its dials, and a dial this long for its greeting.
constexpr Duration kSurveyTime = 100ms;
constexpr Duration kDialPatience = 2s;
constexpr Duration kFindingLifetime = 2 * kDialPatience;
constexpr Duration kAskPatience = 500ms;

// Any other request is a Greeting.
constexpr std::string_view kSurveyRequest = "survey";

Task<std::optional<Bytes>> Ask(Transport& transport, std::string address, Bytes request,
                               Duration patience) {
  return AskOnce(transport, std::move(address), PeerService::kGreeting, std::move(request),
                 patience);
}

}  // namespace

Scout::Scout(Transport& transport, const Member& self, Handlers handlers)
    : transport_(transport), self_(self), handlers_(std::move(handlers)) {
  transport_.OnAccept(PeerService::kGreeting, [this](std::unique_ptr<Link> link) {
    tasks_.Spawn(Answer(std::move(link)));
  });
}

Scout::~Scout() { transport_.OnAccept(PeerService::kGreeting, nullptr); }

Task<> Scout::Answer(std::unique_ptr<Link> link) {
  const std::optional<Bytes> request = co_await FirstMessage(*link, kDialPatience);
  if (!request) co_return;
  Bytes answer;
  if (request->view() == kSurveyRequest) {
    answer = EncodeReach(co_await Survey());
  } else if (const Result<Greeting> greeting = Decode<Greeting>(*request);
             greeting.ok() && ValidateNodeName(greeting->caller.name).ok()) {
    answer = Encode(handlers_.on_greeting(*greeting));
  } else {
    co_return;
  }
  link->Send(std::move(answer));
  // Closing at once could lose the answer.
  co_await Sleep(kDialPatience);
}

Task<std::optional<Stance>> Scout::Greet(Member peer, bool stands) {
  const auto answer =
      co_await Ask(transport_, peer.peer_address, Encode(Greeting{self_, stands}), kDialPatience);
  if (!answer) co_return std::nullopt;
  const Result<Stance> stance = Decode<Stance>(*answer);
  co_return stance.ok() ? std::optional(*stance) : std::nullopt;
}

Task<Reach> Scout::AskForSurvey(Member peer) {
  const auto answer =
      co_await Ask(transport_, peer.peer_address, Bytes(std::string(kSurveyRequest)), kAskPatience);
  co_return answer ? DecodeReach(*answer) : Reach();
}

Task<Reach> Scout::Survey() {
  const Instant deadline = Now() + kSurveyTime;
  std::vector<Future<Done>> dials;
  for (Member& peer : handlers_.peers()) {
    if (!findings_[peer.name].dialling) dials.push_back(Start(tasks_, Dial(std::move(peer))));
  }
  for (Future<Done>& dial : dials) co_await std::move(dial).OrAt(deadline, {});

  const auto outdated = [](const Finding& finding) {
    return Now() > finding.at + kFindingLifetime;
  };
  std::erase_if(findings_, [&](const auto& entry) {
    return !entry.second.dialling && outdated(entry.second);
  });
  Reach reach;
  for (const auto& [name, finding] : findings_) {
    if (!outdated(finding)) reach[name] = finding.reached;
  }
  co_return reach;
}

Task<Done> Scout::Dial(Member peer) {
  findings_[peer.name].dialling = true;
  const std::optional<Stance> answer = co_await Greet(peer);
  findings_[peer.name] = {.reached = answer.has_value(), .at = Now()};
  co_return {};
}

}  // namespace varve
