#include "net/host_clock.h"

#include <unistd.h>

#include <fstream>

#include <gtest/gtest.h>

namespace varve {
namespace {

TEST(HostClock, IsOnlyOneThatAsksTheHostForEachReading) {
  const std::filesystem::path devices = fmt::format("{}ptp-{}", testing::TempDir(), getpid());
  const auto add = [&](const char* device, const char* name) {
    std::filesystem::create_directories(devices / device);
    std::ofstream(devices / device / "clock_name") << name << "\n";
  };
  EXPECT_EQ(FindHostClock(devices), std::nullopt);
  for (const char* name : {"hyperv", "vmclock0", "mlx5_ptp"}) {
    add("ptp0", name);
    EXPECT_EQ(FindHostClock(devices), std::nullopt) << name;
  }
  for (const char* name : {"KVM virtual PTP", "ptp_vmw"}) {
    add("ptp1", name);
    EXPECT_EQ(FindHostClock(devices), "ptp1") << name;
  }
  std::filesystem::remove_all(devices);
}

}  // namespace
}  // namespace varve
