#pragma once

#include <memory>
#include <string>

#include "store/store.h"

namespace varve {

// Gives one store the tables and blobs of another, under the same names. For one executor.
class Copier {
 public:
  virtual ~Copier() = default;

  // How many copies to have under way.
  virtual size_t at_once() const = 0;
  // Fails with kNotFound if the source lacks the object.
  virtual Task<Status> Copy(std::string name) = 0;
  // Makes the finished copies durable.
  virtual Task<Status> Sync() { co_return kOk; }
};

// The bytes pass through this process. Both stores must outlive it.
std::unique_ptr<Copier> NewStreamingCopier(Store& from, Store& to);

// Makes hard links between two directories of one file system, and has an S3 server copy between
// its buckets. Between any other two stores it streams. Each is open at its URL.
Result<std::unique_ptr<Copier>> OpenCopier(Store& from, const std::string& from_url, Store& to,
                                           const std::string& to_url);

}  // namespace varve
