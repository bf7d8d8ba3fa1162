#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "base/task.h"
#include "custody/failed_creates.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// A store for as long as it is one cluster's, or one chain of backups' (O4). It reads the store's
// id back for every create and delete. Once that is missing or another, or the store has lost a
// record that was noted, they all fail for good with kCorrupt. Where a miss is only reported, they
// fail with kUnavailable while it lasts (O6). Callers must be on an executor.
//
// A create succeeds only if the id was read after the call began, or after the store's answer if it
// may misplace an object. A delete reads it first, which shows that the caller listed the names in
// its own store. Each holds a nonce or the id, so it is no other store's, however long the delete
// is held up. The create of a log record also looks for the records before it (RecordChain).
class OwnedStore : public Store {
 public:
  // `id_name` is kIdentityName or kBackupIdName. It must go on naming `id`.
  OwnedStore(Store& store, std::string_view id_name, ClusterId id);

  // Takes a confirmed record that is not a start. A store that is rolled back keeps its id, so the
  // record is looked for beside it, up to ten times a second.
  void Note(LogPosition position);

  // Takes an older such record, which seems to be gone. It is looked for until it has been found,
  // or a root covers it.
  void Suspect(LogPosition position);

  // Reads the id back now.
  Task<Status> Check();
  // Does so again and again, and says why once the store is no longer this one.
  Task<Error> AwaitLoss();
  // False while AwaitLoss's last reading has failed or hangs. Any thread may call.
  bool answers() const { return Now() < answers_until_.load(); }
  // Of the creates beside which the id could be read.
  const FailedCreates& failed_creates() const;

  Future<Status> Create(std::string name, Bytes bytes, Lane lane) override;
  Future<Status> CreateInSteps(std::string name, Bytes bytes, Lane lane,
                               const Promise<Done>& stored) override;
  Future<Status> CreateOnce(std::string name, Bytes bytes) override;
  Future<Status> Delete(std::vector<std::string> names) override;

  // A latch is only litter in another store, and its writer reads this one before relying on it.
  Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) override {
    return store_.Overwrite(std::move(name), std::move(bytes));
  }
  Future<Result<bool>> Exists(std::string name, Lane lane) override {
    return store_.Exists(std::move(name), lane);
  }
  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    return store_.Get(std::move(name), options);
  }
  bool GetResident(std::string_view name, uint64_t offset, std::span<char> out) override {
    return store_.GetResident(name, offset, out);
  }
  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane lane) override {
    return store_.List(std::move(prefix), std::move(range), lane);
  }
  bool outage() const override { return store_.outage(); }
  uint64_t lapses() const override { return store_.lapses(); }
  uint64_t setbacks() const override { return store_.setbacks(); }
  StoreLine client_line() const override { return store_.client_line(); }
  bool may_misplace() const override { return store_.may_misplace(); }
  std::optional<Timestamp> date() const override { return store_.date(); }
  bool has_exact_date() const override { return store_.has_exact_date(); }
  bool may_round_dates_up() const override { return store_.may_round_dates_up(); }
  Refusal TakeRefusal() override { return store_.TakeRefusal(); }
  Task<Status> CheckServer() override { return store_.CheckServer(); }
  Task<Result<DriveReport>> ReportDrives() override { return store_.ReportDrives(); }
  void PaceBulk(double bytes_per_second) override { store_.PaceBulk(bytes_per_second); }

 private:
  class Claim;

  Store& store_;
  std::shared_ptr<Claim> claim_;  // Requests that are under way share it.
  std::atomic<Instant> answers_until_ = Instant::max();
};

}  // namespace varve
