#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "sim/run/history.h"
#include "sim/run/plan.h"

namespace varve::sim {

// Stands between the nodes and the store, and notes in the history each fault that a request really
// met, whatever set it off. It also sees processes come and go, and who leads.
class StoreRecorder {
 public:
  StoreRecorder(Deployment& deployment, const Plan& plan, History& history)
      : deployment_(deployment), plan_(plan), history_(history) {}

  // The process counts as running for as long as its node's connection lives.
  std::unique_ptr<Store> Watch(const Process& process, TappedStore::User user,
                               std::unique_ptr<Store> store);
  // Whether the node has sent the store a request within the time that a sound one takes to answer.
  bool IsAsking(const std::string& node) const;

 private:
  class Tap;
  class WatchTap;

  // A watch's latest reading of the store's id and records.
  struct Reading {
    WorldTime doubted_from{};  // If it has not succeeded by then, the store counts as lost.
    bool failed = false;
  };

  struct Request {
    std::string node;
    std::string name;
    WorldTime sent;
    // For a get: the object as it was then, and the part asked for.
    std::optional<Bytes> object;
    GetOptions options;
    // For the create of a record: whose it is.
    Candidacy* candidacy = nullptr;
  };

  template <typename T>
  Future<Result<T>> Follow(Request request, Future<Result<T>> answer);
  template <typename T>
  Task<Result<T>> NoteAnswer(Request request, Future<Result<T>> answer);
  template <typename T>
  Task<Result<T>> NoteWatchAnswer(Request request, std::shared_ptr<Reading> reading,
                                  Future<Result<T>> answer);
  // A get fails too if it does not find an object that was there all along.
  template <typename T>
  bool HasFailed(const Request& request, const Result<T>& result) const;
  bool WasSlow(const Request& request) const;
  bool IsGarbled(const Request& get, const Bytes& bytes) const;
  void NoteBytes(const Request& get, const Bytes& bytes);
  Candidacy* NoteClaim(const std::string& node, const std::string& name, const Bytes& object);
  // Null unless the object is a record.
  Candidacy* NoteRecord(const std::string& node, const std::string& name, const Bytes& object);
  // Notes a trouble that Close may cut short.
  void Open(Trouble trouble);
  void Close(const std::string& node, const std::string& subject);
  WorldTime now() const { return deployment_.world().now(); }

  Deployment& deployment_;
  const Plan& plan_;
  History& history_;
  std::map<std::pair<std::string, std::string>, Trouble*> open_;
  // When each record was first sent, and whether it hands over. By the position that follows it.
  std::map<std::pair<uint64_t, Slot>, std::pair<WorldTime, bool>> sent_;
  // The same for the newest record or claim of each number.
  std::map<int64_t, std::pair<WorldTime, bool>> last_sent_;
  // The positions of the records that continue a batch.
  std::set<std::pair<uint64_t, Slot>> continued_;
  std::map<std::string, WorldTime> asked_at_;  // By node.
  TaskScope requests_;
};

}  // namespace varve::sim
