#include "custody/seat_frames.h"

#include <algorithm>

#include <boost/endian/conversion.hpp>

#include "base/envelope.h"

namespace varve {
namespace {

constexpr size_t kLengthBytes = sizeof(uint64_t);
constexpr std::string_view kHolderName = "holder";
constexpr std::string_view kGroupName = "group";

size_t BlocksFor(size_t envelope_bytes) {
  return (kLengthBytes + envelope_bytes + kSeatBlockBytes - 1) / kSeatBlockBytes * kSeatBlockBytes;
}

// No cluster's id goes into the checksum, so that another cluster's frame is told from damage.
template <typename T>
Bytes Framed(std::string_view name, const T& value) {
  const Bytes envelope = Seal(ClusterId{}, name, value);
  const size_t size = BlocksFor(envelope.size());
  return Bytes::Fill(size, [&](char* out) {
    boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(out), envelope.size());
    std::fill(std::ranges::copy(envelope.view(), out + kLengthBytes).out, out + size, '\0');
  });
}

// Calls `visit` with each sound frame's value, offset and size.
template <typename T>
void ForEachFrame(std::string_view name, const Bytes& file, auto visit) {
  for (size_t offset = 0; offset + kLengthBytes <= file.size();) {
    const uint64_t length = boost::endian::load_little_u64(
        reinterpret_cast<const unsigned char*>(file.data() + offset));
    Result<T> value = Unseal<T>(ClusterId{}, name, file.Slice(offset + kLengthBytes, length));
    const size_t size = value.ok() ? BlocksFor(length) : kSeatBlockBytes;
    if (value.ok()) visit(*std::move(value), offset, size);
    offset += size;
  }
}

template <typename T>
std::vector<T> FramesIn(std::string_view name, const Bytes& file) {
  std::vector<T> found;
  ForEachFrame<T>(name, file, [&](T value, size_t /*offset*/, size_t /*size*/) {
    found.push_back(std::move(value));
  });
  return found;
}

}  // namespace

Bytes FrameOf(const SeatHolder& holder) { return Framed(kHolderName, holder); }
Bytes FrameOf(const SeatGroup& group) { return Framed(kGroupName, group); }

std::vector<SeatHolder> HoldersIn(const Bytes& file) {
  return FramesIn<SeatHolder>(kHolderName, file);
}
std::vector<SeatGroup> GroupsIn(const Bytes& file) { return FramesIn<SeatGroup>(kGroupName, file); }

std::vector<SeatExtent> SpentExtents(std::span<const Bytes> halves, Slot stored, PanelId named) {
  uint64_t last_group = 0;
  for (const Bytes& half : halves) {
    for (const SeatGroup& group : GroupsIn(half)) {
      if (group.panel == named) last_group = std::max(last_group, group.number);
    }
  }
  std::vector<SeatExtent> spent;
  for (size_t half = 0; half < halves.size(); ++half) {
    const std::string_view bytes = halves[half].view();
    size_t from = kLengthBytes;
    const auto spend_until = [&](size_t end) {
      const size_t last = bytes.substr(0, end).find_last_not_of('\0');
      if (last != std::string_view::npos && last >= from) {
        spent.push_back({half, from, last + 1 - from});
      }
    };
    ForEachFrame<SeatGroup>(
        kGroupName, halves[half], [&](const SeatGroup& group, size_t offset, size_t size) {
          const bool is_stored = group.entries.empty() || group.entries.back().slot <= stored;
          if (is_stored && (group.panel != named || group.number != last_group)) return;
          spend_until(offset);
          from = offset + size;
        });
    spend_until(bytes.size());
  }
  return spent;
}

SeatTail TailOnDisk(const Panel& panel, Slot after, std::span<const SeatHolder> holders,
                    std::vector<SeatGroup> groups) {
  SeatTail tail;
  for (const Panel::Seat& seat : panel.seats) {
    if (std::ranges::count(holders, seat.process, &SeatHolder::process) > 0) {
      tail.seats.push_back(seat.process);
    }
  }
  std::erase_if(groups, [&](const SeatGroup& group) {
    return group.panel != panel.id || std::ranges::count(tail.seats, group.process) == 0;
  });
  std::ranges::sort(groups, {}, &SeatGroup::number);
  for (SeatGroup& group : groups) {
    tail.confirmed = std::max(tail.confirmed, group.confirmed);
    for (SeatEntry& entry : group.entries) {
      tail.reach = entry.number;
      if (entry.slot > after) tail.entries.push_back(std::move(entry));
    }
  }
  return tail;
}

}  // namespace varve
