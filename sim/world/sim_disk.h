#pragma once

#include <algorithm>
#include <list>
#include <vector>

#include "cache/pieces/piece_key.h"
#include "cache/pieces/unit_store.h"

namespace varve::sim {

// Stands in for a node's disk cache. The oldest unit makes room for a new one.
class SimDisk : public UnitStore {
 public:
  explicit SimDisk(uint64_t budget) : budget_(budget) {}

  bool Contains(const Piece& unit) const override { return Find(unit) != units_.end(); }

  Future<std::optional<Bytes>> Read(const Piece& unit, Span wanted, bool /*reward*/) override {
    const auto found = Find(unit);
    if (found == units_.end()) return Future<std::optional<Bytes>>::Ready(std::nullopt);
    ++reads_;
    return Answer(std::optional(found->second.Slice(wanted.offset, wanted.size)));
  }

  // Every other unit is as if in the page cache.
  bool ReadResident(const Piece& unit, Span wanted, char* out) override {
    const auto found = Find(unit);
    if (stalled_ || found == units_.end() || found->first.hash % 2 == 0) return false;
    ++reads_;
    return found->second.view().copy(out, wanted.size, wanted.offset) == wanted.size;
  }

  bool Accepts(const Piece& unit) const override { return unit.size <= budget_; }

  void Add(const Piece& unit, Bytes bytes) override {
    if (!Accepts(unit) || Contains(unit)) return;
    bytes_ += bytes.size();
    units_.emplace_back(PieceKey(unit), std::move(bytes));
    while (bytes_ > budget_) Erase(units_.begin());
  }

  Future<Done> Written() override { return Answer(Done()); }

  void Discard(const Piece& unit) override {
    if (const auto found = Find(unit); found != units_.end()) Erase(found);
  }

  std::vector<Piece> List() const override {
    std::vector<Piece> units;
    for (const auto& [key, bytes] : units_)
      units.push_back({key.kind, key.object, 0, key.offset, key.size});
    return units;
  }

  uint64_t bytes() const override { return bytes_; }
  uint64_t budget() const override { return budget_; }

  // Writes, and reads of what it holds, do not end until Resume.
  void Stall() { stalled_ = true; }
  void Resume() {
    stalled_ = false;
    for (Callback& answer : std::exchange(held_, {})) answer();
  }
  // Those of units that it held.
  uint64_t reads() const { return reads_; }
  // Spoils every unit, in a way that only its readers' checks can find.
  void Damage() {
    for (auto& [key, bytes] : units_) bytes = Bytes(std::string(bytes.size(), '?'));
  }

 private:
  using Units = std::list<std::pair<PieceKey, Bytes>>;

  template <typename T>
  Future<T> Answer(T value) {
    if (!stalled_) return Future<T>::Ready(std::move(value));
    const Promise<T> promise;
    held_.emplace_back([promise, value = std::move(value)] { promise.Set(value); });
    return promise.future();
  }

  Units::const_iterator Find(const Piece& unit) const {
    return std::ranges::find(units_, PieceKey(unit), &Units::value_type::first);
  }

  void Erase(Units::const_iterator unit) {
    bytes_ -= unit->second.size();
    units_.erase(unit);
  }

  const uint64_t budget_;
  uint64_t bytes_ = 0;
  uint64_t reads_ = 0;
  bool stalled_ = false;
  std::vector<Callback> held_;
  Units units_;
};

}  // namespace varve::sim
