#pragma once

#include <ctime>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "bench/blob_server/body.h"

namespace varve::blob_server {

struct Object {
  Body body;
  std::time_t created = 0;
};

// The objects, and counts of what was done with them. Any thread may use it.
class Bucket {
 public:
  using Entry = std::pair<std::string, std::shared_ptr<const Object>>;

  // False if the key is taken, and `only_if_absent`.
  bool Put(const std::string& key, Body body, bool only_if_absent);
  // Null if `from` is missing. The copy shares its memory, and its date.
  std::shared_ptr<const Object> Copy(const std::string& from, const std::string& to);
  // Null if it is missing. Counts a get of the bytes from `from` up to `to`, or else a look.
  std::shared_ptr<const Object> Get(const std::string& key, uint64_t from, uint64_t to);
  void Delete(const std::string& key);
  std::vector<Entry> List(const std::string& prefix, const std::string& after, size_t most);

  // The counts, for each folder: a key's first two parts, such as "store/blobs".
  nlohmann::json Describe();

 private:
  struct Counts {
    int64_t objects = 0;
    int64_t small_objects = 0;  // Of under 1 MiB.
    int64_t bytes = 0;
    int64_t held_bytes = 0;
    uint64_t puts = 0;
    uint64_t put_bytes = 0;
    uint64_t gets = 0;
    uint64_t get_bytes = 0;
    uint64_t looks = 0;
    uint64_t pages = 0;
    uint64_t listed = 0;
    uint64_t deletes = 0;

    void Hold(const Body& body, int64_t sign);
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Counts, objects, small_objects, bytes, held_bytes, puts,
                                   put_bytes, gets, get_bytes, looks, pages, listed, deletes)
  };

  Counts& CountsOf(const std::string& key);
  // Needs the lock.
  bool Place(const std::string& key, std::shared_ptr<const Object> object, bool only_if_absent);

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const Object>> objects_;
  std::map<std::string, Counts> counts_;
};

}  // namespace varve::blob_server
