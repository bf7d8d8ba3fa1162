#pragma once

#include <array>
#include <string_view>

namespace varve {

// Every folder, and every object outside one, that a cluster's store can hold.
inline constexpr auto kTopNames = std::to_array<std::string_view>(
    {"anchors/", "blobs/", "changes/", "cluster", "complaints/", "deltas/", "epochs/", "latches/",
     "log/", "manifests/", "origin", "peers-need-password", "probes/", "reached/", "reserve/",
     "roots/", "tables/"});

// Whether `name` is that object, or lies in that folder.
inline bool IsAtOrUnder(std::string_view name, std::string_view top) {
  return top.ends_with('/') ? name.starts_with(top) : name == top;
}

}  // namespace varve
