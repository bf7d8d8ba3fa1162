#include "log/rebuilt_tail.h"

#include <algorithm>

#include "base/envelope.h"
#include "store/create.h"
#include "store/find.h"

namespace varve {
namespace {

constexpr std::string_view kTailSuffix = ".tail-";
constexpr std::string_view kDepositSuffix = ".seat-";

// The body of both kinds of object.
template <typename T>
struct Stored {
  T contents;
  OptionalFields optional_fields;
};

std::string NameBeside(LogPosition position, std::string_view suffix, uint64_t nonce) {
  return fmt::format("{}{}{:016x}", RecordName(position), suffix, nonce);
}

}  // namespace

std::vector<Record> Rebuild(LogPosition first, std::span<const SeatEntry> entries,
                            Epoch successor) {
  std::vector<Record> records;
  for (LogPosition position = first; !entries.empty(); position.slot = position.slot + 1) {
    std::vector<BatchPart> pieces;
    for (; !entries.empty() && entries.front().slot == position.slot;
         entries = entries.subspan(1)) {
      pieces.push_back(entries.front().part);
    }
    INVARIANT(!pieces.empty(), "a seat's tail has no gap");
    records.push_back(RecordOf(position, pieces));
    records.back().rebuilt_for = successor;
  }
  return records;
}

std::string TailName(LogPosition start, const RebuiltTail& tail) {
  return NameBeside(start, kTailSuffix, tail.nonce);
}

Bytes SealTail(ClusterId cluster, const std::string& name, const std::vector<Record>& records) {
  return Seal(cluster, name, Stored<std::vector<Record>>{records});
}

Task<Result<std::vector<Record>>> LoadTail(Store& store, ClusterId cluster, Record start) {
  if (!start.tail) co_return std::vector<Record>();
  const std::string name = TailName(start.position, *start.tail);
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await FindObject(store, name));
  CO_ASSIGN_OR_RETURN(auto stored, Unseal<Stored<std::vector<Record>>>(cluster, name, object));
  LogPosition next{start.from().epoch, start.tail->first};
  const bool leads_on = std::ranges::all_of(stored.contents, [&](const Record& record) {
    return std::exchange(next, record.next()) == record.position && record.HasSoundPieces() &&
           record.rebuilt_for == start.position.epoch && record.confirmed == Slot{} &&
           std::holds_alternative<BatchPart>(record.body);
  });
  if (!leads_on || next != start.from()) {
    co_return MakeError(ErrorCode::kCorrupt, "{} does not lead up to its start", name);
  }
  co_return std::move(stored.contents);
}

Task<Status> DepositTail(Store& store, ClusterId cluster, LogPosition end, SeatTail tail) {
  const std::string name = NameBeside(end, kDepositSuffix, Executor::Current().Random());
  return CreateExactly(store, name, Seal(cluster, name, Stored<SeatTail>{std::move(tail)}),
                       Lane::kLog, 1s);
}

Task<Result<std::vector<SeatTail>>> LoadDeposits(Store& store, ClusterId cluster, LogPosition end) {
  const NameRange range(RecordName(end), NameBeside(end, kDepositSuffix, UINT64_MAX));
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kLogPrefix), range, Lane::kLog));
  std::vector<SeatTail> tails;
  for (const ObjectInfo& listed : objects) {
    CO_ASSIGN_OR_RETURN(const Bytes object, co_await store.Get(listed.name, {.lane = Lane::kLog}));
    if (auto stored = Unseal<Stored<SeatTail>>(cluster, listed.name, object); stored.ok()) {
      tails.push_back(std::move(stored->contents));
    }
  }
  co_return tails;
}

std::optional<LogPosition> PlaceInLog(std::string_view name) {
  return ParseRecordName(
      name.substr(0, std::min(name.find(kTailSuffix), name.find(kDepositSuffix))));
}

}  // namespace varve
