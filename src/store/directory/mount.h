#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/result.h"
#include "store/file.h"

namespace varve {

// Refuses a directory unless its mount is known to show every process's new files at once (O1), and
// to let only one of them create a name (O3). `only_reads` is StoreOptions'.
Status CheckMount(const File& directory, bool only_reads);

// The same for a writer, given statfs's f_type, stat's st_dev and the text of /proc/self/mountinfo.
Status JudgeMount(std::string_view path, uint32_t type, dev_t device, std::string_view mountinfo);

// Whether only this machine's kernel can change the directory.
bool IsOnLocalMount(const File& directory);

// Whether the directory is on an ext file system with no journal.
bool IsUnjournalled(const File& directory);

// Refuses a directory whose synced files a power cut can destroy: in memory, on an ext file system
// with no journal, on a mount whose syncs do not flush the disk, or on an overlay over one of
// those. VARVE_ACCEPT_NO_JOURNAL accepts them all. /tmp and /dev/shm are for trials, and are not
// refused.
Status CheckJournal(const File& directory);

}  // namespace varve
