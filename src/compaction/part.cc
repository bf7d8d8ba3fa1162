#include "compaction/part.h"

#include <algorithm>
#include <iterator>
#include <tuple>

namespace varve {
namespace {

uint64_t BytesOf(const std::vector<TableInfo>& tables) {
  uint64_t bytes = 0;
  for (const TableInfo& table : tables) bytes += table.size;
  return bytes;
}

// The keys from `first_key` on, and before `end_key`.
Part Narrowed(const Part& part, const std::string& first_key,
              const std::optional<std::string>& end_key) {
  const auto meets = [&](const TableInfo& table) {
    return table.last_key >= first_key && (!end_key || table.first_key < *end_key);
  };
  Part piece{.space = part.space, .drops = part.drops};
  std::ranges::copy_if(part.kept, std::back_inserter(piece.kept), meets);
  for (const Part::Source& source : part.sources) {
    Part::Source narrow{{}, std::max(source.first_key, first_key), source.end_key};
    if (end_key) narrow.end_key = std::min(source.end_key.value_or(*end_key), *end_key);
    if (narrow.end_key && narrow.first_key >= *narrow.end_key) continue;
    std::ranges::copy_if(source.tables, std::back_inserter(narrow.tables), meets);
    if (!narrow.tables.empty()) piece.sources.push_back(std::move(narrow));
  }
  return piece;
}

}  // namespace

uint64_t Part::bytes() const {
  uint64_t bytes = 0;
  for (const Source& source : sources) bytes += BytesOf(source.tables);
  return bytes;
}

std::string_view Part::first_key() const {
  std::optional<std::string_view> first;
  for (const Source& source : sources) {
    if (source.tables.empty()) continue;
    const std::string_view key = std::max(source.first_key, source.tables.front().first_key);
    first = std::min(first.value_or(key), key);
  }
  return first.value_or("");
}

bool Part::Covers(std::string_view key) const {
  return std::ranges::any_of(sources, [key](const Source& source) {
    return !source.tables.empty() && key >= source.first_key &&
           (!source.end_key || key < *source.end_key) && key >= source.tables.front().first_key &&
           key <= source.tables.back().last_key;
  });
}

bool Precedes(const TableInfo& a, const TableInfo& b) {
  return std::tie(a.first_key, b.newest_ts) < std::tie(b.first_key, a.newest_ts);
}

std::vector<Part> Divide(Part part, std::span<const OwnedRange> ranges, uint64_t least_bytes,
                         uint64_t most_bytes) {
  const std::vector<TableInfo>& tables = part.sources.back().tables;
  // The other sources are taken to lie as this one does.
  const double scale =
      static_cast<double>(part.bytes()) / std::max(static_cast<double>(BytesOf(tables)), 1.0);
  std::vector<Part> pieces;
  std::string first_key;
  double bytes = 0;
  auto left = static_cast<double>(part.bytes());
  for (size_t next = 1; next < tables.size(); ++next) {
    const TableInfo& last = tables[next - 1];
    bytes += scale * static_cast<double>(last.size);
    left -= scale * static_cast<double>(last.size);
    // The tables that share a key stay together, so that the key's rows are filtered as one.
    std::string key = tables[next].first_key;
    if (key == last.last_key || std::min(bytes, left) < static_cast<double>(least_bytes)) continue;
    if (const size_t range = ranges.empty() ? 0 : RangeOf(ranges, key);
        range > 0 && ranges[range].first_key > last.last_key) {
      key = ranges[range].first_key;
    } else if (bytes + (scale * static_cast<double>(tables[next].size) / 2) <
               static_cast<double>(most_bytes)) {
      continue;
    }
    pieces.push_back(Narrowed(part, first_key, key));
    first_key = std::move(key);
    bytes = 0;
  }
  pieces.push_back(pieces.empty() ? std::move(part) : Narrowed(part, first_key, std::nullopt));
  return pieces;
}

}  // namespace varve
