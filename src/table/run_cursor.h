#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/read_budget.h"
#include "table/row_cursor.h"
#include "table/storage.h"
#include "table/table_info.h"

namespace varve {

class ReadAhead;

// How a cursor reads tables. The defaults suit compaction.
struct TableReadOptions {
  // Under kBulk, nothing that the cursor reads enters the memory cache.
  Lane lane = Lane::kBulk;
  // The size of the first read. Later ones follow how much has been read.
  size_t read_ahead_bytes = 4 * kMiB;
  // Payloads with no header may be left empty, which saves decompressing them.
  bool keys_only = false;
  // The cursor may leave out rows later than this,
  Timestamp at = Timestamp::Max();
  // and rows that lie beyond this key in its direction.
  std::optional<std::string> stop_key;
  // If set, it is charged before the cursor reads ahead, and Load fails as the charge does.
  ReadBudget::Reservation* reservation = nullptr;
  // If set, the cursor is one page of that scan, and shares its windows with the other pages.
  ReadAhead* scan = nullptr;
  // Once a cursor that is no scan's has had to wait, it asks for at least this much before it is
  // needed, as far as the storage's pool has room.
  uint64_t lead_bytes = 0;
};

// A cursor over one table, or several as they are in a run. They and `storage` must outlive it.
std::unique_ptr<RowCursor> NewRunCursor(const Storage& storage, std::span<const TableInfo> tables,
                                        const CursorStart& start = {},
                                        TableReadOptions options = {});

}  // namespace varve
