// A disk that forgets whatever was not synced. It is any directory named "fake-disk", in a program
// that has fake_disk.cc linked in or preloaded, where it replaces fsync and fdatasync.
//
// It is as harsh as POSIX allows. A sync of a directory keeps the names in it at that moment, and
// so makes its deletes final too. A sync of a file keeps the bytes so far, and not its name.
#pragma once

// Fails the next sync of this directory as Linux does: the names that it should have written count
// as written, so no later sync writes them unless they change.
extern "C" void FailNextSync(const char* directory);
// From now on, such a failure ends this process with the code 0.
extern "C" void DieAtFailedSync();

// Puts the disk back to what was synced. Whatever used it must have ended.
extern "C" void CutPower(const char* fake_disk);
