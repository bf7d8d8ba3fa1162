#include "bench/blob_server/bucket.h"

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace varve::blob_server {

void Bucket::Counts::Hold(const Body& body, int64_t sign) {
  objects += sign;
  if (body.size() < kMiB) small_objects += sign;
  bytes += sign * static_cast<int64_t>(body.size());
  held_bytes += sign * static_cast<int64_t>(body.held_bytes());
}

Bucket::Counts& Bucket::CountsOf(const std::string& key) {
  return counts_[key.substr(0, key.find('/', key.find('/') + 1))];
}

bool Bucket::Put(const std::string& key, Body body, bool only_if_absent) {
  body.Shrink();
  auto object = std::make_shared<const Object>(std::move(body), std::time(nullptr));
  const std::scoped_lock lock(mutex_);
  CountsOf(key).put_bytes += object->body.size();
  return Place(key, std::move(object), only_if_absent);
}

std::shared_ptr<const Object> Bucket::Copy(const std::string& from, const std::string& to) {
  const std::scoped_lock lock(mutex_);
  const auto found = objects_.find(from);
  if (found == objects_.end()) return nullptr;
  Place(to, found->second, /*only_if_absent=*/false);
  return found->second;
}

bool Bucket::Place(const std::string& key, std::shared_ptr<const Object> object,
                   bool only_if_absent) {
  Counts& counts = CountsOf(key);
  ++counts.puts;
  std::shared_ptr<const Object>& place = objects_[key];
  if (place && only_if_absent) return false;
  if (place) counts.Hold(place->body, -1);
  counts.Hold(object->body, 1);
  place = std::move(object);
  return true;
}

std::shared_ptr<const Object> Bucket::Get(const std::string& key, uint64_t from, uint64_t to) {
  const std::scoped_lock lock(mutex_);
  Counts& counts = CountsOf(key);
  ++(from < to ? counts.gets : counts.looks);
  const auto found = objects_.find(key);
  if (found == objects_.end()) return nullptr;
  const uint64_t size = found->second->body.size();
  if (from < to) counts.get_bytes += std::min(to, size) - std::min(from, size);
  return found->second;
}

void Bucket::Delete(const std::string& key) {
  decltype(objects_)::node_type gone;  // Freed after the lock is.
  const std::scoped_lock lock(mutex_);
  gone = objects_.extract(key);
  Counts& counts = CountsOf(key);
  ++counts.deletes;
  if (gone) counts.Hold(gone.mapped()->body, -1);
}

std::vector<Bucket::Entry> Bucket::List(const std::string& prefix, const std::string& after,
                                        size_t most) {
  const std::scoped_lock lock(mutex_);
  std::vector<Entry> page;
  auto next = after < prefix ? objects_.lower_bound(prefix) : objects_.upper_bound(after);
  for (; next != objects_.end() && next->first.starts_with(prefix) && page.size() < most; ++next) {
    page.emplace_back(*next);
  }
  Counts& counts = CountsOf(prefix);
  ++counts.pages;
  counts.listed += page.size();
  return page;
}

nlohmann::json Bucket::Describe() {
  const std::scoped_lock lock(mutex_);
  return counts_;
}

}  // namespace varve::blob_server
