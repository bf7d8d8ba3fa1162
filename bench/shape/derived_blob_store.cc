#include "derived_blob_store.h"

#include <cstring>

#include "table/blob_format.h"

namespace varve::bench {
namespace {

constexpr uint64_t OffsetOf(size_t document) {
  return kBlobHeaderBytes + (document * StoredValueSize(DerivedBlobStore::kDocumentBytes));
}

bool IsBlob(std::string_view name) { return name.starts_with(ObjectPrefix(ObjectKind::kBlob)); }

}  // namespace

std::string DerivedBlobStore::Document(uint64_t serial) {
  std::string document(kDocumentBytes, static_cast<char>(serial));
  std::memcpy(document.data(), &serial, sizeof(serial));
  return document;
}

std::vector<BlobPointer> DerivedBlobStore::Upload(Timestamp ticket, uint64_t first_serial,
                                                  size_t count) {
  const ObjectId id{ticket, first_serial};
  blobs_[ObjectName(ObjectKind::kBlob, id)].documents = count;
  std::vector<BlobPointer> pointers(count);
  for (size_t i = 0; i < count; ++i) {
    pointers[i] = {id, OffsetOf(count), OffsetOf(i), kDocumentBytes};
  }
  return pointers;
}

Future<Status> DerivedBlobStore::Create(std::string name, Bytes bytes, Lane lane) {
  if (!IsBlob(name)) return others_.Create(std::move(name), std::move(bytes), lane);
  for (Blob& blob = blobs_[name]; OffsetOf(blob.documents) < bytes.size(); ++blob.documents) {
    std::memcpy(&blob.repacked_serials.emplace_back(), &bytes.view()[OffsetOf(blob.documents)],
                sizeof(uint64_t));
  }
  return Future<Status>::Ready(kOk);
}

Future<Result<Bytes>> DerivedBlobStore::Get(std::string name, GetOptions options) {
  const std::optional<ObjectId> id = ParseObjectName(ObjectKind::kBlob, name);
  if (!id) return others_.Get(std::move(name), options);
  const auto found = blobs_.find(name);
  if (found == blobs_.end()) return Future<Result<Bytes>>::Ready(Error{ErrorCode::kNotFound, name});
  const auto& [documents, serials] = found->second;
  BlobBuilder builder(cluster_, *id, OffsetOf(documents));
  for (size_t i = 0; i < documents; ++i) {
    builder.Add(Document(serials.empty() ? id->nonce + i : serials[i]));
  }
  const Bytes whole = std::move(builder).Finish();
  return Future<Result<Bytes>>::Ready(
      Bytes(std::string(whole.view().substr(options.offset, options.size))));
}

Future<Result<std::vector<ObjectInfo>>> DerivedBlobStore::List(std::string prefix, NameRange range,
                                                               Lane lane) {
  if (!IsBlob(prefix)) return others_.List(std::move(prefix), std::move(range), lane);
  std::vector<ObjectInfo> objects;
  for (auto blob = blobs_.upper_bound(range.after);
       blob != blobs_.end() && range.Contains(blob->first); ++blob) {
    objects.push_back({blob->first, OffsetOf(blob->second.documents)});
  }
  list_requests_ += 1 + (objects.size() / 1000);
  return Future<Result<std::vector<ObjectInfo>>>::Ready(std::move(objects));
}

Future<Status> DerivedBlobStore::Delete(std::vector<std::string> names) {
  std::erase_if(names, [this](const std::string& name) { return blobs_.erase(name) > 0; });
  return others_.Delete(std::move(names));
}

}  // namespace varve::bench
