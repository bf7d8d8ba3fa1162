#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "cache/pieces/piece.h"

namespace varve {

// The tables of the newest checkpoint. Any thread may call.
class LiveTables {
 public:
  // Gives those that are no longer live.
  std::vector<Piece> Replace(const std::vector<Piece>& tables) {
    Tables others;
    for (const Piece& table : tables) others.emplace(table.object, table);
    std::unique_lock lock(mutex_);
    tables_.swap(others);
    lock.unlock();
    for (const Piece& table : tables) others.erase(table.object);
    return ListOf(others);
  }

  bool Contains(ObjectId table) const {
    const std::lock_guard lock(mutex_);
    return tables_.contains(table);
  }

  std::vector<Piece> List() const {
    const std::lock_guard lock(mutex_);
    return ListOf(tables_);
  }

 private:
  using Tables = std::map<ObjectId, Piece>;

  static std::vector<Piece> ListOf(const Tables& tables) {
    std::vector<Piece> list;
    list.reserve(tables.size());
    for (const auto& [id, table] : tables) list.push_back(table);
    return list;
  }

  mutable std::mutex mutex_;
  Tables tables_;
};

}  // namespace varve
