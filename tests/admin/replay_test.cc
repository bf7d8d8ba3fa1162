// Saved changes against a plain map, in chunks small enough that runs are merged on the way.
#include "admin/changes/replay.h"

#include <filesystem>
#include <map>
#include <random>

#include <gmock/gmock.h>

#include "admin/changes/segment_store.h"
#include "admin/offline_tree.h"
#include "store/open_store.h"

namespace varve {
namespace {

using Rows = std::map<std::string, Timestamp>;

constexpr int64_t kSegments = 60;
constexpr int64_t kRowsInSegment = 20;

// Each segment repeats the last half of the one before. `rows` gets those at `until`.
Task<Result<Trail>> SaveChanges(Storage storage, Timestamp until, Rows& rows) {
  std::mt19937 random(1);
  RowBatch all;
  const std::string_view large = all.Copy(std::string(5'000, 'v'));
  for (Timestamp ts{1}; ts.value <= kSegments * kRowsInSegment; ts = ts + 1us) {
    const std::string key = fmt::to_string(random() % 200);
    const bool deletes = random() % 3 == 0;
    all.rows.push_back({all.Copy(key), ts, deletes ? RowKind::kDelete : RowKind::kInline,
                        deletes ? "" : large.substr(0, random() % 2 * large.size())});
    if (ts > until) continue;
    rows[key] = ts;
    if (deletes) rows.erase(key);
  }
  Trail trail;
  for (int64_t end = kRowsInSegment; end <= std::ssize(all.rows); end += kRowsInSegment) {
    const int64_t begin = std::max<int64_t>(end - kRowsInSegment * 3 / 2, 0);
    trail.push_back({{{begin}, 1}, {{end}, 1}});
    const Bytes packed = PackRows({all.rows.begin() + begin, all.rows.begin() + end});
    CO_RETURN_IF_ERROR(co_await SaveSegment(storage, trail.back(), {.packed_rows = packed}));
  }
  co_return trail;
}

Task<Status> ReplayAndCompare(Store& store) {
  const OfflineStorage storage(store, {7});
  const Timestamp until{kSegments * kRowsInSegment - 33};
  Rows expected;
  CO_ASSIGN_OR_RETURN(const Trail trail, co_await SaveChanges(storage.get(), until, expected));
  ChangeSource changes(storage.get(), trail, nullptr, {}, until);
  Manifest manifest{.closed_job_ticket = until};
  manifest.cut.state.horizon = until;
  CopyTally tally;
  CO_ASSIGN_OR_RETURN(const auto tree,
                      co_await Replay(changes, storage.get(), manifest, tally, {.chunk_bytes = 1}));
  Rows rows;
  for (const auto cursor = NewStateCursor(*tree, until, /*keys_only=*/false);; cursor->NextKey()) {
    if (cursor->waiting()) CO_RETURN_IF_ERROR(co_await cursor->Load());
    if (cursor->done()) break;
    rows.emplace(cursor->row().key, cursor->row().ts);
  }
  EXPECT_EQ(rows, expected);

  CO_ASSIGN_OR_RETURN(const auto tables, co_await store.List("tables/", "", Lane::kClient));
  EXPECT_LT(std::ssize(tables), kSegments / 2);
  for (const BlobInfo& blob : tree->manifest().tree.blobs) {
    CO_RETURN_IF_ERROR(co_await store.Get(ObjectName(ObjectKind::kBlob, blob.id), {}));
  }
  co_return kOk;
}

TEST(Replay, GivesEachKeysLastChangeAndDeletesWhatItHasMerged) {
  const std::string directory = fmt::format("{}replay-{}", testing::TempDir(), getpid());
  {
    const auto store = OpenStore({.url = directory, .create_directory = true});
    ASSERT_TRUE(store.ok());
    const Status compared = RunTask(ReplayAndCompare(**store));
    EXPECT_TRUE(compared.ok()) << compared.error().message;
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace varve
