#include "cache/disk/unit_file.h"

#include <algorithm>
#include <cstring>

#include <fmt/compile.h>

#include "base/envelope.h"

namespace varve {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;
constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kPayloadBytes = kPageBytes - kChecksumBytes;

uint64_t PagesFor(uint64_t bytes) { return (bytes + kPayloadBytes - 1) / kPayloadBytes; }

}  // namespace

std::string UnitName(ClusterId cluster, const Piece& unit) {
  NameBuffer buffer;
  return std::string(UnitName(cluster, unit, buffer));
}

std::string_view UnitName(ClusterId cluster, const Piece& unit, NameBuffer& buffer) {
  char* end =
      fmt::format_to(buffer.data(), FMT_COMPILE("{:016x}-{:016x}-{:016x}-{:016x}-{:016x}.{}{}"),
                     cluster.value, unit.object.ticket.value, unit.object.nonce, unit.offset,
                     unit.size, unit.kind == ObjectKind::kTable ? "table" : "blob", kUnitSuffix);
  *end = '\0';
  return {buffer.data(), end};
}

std::optional<Piece> ParseUnitName(ClusterId cluster, std::string_view name) {
  const auto field = [name](size_t index) { return HexField(name, 17 * index).value_or(0); };
  const Piece unit{.kind = name.find(".table") == std::string_view::npos ? ObjectKind::kBlob
                                                                         : ObjectKind::kTable,
                   .object = {{static_cast<int64_t>(field(1))}, field(2)},
                   .offset = field(3),
                   .size = field(4)};
  if (UnitName(cluster, unit) != name) return std::nullopt;
  return unit;
}

std::string ToPages(std::string_view name, std::string_view bytes) {
  const uint64_t seed = Checksum(name, kTableVersion);
  const uint64_t count = PagesFor(bytes.size());
  std::string pages;
  pages.reserve(count * kPageBytes);
  for (uint64_t page = 0; page < count; ++page) {
    const std::string_view payload = bytes.substr(page * kPayloadBytes, kPayloadBytes);
    const uint64_t checksum = Checksum(payload, seed + page);
    pages.append(reinterpret_cast<const char*>(&checksum), kChecksumBytes).append(payload);
  }
  return pages;
}

Span PagesOf(const Piece& unit, Span wanted) {
  const uint64_t begin = wanted.offset / kPayloadBytes * kPageBytes;
  const uint64_t file_size = unit.size + PagesFor(unit.size) * kChecksumBytes;
  return {begin, std::min(PagesFor(wanted.offset + wanted.size) * kPageBytes, file_size) - begin};
}

std::optional<Bytes> FromPages(std::string_view name, std::string_view pages, Span wanted) {
  const uint64_t seed = Checksum(name, kTableVersion);
  std::string bytes;
  bytes.reserve(wanted.size);
  size_t skip = wanted.offset % kPayloadBytes;
  for (uint64_t page = wanted.offset / kPayloadBytes; bytes.size() < wanted.size; ++page) {
    if (pages.size() <= kChecksumBytes + skip) return std::nullopt;
    const std::string_view payload = pages.substr(kChecksumBytes, kPayloadBytes);
    const uint64_t checksum = Checksum(payload, seed + page);
    if (std::memcmp(pages.data(), &checksum, kChecksumBytes) != 0) return std::nullopt;
    bytes.append(payload.substr(std::exchange(skip, 0), wanted.size - bytes.size()));
    pages.remove_prefix(kChecksumBytes + payload.size());
  }
  return Bytes(std::move(bytes));
}

Span ExtentOf(Span wanted) {
  const uint64_t end = wanted.offset + wanted.size;
  const uint64_t begin = wanted.offset + (PagesFor(wanted.offset + 1) * kChecksumBytes);
  return {begin, end + (PagesFor(end) * kChecksumBytes) - begin};
}

void FromExtent(std::string_view extent, Span wanted, char* out) {
  size_t page_left = kPayloadBytes - (wanted.offset % kPayloadBytes);
  for (size_t next = 0; next < extent.size(); page_left = kPayloadBytes) {
    out += extent.copy(out, page_left, next);
    next += page_left + kChecksumBytes;
  }
}

}  // namespace varve
