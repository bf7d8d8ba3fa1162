#include "tests/scenarios/test_cluster.h"

#include <algorithm>
#include <stdexcept>

#include "compaction/jobs.h"

namespace varve::sim {
namespace {

// Long enough for nodes to report what they hold, and for the leader to delete the rest.
constexpr Duration kCollectionTime = 400ms;

template <typename T>
T Must(Result<T> result) {
  if (!result.ok()) throw std::runtime_error(fmt::format("a request failed: {}", result.error()));
  return *std::move(result);
}

void AppendRows(Rows& rows, const std::vector<PageRow>& page, bool keys_only = false) {
  for (const PageRow& row : page) {
    rows.push_back(fmt::format("{}={}", row.key, keys_only ? "" : row.value));
  }
}

// These hold the connection open until the answer comes.
Task<Result<Receipt>> SubmitOn(std::shared_ptr<Connection> connection, Command command,
                               Oracle& oracle) {
  const Result<Receipt> receipt = co_await connection->Submit(command);
  const auto* commit = std::get_if<Commit>(&command);
  if (receipt.ok() && commit != nullptr) oracle.Apply(receipt->ts, *commit);
  co_return receipt;
}

Task<std::string> GetOn(std::shared_ptr<Connection> connection, std::string key, When when) {
  struct ReadOfKey : Read {
    std::string key;
  };
  const auto read = std::make_shared<ReadOfKey>();
  read->when = when;
  read->keys = {read->key = std::move(key)};
  if (const Status status = co_await connection->Begin(read); !status.ok()) {
    co_return Outcome(status);
  }
  const Entry& entry = read->found.entries.at(0);
  co_return entry.present() ? std::string(entry.value.view()) : kAbsent;
}

template <typename T>
Pending<T> Launch(TestCluster& cluster, Task<T> task) {
  return {cluster, Start(cluster.outside().executor().tasks(), std::move(task))};
}

}  // namespace

Commit Write(OpKind kind, std::string key, std::string value) {
  return {.ops = {{kind, std::move(key), Bytes(std::move(value))}}};
}

TestClient::TestClient(TestCluster& cluster, Machine& machine)
    : cluster_(cluster), connection_(std::make_shared<Connection>(machine)) {}

Pending<Result<Receipt>> TestClient::SubmitAsync(Command command) {
  return Launch(cluster_, SubmitOn(connection_, std::move(command), cluster_.oracle()));
}

Pending<std::string> TestClient::GetAsync(std::string key, ReadTime when) {
  return Launch(cluster_, GetOn(connection_, std::move(key), when));
}

Result<Page> TestClient::Range(ReadTime when, RangeQuery query) {
  return Call([=](Session& session) { return session.Range(when, query); }).get();
}

TestNode::TestNode(TestCluster& cluster, std::string name, NodeOptions options)
    : Machine(cluster, std::move(name), options), cluster_(cluster) {}

Pending<Result<Receipt>> TestNode::SubmitAsync(Command command) {
  return Connect().SubmitAsync(std::move(command));
}

Timestamp TestNode::Put(std::string key, std::string value) {
  return Must(Submit(Write(OpKind::kPut, std::move(key), std::move(value)))).ts;
}

Timestamp TestNode::Delete(std::string key) {
  return Must(Submit(Write(OpKind::kDelete, std::move(key)))).ts;
}

Timestamp TestNode::Now() {
  return Must(Connect().Call([](Session& s) { return s.Resolve(When::Latest()); }).get());
}

Pending<std::string> TestNode::GetAsync(std::string key, ReadTime when) {
  return Connect().GetAsync(std::move(key), when);
}

Rows TestNode::Scan(ReadTime when, RangeQuery query) {
  return Cursor(when, std::move(query)).Finish(*this);
}

Status TestNode::StepDown(std::string successor) {
  return Connect().Call([=](Session& session) { return session.StepDown(successor); }).get();
}

void TestNode::Restart() {
  Kill();
  Start();
  cluster_.WaitUntil([this] { return serving(); }, name() + " to start");
}

void TestNode::Isolate() {
  cut_off_ = true;
  for (const TestNode& peer : cluster_.nodes()) {
    if (&peer == this) continue;
    cluster_.Block(*this, peer);
    cluster_.Block(peer, *this);
  }
}

void TestNode::CutOffFromStore() {
  cut_off_ = true;
  cluster_.store().SetCutOff(name(), true);
}

Status Cursor::Next(TestNode& node) {
  ASSIGN_OR_RETURN(const Page page, node.Connect().Range(when_, query_));
  when_ = When::At(page.ts);
  AppendRows(rows_, page.rows);
  done_ = !page.next;
  if (page.next) (query_.reverse ? query_.range.upper : query_.range.lower) = {*page.next, false};
  return kOk;
}

Rows Cursor::Finish(TestNode& node) {
  Status status = kOk;
  while (!done_ && status.ok()) status = Next(node);
  Rows rows = rows_;
  if (!status.ok()) rows.push_back(Outcome(status));
  return rows;
}

TestCluster::TestCluster(const TestOptions& options)
    : Deployment(options.seed, options.settings, options.like_minio) {
  while (nodes_.size() < options.nodes) AddNode(options.node);
  if (!nodes_.empty()) CatchUp();
}

// The tasks refer to the oracle.
TestCluster::~TestCluster() { outside().Crash(); }

TestNode& TestCluster::AddNode(NodeOptions options) {
  TestNode& node = nodes_.emplace_back(*this, fmt::format("n{}", nodes_.size()), options);
  node.Restart();
  return node;
}

TestNode& TestCluster::node(const std::string& name) {
  return nodes_.at(std::stoul(name.substr(1)));
}

std::vector<TestNode*> TestCluster::HealthyNodes() {
  std::vector<TestNode*> healthy;
  for (TestNode& node : nodes_) {
    if (node.healthy()) healthy.push_back(&node);
  }
  return healthy;
}

TestNode& TestCluster::leader() {
  const auto leads = [](const TestNode& node) {
    return node.healthy() && node.view()->leading &&
           node.view()->freshness.serving_until > node.process().Now();
  };
  WaitUntil([&] { return std::ranges::any_of(nodes_, leads); }, "a leader");
  return *std::ranges::find_if(nodes_, leads);
}

TestNode& TestCluster::follower(size_t index) {
  TestNode* const leading = &leader();
  std::vector<TestNode*> followers = HealthyNodes();
  std::erase(followers, leading);
  return *followers.at(index);
}

int64_t TestCluster::Pin(Timestamp ts, Duration lifetime) {
  return Must(leader().Submit(AddPin{ts, lifetime})).number;
}

void TestCluster::Set(std::string setting, Duration value) {
  Must(leader().Submit(Configure{{{std::move(setting), value}}}));
}

CheckpointId TestCluster::Checkpoint() {
  return Must(leader().Connect().Call([](Session& session) { return session.Checkpoint(); }).get());
}

void TestCluster::Cycle(int times) {
  for (int i = 0; i < times; ++i) {
    const CheckpointId id = Checkpoint();
    const auto adopted = [id](const TestNode* node) {
      const ViewPtr view = node->view();
      return view->checkpoint->id() >= id && !NeedsCompaction(*view->checkpoint);
    };
    WaitUntil([&] { return std::ranges::all_of(HealthyNodes(), adopted); }, "pickups");
    RunFor(kCollectionTime);
  }
}

void TestCluster::MoveHorizonPast(Timestamp ts) {
  Set("retention", 1s);
  const auto past = [ts](const TestNode* node) {
    return node->view()->checkpoint->manifest().cut.state.horizon > ts;
  };
  for (int tries = 0; !std::ranges::all_of(HealthyNodes(), past); ++tries) {
    if (tries == 100) throw std::runtime_error("the horizon does not move");
    Cycle();
  }
}

void TestCluster::CatchUp() {
  const Timestamp applied = leader().view()->applied_ts();
  const auto caught_up = [applied](const TestNode* node) {
    const ViewPtr view = node->view();
    return view->applied_ts() >= applied && node->process().Now() - view->freshness.vouched_at < 1s;
  };
  WaitUntil([&] { return std::ranges::all_of(HealthyNodes(), caught_up); }, "nodes to catch up");
}

void TestCluster::Promote(TestNode& node) {
  TestNode& old_leader = leader();
  const auto known = [&] {
    return std::ranges::count(old_leader.node().members(), node.name(), &Member::name) > 0;
  };
  WaitUntil(known, node.name() + " to join");
  if (&old_leader != &node) Must(old_leader.StepDown(node.name()));
  WaitUntil([&] { return node.view()->leading; }, node.name() + " to lead");
}

void TestCluster::Heal() {
  network().Heal();
  for (TestNode& node : nodes_) {
    node.cut_off_ = false;
    store().SetCutOff(node.name(), false);
  }
}

void TestCluster::CutPower() {
  for (TestNode& node : nodes_) node.Kill();
  store().CutPower();
}

void TestCluster::WaitUntil(const std::function<bool()>& done, std::string_view what,
                            Duration limit) {
  if (!world().RunUntil(done, limit)) {
    throw std::runtime_error(fmt::format("waited in vain for {}", what));
  }
}

uint64_t TestCluster::times_reached(const std::string& name) {
  return hooks().branches().contains(name) ? hooks().branches().at(name) : 0;
}

Rows TestCluster::Expected(Timestamp ts, const RangeQuery& query) const {
  Rows rows;
  AppendRows(rows, oracle_.Scan(ts, query.range), query.keys_only);
  if (query.reverse) std::ranges::reverse(rows);
  return rows;
}

void TestCluster::ExpectMatchesOracle(ReadTime when) {
  for (TestNode* node : HealthyNodes()) {
    SCOPED_TRACE(node->name());
    for (const bool reverse : {false, true}) {
      Cursor cursor(when, {.reverse = reverse});
      const Rows rows = cursor.Finish(*node);
      EXPECT_EQ(rows, Expected(cursor.ts(), {.reverse = reverse}));
    }
    const Page page = Must(node->Connect().Range(when, {.limit = kMaxPageRows, .keys_only = true}));
    for (const PageRow& row : page.rows) {
      EXPECT_EQ(row.version.value, oracle_.Get(page.ts, std::string(row.key)).version.value);
    }
  }
}

}  // namespace varve::sim
