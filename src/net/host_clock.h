#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/types.h"

namespace varve {

// The name of the PTP device, among those that `class_directory` describes, that reads the
// hypervisor's own clock, and so runs on while this machine is frozen.
std::optional<std::string> FindHostClock(const std::filesystem::path& class_directory);

// Reads the hypervisor's clock, from any thread. Null if there is none, or it cannot be opened. A
// reading that fails gives nothing.
std::function<std::optional<Timestamp>()> OpenHostClock();

}  // namespace varve
