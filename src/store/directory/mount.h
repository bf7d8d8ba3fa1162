#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/result.h"
#include "store/file.h"

namespace varve {

// Refuses a directory on a FUSE mount (O3), or on an NFS mount that remembers missing files (O1).
Status CheckMount(const File& directory);

// Refuses a directory on an ext file system with no journal, whose repair after a power cut can
// destroy files that were synced, or with `nobarrier`, where a sync does not flush the disk.
// VARVE_ACCEPT_NO_JOURNAL accepts both. A directory in /tmp is not refused, since nothing would
// make it outlast a power cut.
Status CheckJournal(const File& directory);

// Whether the text of /proc/self/mountinfo shows that the NFS mount of `device` asks its server
// about every missing file.
bool LooksUpMissingFiles(std::string_view mountinfo, dev_t device);

}  // namespace varve
