#include "table/hash_index_reader.h"

#include "cache/memory/memory_cache.h"
#include "table/filter.h"

namespace varve {
namespace {

// What `decode` makes of the cached bytes or, if they are damaged, of the store's. It fills no
// cache, so that a new node's indexes do not hurry the copying of whole tables.
template <typename Decode>
auto ReadAndDecode(Cache& cache, Piece piece, Decode decode) -> Task<decltype(decode(Bytes()))> {
  CO_ASSIGN_OR_RETURN(const Bytes cached, co_await cache.ReadStored(piece, Lane::kClient));
  if (auto decoded = decode(cached); decoded.ok()) co_return decoded;
  CO_ASSIGN_OR_RETURN(const Bytes stored, co_await cache.Refetch(piece));
  co_return decode(stored);
}

Task<Result<Piece>> LocateHashIndex(const Storage& storage, const TableInfo& table) {
  return ReadAndDecode(*storage.cache, RootPiece(table), [&](const Bytes& stored) -> Result<Piece> {
    ASSIGN_OR_RETURN(const Block root,
                     Block::Check(storage.sealer(), RootPiece(table), stored.view()));
    return HashIndex::Locate(table, root);
  });
}

// Holds a hash index against each of a table's data blocks in turn.
class Verifier {
 public:
  Verifier(ClusterId cluster, const TableInfo& table, std::string_view bytes, const Piece& place,
           const HashIndex& index)
      : cluster_(cluster), table_(table), bytes_(bytes), place_(place), index_(index) {}

  Status Run() {
    RETURN_IF_ERROR(Visit(RootPiece(table_), 2));
    return blocks_ + 1 == index_.bounds().size() ? kOk : Misleads();
  }

 private:
  Status Visit(const Piece& piece, int levels_below) {
    ASSIGN_OR_RETURN(const Block block,
                     Block::Check(cluster_, piece, bytes_.substr(piece.offset, piece.size)));
    if (levels_below == 0) return CheckKeys(piece, block);
    for (size_t entry = 0; entry < block.count(); ++entry) {
      ASSIGN_OR_RETURN(const Piece child, ChildPiece(table_, block, entry));
      RETURN_IF_ERROR(Visit(child, levels_below - 1));
    }
    return kOk;
  }

  Status CheckKeys(const Piece& piece, const Block& block) {
    const auto bounds = index_.bounds().subspan(blocks_);
    if (bounds.size() < 2 || bounds[0] != piece.offset || bounds[1] != piece.offset + piece.size) {
      return Misleads();
    }
    for (size_t entry = 0; entry < block.count(); ++entry) {
      if (entry > 0 && block.SameKey(entry - 1, entry)) continue;
      const bool continued = blocks_ > 0 && block.HasKey(entry, key_);
      block.CopyKey(entry, key_);
      const HashIndex::Lead lead = index_.Find(KeyHash(key_));
      const bool right = continued ? lead.continues : lead.bounds == bounds.data();
      if (!lead.possible || (lead.bounds != nullptr && !right)) return Misleads();
    }
    ++blocks_;
    return kOk;
  }

  Status Misleads() const { return DamagedBlock(place_, "is a hash index that misleads"); }

  ClusterId cluster_;
  const TableInfo& table_;
  std::string_view bytes_;
  Piece place_;
  const HashIndex& index_;
  size_t blocks_ = 0;
  std::string key_;
};

}  // namespace

Task<Result<HashIndex>> LoadHashIndex(const Storage& storage, const TableInfo& table) {
  CO_ASSIGN_OR_RETURN(const Piece piece, co_await LocateHashIndex(storage, table));
  if (piece.size == 0) co_return HashIndex();
  const std::shared_ptr<const void> charge = storage.cache->memory().SetAside(piece.size);
  if (!charge) co_return Error{ErrorCode::kOverloaded, "the cache has no room for a hash index"};
  co_return co_await ReadAndDecode(*storage.cache, piece, [&](const Bytes& stored) {
    return HashIndex::Decode(storage.sealer(), piece, stored.view(), charge);
  });
}

Task<Status> VerifyHashIndex(const Storage& storage, const TableInfo& table) {
  CO_ASSIGN_OR_RETURN(const Piece piece, co_await LocateHashIndex(storage, table));
  if (piece.size == 0) co_return kOk;
  CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await storage.cache->ReadStored(
                                             TablePiece(table, 0, table.size), Lane::kBulk));
  CO_ASSIGN_OR_RETURN(
      const HashIndex index,
      HashIndex::Decode(storage.sealer(), piece, bytes.view().substr(piece.offset, piece.size)));
  co_return Verifier(storage.sealer(), table, bytes.view(), piece, index).Run();
}

}  // namespace varve
