#include "cluster/context/scout.h"

namespace varve {
namespace {

// A complaint waits this long for its dials, and a dial this long for its greeting.
constexpr Duration kSurveyTime = 100ms;
constexpr Duration kDialPatience = 2s;
constexpr Duration kFindingLifetime = 2 * kDialPatience;

// Whether a message came before the link closed or fell silent.
Task<bool> AwaitMessage(Link& link) {
  const Promise<bool> heard;
  const auto ended = std::make_shared<bool>();
  const auto end = [heard, ended](bool message) {
    if (!std::exchange(*ended, true)) heard.Set(message);
  };
  link.Start({.on_message = [end](const Bytes& /*unused*/) { end(true); },
              .on_close = [end] { end(false); }});
  link.Send(Bytes(std::string("hello")));
  co_return co_await heard.future().OrAt(Now() + kDialPatience, false);
}

Task<> Greet(std::unique_ptr<Link> link) {
  // Closing at once could lose the greeting.
  if (co_await AwaitMessage(*link)) co_await Sleep(kDialPatience);
}

}  // namespace

Scout::Scout(Transport& transport) : transport_(transport) {
  transport_.OnAccept(PeerService::kGreeting,
                      [this](std::unique_ptr<Link> link) { tasks_.Spawn(Greet(std::move(link))); });
}

Scout::~Scout() { transport_.OnAccept(PeerService::kGreeting, nullptr); }

Task<Reach> Scout::Survey(std::vector<Member> peers) {
  const Instant deadline = Now() + kSurveyTime;
  std::vector<Future<Done>> dials;
  for (Member& peer : peers) {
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
  const std::unique_ptr<Link> link = transport_.Dial(peer.peer_address, PeerService::kGreeting);
  const bool reached = co_await AwaitMessage(*link);
  findings_[peer.name] = {.reached = reached, .at = Now()};
  co_return {};
}

}  // namespace varve
