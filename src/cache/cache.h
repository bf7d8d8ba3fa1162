#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"
#include "cache/pieces/options.h"
#include "cache/pieces/owned_range.h"
#include "cache/pieces/piece.h"
#include "cache/pieces/unit_ban.h"
#include "store/object_id.h"
#include "store/store.h"

namespace varve {

class MemoryCache;
class UnitStore;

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

  // Copies a piece's stored bytes to `out`, if the page cache has them for the disk cache or,
  // without one, for the store. It ends at once. The bytes are unchecked: if they are wrong, call
  // Load.
  virtual bool ReadResident(const Piece& piece, char* out) = 0;

  // Stored bytes, for scans, compaction and large values. They do not enter memory or evict the hot
  // set, and only a piece of a blob that a client wants enters the disk cache.
  virtual Task<Result<Bytes>> ReadStored(Piece piece, Lane lane) = 0;
  // For stored bytes that failed their check: drops the cached copies, and reads the store's.
  virtual Task<Result<Bytes>> Refetch(Piece piece) = 0;

  // Drops every piece of the objects that are banned, and keeps them off the disk from then on. It
  // looks at all that is cached, so call it on a background executor, and one call at a time.
  virtual Task<> Scrub(Ban ban) = 0;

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

  // The peer addresses of the members that are never homes for this node.
  virtual void SetStrangers(std::set<std::string> addresses) = 0;
  // The newest checkpoint's ranges, and its tables of rows. Call it before ExpectTables.
  virtual void SetRanges(std::vector<OwnedRange> ranges, std::vector<TableKeys> tables) = 0;
  // For a table of rows that this node has just built, before Keep and Announce.
  virtual void NoteKeys(TableKeys table) = 0;
  // For a large value that is about to be read, so that its home is where clients send its key.
  virtual void NoteKey(const Piece& value, std::string_view key) = 0;
  // True for a table that this node leaves to the owners of its ranges, having ranges of its own
  // and no room for all.
  virtual bool LeavesToOthers(const Piece& table) const = 0;
  // Who owns each range in this node's zone. Empty if nobody owns any.
  virtual OwnerList ListOwners() const = 0;

  // False from a start until the node has fetched nearly all of the units whose home it is, or as
  // much if it is the home of none. Until then a read may have to wait in line for the store.
  virtual bool stocked() const = 0;
  virtual bool has_disk() const = 0;
  virtual size_t memory_bytes() const = 0;
  virtual uint64_t disk_bytes() const = 0;
  virtual uint64_t disk_budget() const = 0;
};

}  // namespace varve
