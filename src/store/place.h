#pragma once

#include <optional>
#include <string>

#include "store/store.h"

namespace varve {

// What tells a store from a copy of its objects (O5). Nodes may reach one store by different
// addresses, and two stores by the same one, as in containers of one name. So only birth counts.
struct StorePlace {
  bool IsApartFrom(const StorePlace& other) const { return birth != other.birth; }

  // Of the machine and the path, or of the server and the key. Only release 0.4.0 compares it.
  uint64_t address = 0;
  uint64_t birth = 0;  // Of one object's inode, or of its key and date.
};

// The machine that has a store on a disk of its own, which no other can share. An image of that
// disk keeps the store's birth, so only this tells it apart. A machine may be renamed while it
// runs, and may reboot, so another differs in both hashes.
struct StoreHost {
  bool IsApartFrom(const StoreHost& other) const {
    return name != other.name && boot != other.boot;
  }

  uint64_t name = 0;
  uint64_t boot = 0;
};

// What tells a directory from a copy in which the object has the same inode. A copy made of hard
// links has another folder, and one on a new volume has a younger object.
struct StoreFolder {
  bool IsApartFrom(const StoreFolder& other) const {
    return inode != other.inode ||
           (object_made && other.object_made && object_made != other.object_made);
  }

  uint64_t inode = 0;
  std::optional<Timestamp> object_made;  // Some mounts do not say.
};

// Where a process found its store.
struct Site {
  // By all that both know.
  bool IsApartFrom(const Site& other) const {
    return place.IsApartFrom(other.place) ||
           (host && other.host && host->IsApartFrom(*other.host)) ||
           (folder && other.folder && folder->IsApartFrom(*other.folder));
  }

  StorePlace place;
  // Unset unless the store is on a local file system. Unset in a container too, whose name may be
  // new at each start.
  std::optional<StoreHost> host;
  std::optional<StoreFolder> folder;  // Unset for a bucket.
};

// What the kernel has drawn at its start.
Result<std::string> ReadBootId();

// `object` is one that is never written again. Fails with kNotFound if the store does not list it.
Task<Result<Site>> Locate(Store& store, std::string url, std::string object);

}  // namespace varve
