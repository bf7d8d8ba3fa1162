#include "compaction/fetch_values.h"

#include <gtest/gtest.h>

#include "tests/compaction/test_tree.h"

namespace varve {
namespace {

TEST(FetchValues, SlowGetHoldsUpNoOther) {
  TestTree tree;
  std::vector<BlobPointer> pointers;
  pointers.reserve(300);
  for (int i = 0; i < 300; ++i) pointers.push_back(tree.Upload({fmt::to_string(i)}).front());
  sim::SimStore::Trap slow(tree.objects(), {.op = sim::StoreOp::kGet, .limit = 1},
                           sim::Fate::kHold);
  const auto release_later = [](sim::SimStore& store, sim::SimStore::Trap& trap) -> Task<> {
    co_await Sleep(1s);
    EXPECT_EQ(store.requests(sim::StoreOp::kGet), 300);
    trap.Release();
  };
  const auto fetch = [](Storage storage, std::span<const BlobPointer> wanted,
                        Task<> beside) -> Task<std::vector<Result<std::string>>> {
    TaskScope scope;
    scope.Spawn(std::move(beside));
    co_return co_await FetchValues(storage, wanted);
  };
  const auto values = tree.box().Run(
      fetch(tree.checkpoint().storage(), pointers, release_later(tree.objects(), slow)));
  for (int i = 0; i < 300; ++i) EXPECT_EQ(*values.at(i), fmt::to_string(i));
}

}  // namespace
}  // namespace varve
