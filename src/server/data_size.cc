#include "server/data_size.h"

#include <algorithm>
#include <cmath>

#include "compaction/row_sampler.h"

namespace varve {

DataSize DataSize::Of(const View& view) {
  const Tree& tree = view.checkpoint->manifest().tree;
  DataSize size{.stored_bytes = tree.blobs.totals().bytes};
  for (const Space space : kSpaces) {
    for (const Run& run : tree.runs(space)) size.stored_bytes += run.bytes();
  }
  double keys = 0;
  for (const Run& run : tree.row_runs) {
    for (const TableInfo& table : run.tables) {
      const double current = 1 - DeadShare(table, Timestamp::Max());
      keys += current * static_cast<double>(table.rows - table.deletes);
    }
  }
  size.keys = std::llround(keys);
  for (const auto& generation : view.generations) size.keys += generation->keys_added();
  size.keys = std::max<int64_t>(size.keys, 0);
  return size;
}

}  // namespace varve
