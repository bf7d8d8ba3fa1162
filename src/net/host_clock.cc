#include "net/host_clock.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <memory>

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "net/descriptor.h"

namespace varve {

std::optional<std::string> FindHostClock(const std::filesystem::path& class_directory) {
  // These two drivers ask the host for each reading. Hyper-V's and vmclock add the guest's own
  // counter to the host's last sample, and a network card may be emulated, so any of those may stop
  // with the machine.
  constexpr std::array kNames = {"KVM virtual PTP", "ptp_vmw"};
  std::error_code none;
  for (const auto& device : std::filesystem::directory_iterator(class_directory, none)) {
    std::string name;
    std::getline(std::ifstream(device.path() / "clock_name"), name);
    if (std::ranges::find(kNames, name) != kNames.end()) return device.path().filename();
  }
  return std::nullopt;
}

std::function<std::optional<Timestamp>()> OpenHostClock() {
  const std::optional<std::string> name = FindHostClock("/sys/class/ptp");
  if (!name) return nullptr;
  const std::string path = "/dev/" + *name;
  const auto device = std::make_shared<Descriptor>(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // The kernel's FD_TO_CLOCKID.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(device->number()) << 3 | 3);
  if (timespec now{}; !device->valid() || clock_gettime(clock, &now) != 0) {
    spdlog::warn("cannot read the host's clock at {}, which would show a freeze at once: {}", path,
                 SystemMessage());
    return nullptr;
  }
  return [device, clock]() -> std::optional<Timestamp> {
    timespec now{};
    if (clock_gettime(clock, &now) != 0) return std::nullopt;
    return Timestamp{absl::ToUnixMicros(absl::TimeFromTimespec(now))};
  };
}

}  // namespace varve
