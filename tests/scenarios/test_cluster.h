// A cluster of production nodes in simulated time, for tests that read as stories. Time passes only
// inside the calls that wait. One that waits in vain throws, which fails the test.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "sim/cluster/connection.h"
#include "sim/cluster/oracle.h"

namespace varve::sim {

class TestCluster;

// Answers are compared as text: a value, kAbsent, "OK", or an error's first word, such as "TOOOLD".
inline const std::string kAbsent = "(absent)";
template <typename T>
std::string Outcome(const Result<T>& result) {
  return std::string(result.ok() ? "OK" : ErrorWord(result.error().code));
}

// Rows as "key=value". A scan that failed ends with the error's word.
using Rows = std::vector<std::string>;

// Commits of one op.
Commit Write(OpKind kind, std::string key, std::string value = "");

// A `when`, or a timestamp.
struct ReadTime : When {
  ReadTime(When when = When::Latest()) : When(when) {}  // NOLINT(google-explicit-constructor)
  ReadTime(Timestamp ts) : When(When::At(ts)) {}        // NOLINT(google-explicit-constructor)
};

// An answer that is on its way.
template <typename T>
class Pending {
 public:
  Pending(TestCluster& cluster, Future<T> future)
      : cluster_(&cluster), future_(std::move(future)) {}

  bool ready() const { return future_.ready(); }
  // Waits for the answer. Call once.
  T get();

 private:
  TestCluster* cluster_;
  Future<T> future_;
};

// One connection. Requests take effect in order, and those that return Pending may be pipelined.
// Acknowledged commits go to the cluster's oracle. A lost connection gives UNKNOWN.
class TestClient {
 public:
  TestClient(TestCluster& cluster, Machine& machine);

  Pending<Result<Receipt>> SubmitAsync(Command command);
  Result<Receipt> Submit(Command command) { return SubmitAsync(std::move(command)).get(); }

  Pending<std::string> GetAsync(std::string key, ReadTime when = {});
  std::string Get(std::string key, ReadTime when = {}) {
    return GetAsync(std::move(key), when).get();
  }
  Result<Page> Range(ReadTime when, RangeQuery query);

  // For the rest of Session: client.Call([](Session& session) { return session.Pins(); }).get().
  template <typename Function>
  auto Call(Function call) {
    return Pending(cluster_, connection_->Call(std::move(call)));
  }

 private:
  TestCluster& cluster_;
  std::shared_ptr<Connection> connection_;
};

// A machine of the cluster. Each request here uses a connection of its own.
class TestNode : public Machine {
 public:
  TestNode(TestCluster& cluster, std::string name, NodeOptions options);

  TestClient Connect() { return {cluster_, *this}; }

  Pending<Result<Receipt>> SubmitAsync(Command command);
  Result<Receipt> Submit(Command command) { return SubmitAsync(std::move(command)).get(); }
  // These must succeed.
  Timestamp Put(std::string key, std::string value);
  Timestamp Delete(std::string key);
  Timestamp Now();

  Pending<std::string> GetAsync(std::string key, ReadTime when = {});
  std::string Get(std::string key, ReadTime when = {}) { return Connect().Get(key, when); }
  // All the pages.
  Rows Scan(ReadTime when = {}, RangeQuery query = {});
  Status StepDown(std::string successor = "");

  // Like SIGSTOP and SIGCONT.
  void Freeze() { process().Pause(); }
  // Like suspending a virtual machine, whose monotonic clock stops.
  void FreezeWithClock() { process().PauseWithClock(); }
  void Thaw() { process().Resume(); }
  // Kills the process if there is one, starts another, and waits until it serves.
  void Restart();
  // Stalls all traffic between this node and its peers, until TestCluster::Heal.
  void Isolate();
  // Fails this node's store requests, until TestCluster::Heal.
  void CutOffFromStore();

  // Serving, and neither frozen, isolated nor cut off.
  bool healthy() const { return serving() && !process().paused() && !cut_off_; }

 private:
  friend class TestCluster;

  TestCluster& cluster_;
  bool cut_off_ = false;
};

// A paged scan that a test moves on one page at a time, at any node.
class Cursor {
 public:
  // The first page fixes the timestamp. `query.limit` is the size of a page.
  explicit Cursor(ReadTime when = {}, RangeQuery query = {})
      : when_(when), query_(std::move(query)) {}

  // A page that fails leaves the cursor where it was.
  Status Next(TestNode& node);
  // Reads the remaining pages, and returns all the rows from the first page on.
  Rows Finish(TestNode& node);

  bool done() const { return done_; }
  Timestamp ts() const { return when_.ts; }
  const Rows& rows() const { return rows_; }

 private:
  When when_;
  RangeQuery query_;
  Rows rows_;
  bool done_ = false;
};

struct TestOptions {
  size_t nodes = 3;
  // By default checkpoints come only from Cycle, and history stays.
  Settings settings = {.retention = 1h, .checkpoint_interval = 1h};
  NodeOptions node;
  uint64_t seed = 1;
  bool like_minio = false;  // From `init` on, so that the first election has latches too.
};

// Nodes are named n0, n1 and so on. Once it is made, one leads and the rest have caught up.
class TestCluster : public Deployment {
 public:
  explicit TestCluster(const TestOptions& options = {});
  ~TestCluster();

  std::deque<TestNode>& nodes() { return nodes_; }
  TestNode& node(const std::string& name);
  // Waits until a healthy node leads and holds the lease.
  TestNode& leader();
  // The healthy nodes other than leader(), in order of name.
  TestNode& follower(size_t index = 0);
  // Waits until it serves.
  TestNode& AddNode(NodeOptions options = {});

  // These go through the leader, and must succeed.
  Timestamp Put(std::string key, std::string value) { return leader().Put(key, std::move(value)); }
  Timestamp Delete(std::string key) { return leader().Delete(std::move(key)); }
  int64_t Pin(Timestamp ts, Duration lifetime = 1h);
  void Set(std::string setting, Duration value);
  // Returns once it is published, whether or not anyone has adopted it.
  CheckpointId Checkpoint();

  // The leader checkpoints and compacts, every healthy node adopts and prunes, and the store is
  // collected, as far as nodes that hold old Views allow. Takes well under a second, so a parked
  // request does not time out.
  void Cycle(int times = 1);
  // Shortens the retention, and cycles until every healthy node's horizon is above `ts`.
  void MoveHorizonPast(Timestamp ts);
  // Waits until every healthy node has applied all that the leader has, and is in touch with it.
  void CatchUp();
  // Hands leadership to `node`, unless it has it.
  void Promote(TestNode& node);

  // Stalls what `from` sends to `to`.
  void Block(const TestNode& from, const TestNode& to) { network().Block(from.name(), to.name()); }
  // Ends all blocks, isolation and cutting off.
  void Heal();
  // Kills every node, and the store forgets what it had not synced.
  void CutPower();

  void RunFor(Duration duration) { world().RunFor(duration); }
  void WaitUntil(const std::function<bool()>& done, std::string_view what, Duration limit = 2min);
  // How often the branch that REACHED marks with this name has been taken.
  uint64_t times_reached(const std::string& name);

  // Holds the acknowledged commits. Apply to it those that committed unacknowledged.
  Oracle& oracle() { return oracle_; }
  // What Scan should return.
  Rows Expected(Timestamp ts, const RangeQuery& query = {}) const;
  // Scans every healthy node both ways, and expects the oracle's rows and versions.
  void ExpectMatchesOracle(ReadTime when = {});

 private:
  std::vector<TestNode*> HealthyNodes();

  Oracle oracle_;
  std::deque<TestNode> nodes_;
};

template <typename T>
T Pending<T>::get() {
  cluster_->WaitUntil([this] { return ready(); }, "an answer");
  return future_.Take();
}

}  // namespace varve::sim
