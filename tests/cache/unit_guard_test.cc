#include "cache/pieces/unit_guard.h"

#include <gtest/gtest.h>

#include "sim/world/sandbox.h"
#include "sim/world/sim_disk.h"

namespace varve {
namespace {

const Piece kResident{.object = {.nonce = 1}, .size = 4};
const Piece kOnlyOnDisk{.object = {.nonce = 2}, .size = 4};

class DiskWithPageCache final : public sim::SimDisk {
 public:
  using SimDisk::SimDisk;

  bool ReadResident(const Piece& unit, Span /*wanted*/, char* /*out*/) override {
    return unit.object == kResident.object;
  }
  std::optional<Bytes> ReadAtOnce(const Piece& unit, Span /*wanted*/, bool /*reward*/) override {
    if (unit.object != kResident.object) return std::nullopt;
    return Bytes::Copy("warm");
  }
};

Task<std::string> ReadWhole(UnitStore& units, Piece unit) {
  const std::optional<Bytes> bytes = co_await units.Read(unit, {0, unit.size}, /*reward=*/true);
  co_return bytes ? std::string(bytes->view()) : "a miss";
}

TEST(UnitGuard, ServesThePageCacheWhileTheDiskIsLate) {
  const auto disk = std::make_shared<DiskWithPageCache>(1 * kMiB);
  disk->Add(kResident, Bytes::Copy("warm"));
  disk->Add(kOnlyOnDisk, Bytes::Copy("cold"));
  disk->Stall();
  const std::unique_ptr<UnitStore> guarded = GuardAgainstHangs(disk);
  sim::Sandbox box;

  EXPECT_EQ(box.Run(ReadWhole(*guarded, kOnlyOnDisk)), "a miss");
  ASSERT_EQ(guarded->budget(), 0);
  EXPECT_EQ(box.Run(ReadWhole(*guarded, kResident)), "warm");
  EXPECT_TRUE(guarded->ReadResident(kResident, {}, nullptr));
  EXPECT_EQ(box.Run(ReadWhole(*guarded, kOnlyOnDisk)), "a miss");
}

}  // namespace
}  // namespace varve
