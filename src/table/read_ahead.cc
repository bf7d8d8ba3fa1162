#include "table/read_ahead.h"

#include "base/hooks.h"

namespace varve {

std::unique_ptr<ReadAhead> ReadAhead::After(const Storage& storage,
                                            std::optional<std::string_view> key, bool reverse) {
  std::unique_ptr<ReadAhead> scan =
      key && storage.read_ahead != nullptr ? storage.read_ahead->Resume(*key, reverse) : nullptr;
  if (!scan) return std::make_unique<ReadAhead>(reverse);
  REACHED("scan.resumed");
  scan->resumed_ = true;
  return scan;
}

void ReadAhead::HandOn(const Storage& storage, std::string_view key,
                       std::unique_ptr<ReadAhead> scan) {
  if (storage.read_ahead == nullptr) return;
  scan->streams_.remove_if([&](Stream& stream) {
    return !std::exchange(stream.in_use, false) || !stream.windows.Settle(*storage.read_ahead);
  });
  if (!scan->resumed_ && scan->streams_.empty() && scan->values_.lead_bytes() == 0) return;
  const bool reverse = scan->reverse_;
  storage.read_ahead->Park(key, reverse, std::move(scan));
}

void ReadAhead::NoteInUse(ObjectId table) {
  for (Stream& stream : streams_) stream.in_use |= stream.windows.table() == table;
}

WindowStream& ReadAhead::StreamOf(ObjectId table, Blocks blocks) {
  for (Stream& stream : streams_) {
    if (stream.windows.table() == table && stream.blocks == blocks) return stream.windows;
  }
  return streams_.emplace_back(WindowStream(reverse_), blocks).windows;
}

}  // namespace varve
