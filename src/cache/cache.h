#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"
#include "base/transport.h"
#include "store/object_id.h"
#include "store/store.h"

namespace varve {

// A range of a table or a blob.
struct Piece {
  ObjectKind kind = ObjectKind::kTable;
  ObjectId object;
  uint64_t object_size = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Checks a piece's stored bytes and turns them into the form that readers use. Fails with kCorrupt.
using PieceDecoder = Result<Bytes> (*)(ClusterId cluster, const Piece& piece, const Bytes& stored);

class MemoryCache;
class UnitStore;

// How a cache reaches those of other nodes. With no executor it does not.
struct PeerAccess {
  Transport* transport = nullptr;
  Executor* executor = nullptr;  // The one that the transport's cache links belong to.
  std::string address;           // This node's, as its peers know it.
};

struct CacheOptions {
  size_t memory_bytes = 1 * kGiB;
  uint64_t disk_bytes = 0;  // Zero for no disk cache.
  std::string directory;
  // How much of a table the disk cache fetches and keeps at a time.
  uint64_t disk_unit_bytes = 1 * kMiB;
  PeerAccess peers;
};

// Decoded pieces in memory, over stored bytes on the local disk, over the disks of peers, over the
// store. Entries are keyed by object, so a pickup keeps them. Any executor may call, and no call
// blocks. Reads fail with kNotFound, kUnavailable or kCorrupt (for a short object too), and a
// damaged cached copy is replaced from the store. Stop the executors that have used a disk cache
// before destroying it.
class Cache {
 public:
  // Without a disk cache it starts no thread, so the simulator can run it.
  static Result<std::unique_ptr<Cache>> Open(Store& store, ClusterId cluster,
                                             const CacheOptions& options);
  // The same, with `units`, which may be null, in place of the disk.
  static std::unique_ptr<Cache> Over(Store& store, ClusterId cluster, const CacheOptions& options,
                                     std::unique_ptr<UnitStore> units);

  virtual ~Cache() = default;

  // The decoded piece, if it is in memory.
  std::optional<Bytes> Find(const Piece& piece);
  // For point reads, which can look there without a shared lock or counter.
  virtual MemoryCache& memory() = 0;

  // Fetches and decodes a piece that Find missed, and keeps it in memory. Identical fetches join.
  virtual Task<Result<Bytes>> Load(Piece piece, PieceDecoder decoder) = 0;

  // Stored bytes, for scans, compaction and large values. They do not enter memory or evict the hot
  // set, and only a piece of a blob that a client wants enters the disk cache.
  virtual Task<Result<Bytes>> ReadStored(Piece piece, Lane lane) = 0;
  // For stored bytes that failed their check: drops the cached copies, and reads the store's.
  virtual Task<Result<Bytes>> Refetch(Piece piece) = 0;

  // The next eight do nothing without a disk cache.
  // Takes a table that this node has just written, so that it need not fetch it back.
  virtual void Keep(ObjectId table, const Bytes& bytes) = 0;
  // Tells the peers that the store now has that table, so that they can copy it at leisure before
  // a checkpoint names it.
  virtual void Announce(ObjectId table, uint64_t size) = 0;
  // Brings this node's share of whole tables to its disk, gently. It skips what it cannot get,
  // and goes on if the caller gives up.
  virtual Task<> Prefetch(std::vector<Piece> tables) = 0;
  // All the live tables. Their size decides how large that share is, and others soon leave the
  // disk.
  virtual void ExpectTables(std::vector<Piece> tables) = 0;
  // The peer addresses of the live nodes, and of the leader. After the first call it prefetches all
  // the live tables.
  virtual void SetMembers(std::vector<std::string> addresses, std::string_view leader) = 0;
  // For the next few seconds, large pieces come from the store and not from peers.
  virtual void SparePeerLinks() = 0;
  // Until the first SetMembers, it learns of peers from the node at this address.
  virtual void MeetAt(std::string address) = 0;
  // A durable record of the log, unchecked, shared with those peers. It gives nothing after
  // SetMembers, and that never means that the record is missing.
  virtual Task<std::optional<Bytes>> FindRecord(std::string name) = 0;

  virtual size_t memory_bytes() const = 0;
  virtual uint64_t disk_bytes() const = 0;
};

}  // namespace varve
