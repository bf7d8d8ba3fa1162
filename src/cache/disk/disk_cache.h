#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include <absl/container/node_hash_map.h>

#include "cache/disk/unit_directory.h"
#include "cache/pieces/options.h"
#include "cache/pieces/piece_key.h"
#include "cache/pieces/s3_fifo.h"
#include "store/workers.h"

namespace varve {

// Units on the local disk, within a budget. Once it is open, trouble with the disk only makes it
// miss. Any thread may call. Only Open and destruction block, and they leave a hung disk behind.
class DiskCache : public UnitStore {
 public:
  static Result<std::shared_ptr<DiskCache>> Open(ClusterId cluster, const CacheOptions& options);

  bool Contains(const Piece& unit) const override;
  Future<std::optional<Bytes>> Read(const Piece& unit, Span wanted, bool reward) override;
  bool ReadResident(const Piece& unit, Span wanted, char* out) override;
  std::optional<Bytes> ReadAtOnce(const Piece& unit, Span wanted, bool reward) override;
  bool Accepts(const Piece& unit) const override;
  void Add(const Piece& unit, Bytes bytes) override;
  Future<Done> Written() override;
  void Discard(const Piece& unit) override;
  std::vector<Piece> List() const override;
  uint64_t bytes() const override;
  uint64_t budget() const override { return budget_; }

 private:
  struct Entry : S3Fifo::Item {
    Piece unit;
    Bytes unwritten;
  };

  DiskCache(ClusterId cluster, const CacheOptions& options);

  uint64_t Charge(const Piece& unit) const;
  // Nothing if it lacks the unit. Otherwise its bytes until they are on the disk, and then none.
  std::optional<Bytes> FindUnwritten(const Piece& unit, bool reward);
  // These two need the lock.
  Entry* Insert(const Piece& unit);
  void EvictDownTo(uint64_t charge);
  // These run on the writer.
  Status Load();
  void Write(const Piece& unit, const Bytes& bytes);
  Status ClaimAgain();
  void FitBudget();
  void TidyLater();
  void CloseDeletedAfter(Duration delay);

  const uint64_t most_unwritten_bytes_;
  const uint64_t limit_;
  std::atomic<uint64_t> budget_;  // The limit, or less while the file system lacks room.
  UnitDirectory directory_;
  std::atomic<uint64_t> unwritten_bytes_ = 0;
  std::atomic<bool> resting_ = false;  // After a failed write, for a second.
  // The writer's own.
  bool failing_ = false;
  bool warned_of_room_ = false;

  mutable std::mutex mutex_;
  absl::node_hash_map<PieceKey, Entry, PieceKey::Hash> entries_;
  S3Fifo policy_;

  // Jobs are posted under the lock and run in order, so space is freed before it is used again.
  Workers writer_{1};
  Workers readers_{16};  // They post to the writer, so they stop first.
};

}  // namespace varve
