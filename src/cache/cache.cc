#include "cache/cache.h"

#include <algorithm>
#include <atomic>

#include "base/codec.h"
#include "base/counter.h"
#include "cache/copies/unit_tier.h"
#include "cache/disk/disk_cache.h"
#include "cache/memory/memory_cache.h"
#include "cache/peers/piece_server.h"
#include "cache/peers/record_cache.h"
#include "cache/pieces/fetch.h"
#include "cache/pieces/flights.h"
#include "cache/pieces/unit_guard.h"

namespace varve {
namespace {

Counter misses("cache_misses",
               "Pieces that had to be loaded from the disk cache, a peer or the store.");

class TieredCache : public Cache {
 public:
  TieredCache(Store& store, ClusterId cluster, const CacheOptions& options,
              std::unique_ptr<UnitStore> units)
      : store_(store),
        sealer_(options.family.value_or(cluster)),
        tuning_(options.tuning),
        memory_(options.memory_bytes),
        peers_(units ? options.peers : PeerAccess(), tuning_) {
    PieceServer::Source source;
    if (units) {
      auto banning = std::make_unique<BanningUnits>(std::move(units));
      units_ = banning.get();
      disk_ = std::make_unique<UnitTier>(store, std::move(banning), options.disk_unit_bytes, peers_,
                                         tuning_);
      source = [this](Question question) { return Answer(std::move(question)); };
    }
    if (options.peers.executor != nullptr) server_.emplace(options.peers, std::move(source));
  }

  MemoryCache& memory() override { return memory_; }

  Task<Result<Bytes>> Load(Piece piece, PieceDecoder decoder) override {
    return flights_.Join(PieceKey(piece), LoadAlone(piece, decoder));
  }

  bool ReadResident(const Piece& piece, char* out) override {
    const bool read = disk_ ? disk_->ReadResident(piece, out) : FetchResident(store_, piece, out);
    if (read) misses.Add();
    return read;
  }

  Task<Result<Bytes>> ReadStored(Piece piece, Lane lane) override {
    if (!disk_) return FetchPiece(store_, piece, lane);
    const bool large_value = piece.kind == ObjectKind::kBlob && lane == Lane::kClient;
    return large_value ? disk_->Read(piece) : disk_->Peek(piece, lane);
  }

  Task<Result<Bytes>> Refetch(Piece piece) override {
    if (disk_) disk_->Discard(piece);
    return FetchPiece(store_, piece, Lane::kClient);
  }

  Task<> Scrub(Ban ban) override {
    memory_.Drop([&ban](const PieceKey& key) { return ban(key.kind, key.object); });
    if (units_ != nullptr) co_await units_->Enforce(std::move(ban));
  }

  void Keep(ObjectId table, const Bytes& bytes) override {
    if (disk_) disk_->Keep({ObjectKind::kTable, table, bytes.size(), 0, bytes.size()}, bytes);
  }

  void Announce(ObjectId table, uint64_t size) override {
    Question news{Want::kNewTable, {ObjectKind::kTable, table, size}};
    if (const std::optional<TableKeys> keys = peers_.ring().KeysOf(table)) {
      news.name = Encode(*keys).view();
    }
    peers_.TellAll(std::move(news));
  }

  Task<> Prefetch(std::vector<Piece> tables) override {
    if (disk_) co_await disk_->Prefetch(std::move(tables));
  }

  void ExpectTables(std::vector<Piece> tables) override {
    if (disk_) disk_->ExpectTables(tables);
  }

  void SetMembers(std::vector<std::string> addresses, std::string_view leader) override {
    peers_.SetMembers(std::move(addresses), leader);
    if (disk_ && server_ && !stocking_.exchange(true)) peers_.Spawn(disk_->Stock());
  }

  void SparePeerLinks() override { peers_.SpareLinks(); }

  void MeetAt(std::string address) override { peers_.MeetAt(std::move(address)); }

  Task<std::optional<Bytes>> FindRecord(std::string name) override {
    if (peers_.meeting()) disk_->YieldToReplay();
    return records_.Find(std::move(name));
  }

  void SetStrangers(std::set<std::string> addresses) override {
    peers_.ring().SetStrangers(std::move(addresses));
  }

  void SetRanges(std::vector<OwnedRange> ranges, std::vector<TableKeys> tables) override {
    peers_.ring().SetRanges(std::move(ranges), std::move(tables));
  }

  void NoteKeys(TableKeys table) override { peers_.ring().Note(std::move(table)); }

  void NoteKey(const Piece& value, std::string_view key) override {
    if (disk_) peers_.ring().Note(value, key);
  }

  bool LeavesToOthers(const Piece& table) const override {
    return disk_ && disk_->LeavesToOthers(table);
  }

  OwnerList ListOwners() const override { return peers_.ring().ListOwners(); }

  bool stocked() const override { return !disk_ || !server_ || disk_->stocked(); }
  bool has_disk() const override { return disk_ != nullptr; }
  size_t memory_bytes() const override { return memory_.bytes(); }
  uint64_t disk_bytes() const override { return disk_ ? disk_->bytes() : 0; }
  uint64_t disk_budget() const override { return disk_ ? disk_->budget() : 0; }

 private:
  Task<Result<Bytes>> Answer(Question question) {
    if (question.want == Want::kMeet) co_return peers_.Welcome(question.name);
    if (question.want == Want::kRecord) co_return co_await records_.Fetch(question.name);
    if (question.want == Want::kNewTable) {
      if (auto keys = Decode<TableKeys>(Bytes(question.name)); keys.ok())
        NoteKeys(*std::move(keys));
      disk_->PrefetchNew(question.piece.object, question.piece.object_size);
      co_return Error{ErrorCode::kUnavailable, {}};
    }
    co_return co_await disk_->Serve(question.want, question.piece);
  }

  Task<Result<Bytes>> LoadAlone(Piece piece, PieceDecoder decoder) {
    // Another load may have landed since the caller looked.
    if (std::optional<Bytes> decoded = Find(piece)) co_return *std::move(decoded);
    misses.Add();
    if (disk_) {
      CO_ASSIGN_OR_RETURN(const Bytes cached, co_await disk_->Read(piece));
      if (Result<Bytes> decoded = DecodeAndKeep(piece, decoder, cached); decoded.ok()) {
        co_return decoded;
      }
    }
    CO_ASSIGN_OR_RETURN(const Bytes stored, co_await Refetch(piece));
    co_return DecodeAndKeep(piece, decoder, stored);
  }

  Result<Bytes> DecodeAndKeep(const Piece& piece, PieceDecoder decoder, const Bytes& stored) {
    Result<Bytes> decoded = decoder(sealer_, piece, stored);
    // If the decoded piece is the smaller, it is a slice of the stored one and keeps all of it
    // alive.
    if (decoded.ok()) {
      memory_.Add(PieceKey(piece), *decoded, std::max(decoded->size(), stored.size()));
    }
    return decoded;
  }

  Store& store_;
  const ClusterId sealer_;
  const CopyTuning tuning_;
  MemoryCache memory_;
  Flights flights_;
  Peers peers_;
  RecordCache records_{store_, memory_, peers_, tuning_};
  std::unique_ptr<UnitTier> disk_;  // May be null.
  BanningUnits* units_ = nullptr;   // Its own.
  std::optional<PieceServer> server_;
  std::atomic<bool> stocking_ = false;
};

}  // namespace

std::optional<Bytes> Cache::Find(const Piece& piece) { return memory().Find(PieceKey(piece)); }

Result<std::unique_ptr<Cache>> Cache::Open(Store& store, ClusterId cluster,
                                           const CacheOptions& options) {
  if (options.disk_bytes == 0) return Over(store, cluster, options, nullptr);
  ASSIGN_OR_RETURN(std::shared_ptr<DiskCache> disk, DiskCache::Open(cluster, options));
  return Over(store, cluster, options, GuardAgainstHangs(std::move(disk), options.tuning));
}

std::unique_ptr<Cache> Cache::Over(Store& store, ClusterId cluster, const CacheOptions& options,
                                   std::unique_ptr<UnitStore> units) {
  return std::make_unique<TieredCache>(store, cluster, options, std::move(units));
}

}  // namespace varve
