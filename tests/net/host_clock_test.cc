#include "net/host_clock.h"

#include <unistd.h>

#include <fstream>

#include <gtest/gtest.h>

namespace varve {
namespace {

TEST(HostClock, IsTheHypervisorsAndNeverANetworkCards) {
  const std::filesystem::path devices = fmt::format("{}ptp-{}", testing::TempDir(), getpid());
  const auto add = [&](const char* device, const char* name) {
    std::filesystem::create_directories(devices / device);
    std::ofstream(devices / device / "clock_name") << name << "\n";
  };
  EXPECT_EQ(FindHostClock(devices), std::nullopt);
  add("ptp0", "mlx5_ptp");
  EXPECT_EQ(FindHostClock(devices), std::nullopt);
  add("ptp1", "KVM virtual PTP");
  EXPECT_EQ(FindHostClock(devices), "ptp1");
  std::filesystem::remove_all(devices);
}

}  // namespace
}  // namespace varve
