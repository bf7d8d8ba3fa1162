// A whole node in simulated time, fed by a peer or by the log in its store.
#include <ranges>

#include "base/envelope.h"
#include "catalog/roots.h"
#include "cluster/messages/deputies.h"
#include "cluster/messages/greeting.h"
#include "cluster/messages/messages.h"
#include "log/record.h"
#include "sim/cluster/connection.h"
#include "tests/fuzz/target.h"

namespace varve::fuzz {
namespace {

constexpr Settings kSettings{.retention = 1s, .checkpoint_interval = 1h, .lease = 100ms};
constexpr Timestamp kStart = sim::World::kGenesis + 1s;
constexpr Epoch kPeersEpoch{1, 1};

// In an input, this turns to the next link.
constexpr const char* kNextLink = "";

// So that three followers need a relay.
constexpr Tuning kEagerTuning{.fan_out = 2};

// One node, and peers that say whatever they are given.
class Rig : public sim::Deployment {
 public:
  explicit Rig(bool may_lead)
      : Deployment(1, kSettings),
        node_(*this, "node",
              {.tuning = kEagerTuning,
               .cache_bytes = kMiB,
               .may_lead = may_lead,
               .may_meet_newer_format = true}) {}
  ~Rig() { outside().Crash(); }

  sim::Machine& node() { return node_; }
  Transport& peer() { return *peer_; }

  // Ends epoch 0, in the peer's favour.
  void ElectPeer() {
    Store({.position = {kPeersEpoch, Slot{1}},
           .body = EpochStart{{kPeersEpoch, "peer", outside().name()}}});
  }

  // The same, as a checkpoint says it, so that a node follows the peer before it has any record.
  void CheckpointPeersElection() {
    Root root = *Unseal<Root>(cluster_id(), RootName(1), *store().Read(RootName(1)));
    const std::string name = ManifestName(root.checkpoint);
    Manifest manifest = *Unseal<Manifest>(cluster_id(), name, *store().Read(name));
    root.cut_slot = manifest.cut.slot = Slot{1};
    manifest.cut.leadership = {kPeersEpoch, "peer", outside().name()};
    store().Write(name, Seal(cluster_id(), name, manifest));
    store().Write(RootName(1), Seal(cluster_id(), RootName(1), root));
  }

  void Store(const Record& record) {
    store().Write(ClaimName(cluster_id(), record.position.epoch.number), {});
    store().Write(NameOf(cluster_id(), record), SealRecord(cluster_id(), record));
  }

  // Starts the node as the peer's follower, and takes the links that it dials for these services.
  void Follow(std::initializer_list<PeerService> services) {
    CheckpointPeersElection();
    // The first link asks for a record, to show that the peer uses this store.
    const LogPosition shown{{}, Slot{2}};
    Store({.position = shown});
    const auto take = [this](std::unique_ptr<Link> link) { Take(std::move(link)); };
    for (const PeerService service : services) peer().OnAccept(service, take);
    const bool takes_main = std::ranges::count(services, PeerService::kLeader) > 0;
    peer().OnAccept(PeerService::kLeader, [=, this](std::unique_ptr<Link> link) {
      if (first_ && takes_main) take(std::move(link));
      if (first_) return;
      first_ = std::move(link);
      first_->Start({.on_message = [](const Bytes&) {}, .on_close = [] {}});
      first_->Send(Encode(ToFollower(NewRecord{shown})));
    });
    node_.Start();
  }

  bool Leads() {
    return world().RunUntil([&] { return node_.serving() && node_.view()->leading; }, 1200ms);
  }

  void Take(std::unique_ptr<Link> link) {
    link->Start({.on_message = [](const Bytes&) {}, .on_close = [this] { hung_up_ = true; }});
    links_.push_back(std::move(link));
  }

  // Waits for a link and sends on it. At each kNextLink the node has a moment to act, and the next
  // link has its turn, in the order that they were taken.
  void Say(const Inputs& messages) {
    INVARIANT(world().RunUntil([&] { return !links_.empty(); }, 1s), "a follower dials");
    size_t turn = 0;
    for (const std::string& message : messages) {
      if (message != kNextLink) {
        links_[turn]->Send(Bytes(message));
      } else {
        world().RunFor(4ms);
        turn = (turn + 1) % links_.size();
      }
    }
  }

  // Whether the node has kept the links, found no damage, and can read all that it holds.
  bool Settle() {
    world().RunFor(40ms);
    if (!node_.serving()) return false;
    sim::Connection client(node_);
    auto page = client.Call([ts = node_.view()->applied_ts()](Session& session) {
      return session.Range(When::At(ts), {});
    });
    INVARIANT(world().RunUntil([&] { return page.ready(); }, 4s), "a read is answered in time");
    return page.Take().ok() && !hung_up_ && !node_.view()->damage;
  }

 private:
  sim::Machine node_;
  std::unique_ptr<Transport> peer_ = network().Listen(outside());
  std::unique_ptr<Link> first_;
  std::vector<std::unique_ptr<Link>> links_;
  bool hung_up_ = false;
};

// The input is three followers' messages. Each is addressed to the right epoch.
bool RunToLeader(const std::string& input) {
  Rig rig(/*may_lead=*/true);
  rig.node().Start();
  INVARIANT(rig.Leads(), "a lone node leads");
  Inputs messages = Split(input);
  for (std::string& message : messages) {
    Result<ToLeader> decoded = Decode<ToLeader>(Bytes(message));
    if (!decoded.ok()) continue;
    const Epoch epoch = rig.node().view()->leadership->epoch;
    if (auto* hello = std::get_if<Hello>(&*decoded)) hello->epoch = epoch;
    if (auto* forward = std::get_if<Forward>(&*decoded)) forward->epoch = epoch;
    message = Text(*decoded);
  }
  for (int i = 0; i < 3; ++i) rig.Take(rig.peer().Dial("node", PeerService::kLeader));
  rig.Say(messages);
  rig.world().RunFor(220ms);  // The leader looks at its followers' clocks four times a second.
  return rig.Settle();
}

// The third follower is given the first as its relay, and gives it up.
std::string RelaySeed() {
  const std::string probe = Text(ToLeader(Probe{1, {{}, kStart}, kStart}));
  Inputs messages;
  for (const char* name : {"a", "b", "c"}) {
    messages.insert(messages.end(),
                    {Text(ToLeader(Hello{{name, name, name}, Slot{1}})), probe, kNextLink});
  }
  messages.insert(messages.end(), 8, kNextLink);
  messages.insert(messages.end(), {Text(ToLeader(Unsubscribe{})), Text(ToLeader(RelayFailed{"a"})),
                                   Text(ToLeader(Subscribe{Slot{2}}))});
  return Join(messages);
}

Inputs ToLeaderSeeds() {
  const Commit commit{.ops = {{OpKind::kInsert, "a", Bytes("1")},
                              {.kind = OpKind::kIncrement, .key = "b", .delta = 2},
                              {.kind = OpKind::kDel, .key = "c", .read_at = kStart}},
                      .token = "token"};
  const Evidence evidence{kStart, {{}, {}, {}}};
  Inputs seeds = {RelaySeed(), Join({Text(ToLeader(WantRecord{}))})};
  for (const Command& command :
       std::vector<Command>{commit, AddPin{kStart, 1s}, RenewPin{1, 1s}, Configure{{{"lease", 1s}}},
                            RemovePin{1}, RaiseFormat{4}}) {
    const Forward forward{.proposals = {{{7, 1}, 1, kStart, command, evidence},
                                        {{7, 2}, 1, kStart, commit},
                                        {{7, 3}, 1, kStart, CutNow{}}}};
    seeds.push_back(Join({Text(ToLeader(Hello{{"peer", "host:1", "host:2"}, Slot{1}})),
                          Text(ToLeader(Probe{1, {{}, kStart}, kStart})), Text(ToLeader(forward)),
                          Text(ToLeader(Unsubscribe{})), Text(ToLeader(RelayFailed{"host:3"})),
                          Text(ToLeader(Subscribe{Slot{2}}))}));
  }
  // With no evidence it waits for a lookup, until a deadline that no Instant can hold.
  const Forward patient{.proposals = {{{7, 1}, 1, kStart + 24h * 365 * 1000, commit}}};
  seeds.push_back(Join(
      {Text(ToLeader(Hello{{"peer", "host:1", "host:2"}, Slot{1}})), Text(ToLeader(patient))}));
  return seeds;
}

Inputs ToLeaderCrashers() {
  const auto forwarded = [](std::vector<Op> ops) {
    const Forward forward{.proposals = {{{7, 1}, 1, kStart, Commit{std::move(ops)}}}};
    return Join(
        {Text(ToLeader(Hello{{"peer", "host:1", "host:2"}, Slot{1}})), Text(ToLeader(forward))});
  };
  return {forwarded({{.key = "a"}, {.key = "a"}}), forwarded({{.key = ""}})};
}

// The input is what peers say on links of their own, and then what they answer to its survey.
bool RunGreetings(const std::string& input) {
  Rig rig(/*may_lead=*/true);
  rig.node().Start();
  INVARIANT(rig.Leads(), "a lone node leads");
  const Inputs messages = Split(input);
  rig.peer().OnAccept(PeerService::kGreeting, [&](std::unique_ptr<Link> link) {
    Link& taken = *link;
    rig.Take(std::move(link));
    taken.Send(Bytes(messages.back()));
  });
  for (const std::string& message : messages | std::views::take(8)) {
    std::unique_ptr<Link> link = rig.peer().Dial("node", PeerService::kGreeting);
    Link& taken = *link;
    rig.Take(std::move(link));
    taken.Send(Bytes(message));
    rig.world().RunFor(4ms);
  }
  std::ignore = rig.Settle();
  return Decode<Greeting>(Bytes(messages.front())).ok();
}

Inputs GreetingSeeds() {
  const Greeting greeting{{"peer", "outside", "outside"}, /*stands=*/true};
  return {Join({Text(greeting), "survey", Text(Stance{1, 1})})};
}

// A record and its batch, side by side, so that either can change its length.
struct OpenRecord {
  Record record;
  Batch batch;
};

std::optional<Record> Closed(const std::string& open_record) {
  const Bytes bytes(open_record);
  Result<OpenRecord> open = Decode<OpenRecord>(bytes);
  if (!open.ok()) return std::nullopt;
  if (auto* part = std::get_if<BatchPart>(&open->record.body)) part->bytes = Encode(open->batch);
  return open->record;
}

// The input is a leader's messages, and those of the relay that it names. A push holds a record's
// body, which is sealed on the way.
bool RunToFollower(const std::string& input) {
  Rig rig(/*may_lead=*/false);
  Inputs messages = Split(input);
  for (std::string& message : messages) {
    if (const std::optional<Record> record = Closed(message)) {
      message = Text(ToFollower(Push{record->position, Encode(*record)}));
    }
    Result<ToFollower> decoded = Decode<ToFollower>(Bytes(message));
    if (!decoded.ok() || !std::holds_alternative<Push>(*decoded)) continue;
    Push& push = std::get<Push>(*decoded);
    push.object = SealAsIs(rig.cluster_id(), RecordName(push.position), push.object.view());
    message = Text(*decoded);
  }
  rig.Follow({PeerService::kLeader, PeerService::kRelay});
  rig.Say(messages);
  return rig.Settle();
}

std::string SampleRecord(int64_t slot, const Batch& batch) {
  return Text(OpenRecord{{{kPeersEpoch, Slot{slot}}, Slot{slot - 1}, 1ms}, batch});
}

Inputs SampleLog() {
  const Bytes use = Encode(TokenUse{});
  const Verdict put{.receipt = {kStart - 1us},
                    .mutations = {{Space::kRows, "a", RowKind::kInline, "1"},
                                  {Space::kRows, "b", RowKind::kInline, "2"},
                                  {Space::kTokens, "t", RowKind::kInline, use.view()}}};
  const Verdict deleted{.receipt = {kStart + 1us}, .mutations = {{.key = "a"}}};
  const Verdict refused{.refusal = Error{ErrorCode::kConflict, "no"}};
  const ClusterState state{.settings = kSettings, .pins = {{1, kStart, kStart + 1h}}};
  return {SampleRecord(2, {.closed = {kStart}, .verdicts = {put}, .state = state, .cut = true}),
          SampleRecord(3, {.closed = {kStart + 2us}, .verdicts = {deleted, refused}})};
}

// It follows SampleLog.
Record CompressedRecord() {
  const std::string value(2 * kKiB, 'v');
  const Verdict put{.receipt = {kStart + 3us},
                    .mutations = {{Space::kRows, "c", RowKind::kInline, value}}};
  const Record record =
      Compressed(*Closed(SampleRecord(4, {.closed = {kStart + 4us}, .verdicts = {put}})));
  INVARIANT(std::holds_alternative<CompressedPart>(record.body), "the sample compresses");
  return record;
}

Inputs ToFollowerSeeds() {
  const Inputs log = SampleLog();
  const Record compressed = CompressedRecord();
  const std::string push = Text(ToFollower(Push{compressed.position, Encode(compressed)}));
  const std::string reply = Text(ToFollower(ProbeReply{1, Slot{2}, {kStart}, {kPeersEpoch, 1s}}));
  const std::string use_relay = Text(ToFollower(UseRelay{"outside"}));
  const Inputs messages = {Text(ToFollower(Roster{{{"peer", "host:1", "host:2"}}})), reply,
                           Text(ToFollower(UseRelay{"host:3"}))};
  return {Join({Join(messages), Join(log), push}),
          Join({reply, use_relay, log[0], kNextLink, log[1], push}),
          Join({log[0], use_relay, kNextLink, log[1], kNextLink, reply, push})};
}

std::string ClosesAnEarlierTimestamp() {
  return Join({SampleLog()[0], SampleRecord(3, {.closed = {kStart - 1h}})});
}

Inputs ToFollowerCrashers() {
  const std::string last_slot = Text(ToFollower(Push{{kPeersEpoch, Slot{INT64_MAX}}}));
  return {ClosesAnEarlierTimestamp(), Join({Text(ToFollower(UseRelay{"outside"})), SampleLog()[0],
                                            kNextLink, SampleLog()[1], last_slot})};
}

// The input is a follower's questions. Each is addressed to the right epoch.
bool RunQuestions(const std::string& input) {
  Rig rig(/*may_lead=*/true);
  rig.node().Start();
  INVARIANT(rig.Leads(), "a lone node leads");
  Inputs messages = Split(input);
  for (std::string& message : messages) {
    Result<ProofQuestion> question = Decode<ProofQuestion>(Bytes(message));
    if (!question.ok()) continue;
    question->epoch = rig.node().view()->leadership->epoch;
    message = Text(*question);
  }
  rig.Take(rig.peer().Dial("node", PeerService::kProof));
  rig.Say(messages);
  return rig.Settle();
}

Inputs QuestionSeeds() {
  return {Join({Text(ProofQuestion{.tag = 1}), Text(ProofQuestion{.tag = 2, .for_read = true}),
                kNextLink, Text(ProofQuestion{.tag = 3})})};
}

bool RunAnswers(const std::string& input) {
  Rig rig(/*may_lead=*/false);
  rig.Follow({PeerService::kProof});
  rig.Say(Split(input));
  return rig.Settle();
}

Inputs AnswerSeeds() {
  return {Join({Text(ProofAnswer{.spacing = 20us}), Text(ProofAnswer{1, Slot{1}, kStart}),
                kNextLink, Text(ProofAnswer{2, Slot{9}, kStart, 1ms})})};
}

// A proof from the future would let the node serve stale reads until then.
Inputs AnswerCrashers() { return {Text(ProofAnswer{INT64_MAX, Slot{1}, kStart})}; }

// The input is the bodies of the records from slot 2 on. The node replays them, takes over, and
// writes them out as a checkpoint.
bool RunToDeputy(const std::string& input) {
  Rig rig(/*may_lead=*/true);
  rig.node().Start();
  INVARIANT(rig.Leads(), "a lone node leads");
  for (int i = 0; i < 3; ++i) rig.Take(rig.peer().Dial("node", PeerService::kDeputy));
  rig.Say(Split(input));
  return rig.Settle();
}

Inputs ToDeputySeeds() {
  const Panel panel{{1, 1}, {{1, "a", "a"}, {2, "b", "b"}}};
  return {Join({Text(ToDeputy(Enlist{})), Text(ToDeputy(AskToVouch{panel.id}))}),
          Text(ToDeputy(DismissPanel{panel})), Text(ToDeputy(AskForDate{}))};
}

bool RunLog(const std::string& input) {
  Rig rig(/*may_lead=*/true);
  rig.ElectPeer();
  LogPosition position{kPeersEpoch, Slot{2}};
  for (const std::string& body : Split(input)) {
    const std::optional<Record> record = Closed(body);
    std::string name = RecordName(position);
    if (const Result<Record> raw = Decode<Record>(Bytes(body));
        raw.ok() && raw->start() != nullptr) {
      position.epoch = {position.epoch.number + 1, raw->position.epoch.nonce};
      rig.store().Write(ClaimName(rig.cluster_id(), position.epoch.number), {});
      name = StartName(rig.cluster_id(), position.epoch.number);
    }
    rig.store().Write(name, SealAsIs(rig.cluster_id(), name, record ? Text(*record) : body));
    position.slot = position.slot + 1;
  }
  rig.node().Start();
  const bool leads = rig.Leads();
  return rig.Settle() && leads;
}

Inputs LogSeeds() {
  const Record start{.position = {{2, 1}, Slot{4}},
                     .body = EpochStart{{{2, 1}, "other"}, kPeersEpoch}};
  return {Join(SampleLog()), Join({Join(SampleLog()), Text(start)}),
          Join({Join(SampleLog()), Text(CompressedRecord())})};
}

Inputs LogCrashers() {
  constexpr Timestamp kEndOfTime{(int64_t{1} << 59) - 2};
  const OpenRecord endless_lease{{{kPeersEpoch, Slot{2}}, Slot{1}, Duration::max()},
                                 {.closed = {kStart}}};
  const Batch endless_receipt{.closed = {kStart}, .verdicts = {{.receipt = {Timestamp::Max()}}}};
  return {ClosesAnEarlierTimestamp(), SampleRecord(2, {.closed = {kEndOfTime}}),
          Text(endless_lease), SampleRecord(2, endless_receipt)};
}

}  // namespace

const Target kToLeader{"to_leader", RunToLeader, ToLeaderSeeds, ToLeaderCrashers};
const Target kToFollower{"to_follower", RunToFollower, ToFollowerSeeds, ToFollowerCrashers};
const Target kToDeputy{"to_deputy", RunToDeputy, ToDeputySeeds};
const Target kGreetings{"greetings", RunGreetings, GreetingSeeds};
const Target kQuestions{"proof_questions", RunQuestions, QuestionSeeds};
const Target kAnswers{"proof_answers", RunAnswers, AnswerSeeds, AnswerCrashers};
const Target kLog{"log", RunLog, LogSeeds, LogCrashers};

}  // namespace varve::fuzz
