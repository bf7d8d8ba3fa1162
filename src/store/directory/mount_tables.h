// Where this machine has volumes mounted, and where its settings say that it should.
#pragma once

#include <string>
#include <vector>

namespace varve {

// The deepest mount point in use that `path` lies under. Both end in "/".
std::string MountPointOf(const std::string& path);

struct PlannedMount {
  std::string point;  // As it is written, links and all. It ends in "/".
  std::string file;
};

// Those of /etc/fstab, of the mount units that are installed or enabled, and of autofs.
std::vector<PlannedMount> PlannedMounts();

}  // namespace varve
