#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/task.h"
#include "cache/pieces/unit_store.h"

namespace varve {

// Says whether an object's bytes must leave the caches. Any thread may call it.
using Ban = std::function<bool(ObjectKind, ObjectId)>;

// A store of units that can be cleared of some objects for good. A fetch that began earlier, or one
// for a peer that is behind, would otherwise bring them back.
class BanningUnits final : public UnitStore {
 public:
  explicit BanningUnits(std::unique_ptr<UnitStore> units) : units_(std::move(units)) {}

  // Ends once the disk has none of them. It replaces the last ban.
  Task<> Enforce(Ban ban);

  void Add(const Piece& unit, Bytes bytes) override;

  bool Contains(const Piece& unit) const override { return units_->Contains(unit); }
  Future<std::optional<Bytes>> Read(const Piece& unit, Span wanted, bool reward) override {
    return units_->Read(unit, wanted, reward);
  }
  bool ReadResident(const Piece& unit, Span wanted, char* out) override {
    return units_->ReadResident(unit, wanted, out);
  }
  bool Accepts(const Piece& unit) const override { return units_->Accepts(unit); }
  Future<Done> Written() override { return units_->Written(); }
  void Discard(const Piece& unit) override { units_->Discard(unit); }
  std::vector<Piece> List() const override { return units_->List(); }
  uint64_t bytes() const override { return units_->bytes(); }
  uint64_t budget() const override { return units_->budget(); }

 private:
  Task<> AwaitDisk();

  const std::unique_ptr<UnitStore> units_;
  std::mutex mutex_;
  Ban ban_;
};

}  // namespace varve
