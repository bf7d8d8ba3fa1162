#include "log/record.h"

#include "base/envelope.h"
#include "store/object_id.h"

namespace varve {

size_t Record::bytes() const {
  const auto* part = std::get_if<BatchPart>(&body);
  return sizeof(Record) + (part != nullptr ? part->bytes.size() : 0);
}

LogPosition Record::next() const {
  return {fence() != nullptr ? fence()->successor.epoch : position.epoch, position.slot + 1};
}

std::string RecordName(LogPosition position) {
  return fmt::format("{}{:016x}-{:016x}/{:016x}", kLogPrefix, position.epoch.number,
                     position.epoch.nonce, position.slot);
}

std::optional<LogPosition> ParseRecordName(std::string_view name) {
  const auto field = [name](size_t index) {
    return HexField(name, kLogPrefix.size() + 17 * index).value_or(0);
  };
  const LogPosition position{{static_cast<int64_t>(field(0)), field(1)},
                             {static_cast<int64_t>(field(2))}};
  if (RecordName(position) != name) return std::nullopt;
  return position;
}

Bytes SealRecord(ClusterId cluster, const Record& record) {
  return Seal(cluster, RecordName(record.position), record);
}

Result<Record> UnsealRecord(ClusterId cluster, LogPosition position, const Bytes& object) {
  const std::string name = RecordName(position);
  ASSIGN_OR_RETURN(Record record, Unseal<Record>(cluster, name, object));
  if (record.position != position || record.confirmed >= position.slot) {
    return MakeError(ErrorCode::kCorrupt, "{} does not belong in its slot", name);
  }
  const Fence* fence = record.fence();
  if (record.lease < 0s || record.lease > kLongestLease ||
      (fence != nullptr && (fence->successor.epoch.number <= 0 ||
                            fence->successor.epoch.number - 1 != position.epoch.number))) {
    return MakeError(ErrorCode::kCorrupt, "{} has an impossible lease or successor", name);
  }
  return record;
}

}  // namespace varve
