#pragma once

#include <map>
#include <string>
#include <vector>

#include "store/store.h"
#include "table/row.h"

namespace varve::bench {

// A simulated store for terabytes of documents. It keeps no blob's bytes: every document has one
// size and is derived from a serial number, and an uploaded blob's name holds its first serial.
// Of a blob that compaction writes, it keeps the serials. All other objects go to a real store.
// For one thread.
class DerivedBlobStore final : public Store {
 public:
  static constexpr size_t kDocumentBytes = 75'000;

  static std::string Document(uint64_t serial);

  DerivedBlobStore(Store& others, ClusterId cluster) : others_(others), cluster_(cluster) {}

  // As a node would upload `count` documents with consecutive serials.
  std::vector<BlobPointer> Upload(Timestamp ticket, uint64_t first_serial, size_t count);

  size_t blobs() const { return blobs_.size(); }
  // What S3 would have needed to list blobs, at 1,000 names a request.
  uint64_t list_requests() const { return list_requests_; }

  Future<Status> Create(std::string name, Bytes bytes, Lane lane) override;
  Future<Status> CreateOnce(std::string name, Bytes bytes) override {
    return others_.CreateOnce(std::move(name), std::move(bytes));
  }
  Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) override {
    return others_.Overwrite(std::move(name), std::move(bytes));
  }
  Future<Result<bool>> Exists(std::string name, Lane lane) override {
    if (blobs_.contains(name)) return Future<Result<bool>>::Ready(true);
    return others_.Exists(std::move(name), lane);
  }
  Future<Result<Bytes>> Get(std::string name, GetOptions options) override;
  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane lane) override;
  Future<Status> Delete(std::vector<std::string> names) override;

 private:
  struct Blob {
    size_t documents = 0;
    std::vector<uint64_t> repacked_serials;
  };

  Store& others_;
  ClusterId cluster_;
  std::map<std::string, Blob> blobs_;
  uint64_t list_requests_ = 0;
};

}  // namespace varve::bench
