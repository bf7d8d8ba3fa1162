#include "base/async.h"
#include "table/blob.h"
#include "table/blob_format.h"
#include "table/blob_ranges.h"

namespace varve {
namespace {

constexpr size_t kTurnBytes = kChunksInATurn * kStoredChunkBytes;

Result<Bytes> DecodeChunks(ClusterId cluster, const Piece& piece, const Bytes& stored) {
  std::string value;
  RETURN_IF_ERROR(OpenChunks(cluster, piece.object, piece.offset, stored.view(), value));
  return Bytes(std::move(value));
}

Task<Result<Bytes>> ReadThroughMemory(const Storage& storage, Piece piece) {
  if (std::optional<Bytes> value = storage.cache->Find(piece)) co_return *std::move(value);
  co_return co_await storage.cache->Load(piece, DecodeChunks);
}

Task<Result<Bytes>> ReadPastMemory(const Storage& storage, Piece piece) {
  CO_ASSIGN_OR_RETURN(Bytes stored, co_await storage.cache->ReadStored(piece, Lane::kClient));
  Result<Bytes> chunks = co_await OpenBlobChunks(storage.sealer(), piece, std::move(stored));
  if (chunks.ok()) co_return chunks;
  // The damage may be only in a cached copy, here or at a peer.
  CO_ASSIGN_OR_RETURN(stored, co_await storage.cache->Refetch(piece));
  co_return co_await OpenBlobChunks(storage.sealer(), piece, std::move(stored));
}

}  // namespace

bool IsInMemory(const Storage& storage, const BlobPointer& pointer) {
  return storage.cache->Find(PieceOf(pointer)).has_value();
}

Task<Result<Bytes>> OpenBlobChunks(ClusterId cluster, Piece piece, Bytes stored) {
  std::string chunks;
  chunks.reserve(stored.size());
  for (size_t done = 0; done < stored.size(); done += kTurnBytes) {
    if (done > 0) co_await Yield();
    CO_RETURN_IF_ERROR(OpenChunks(cluster, piece.object, piece.offset + done,
                                  stored.view().substr(done, kTurnBytes), chunks));
  }
  co_return Bytes(std::move(chunks));
}

Task<Result<Bytes>> ReadBlobValue(Storage storage, BlobPointer pointer, uint64_t offset,
                                  uint64_t size) {
  if (offset >= pointer.value_size || size == 0) co_return Bytes();
  size = std::min(size, pointer.value_size - offset);
  const uint64_t begin = offset / kBlobChunkBytes * kStoredChunkBytes;
  const uint64_t end = std::min(StoredValueSize(pointer.value_size),
                                ((offset + size - 1) / kBlobChunkBytes + 1) * kStoredChunkBytes);
  const Piece piece{ObjectKind::kBlob, pointer.blob, pointer.blob_size, pointer.offset + begin,
                    end - begin};
  // A value of several chunks would push dozens of hot blocks out of memory.
  const auto read = pointer.value_size <= kBlobChunkBytes ? ReadThroughMemory : ReadPastMemory;
  CO_ASSIGN_OR_RETURN(const Bytes chunks, co_await read(storage, piece));
  co_return chunks.Slice(offset % kBlobChunkBytes, size);
}

}  // namespace varve
