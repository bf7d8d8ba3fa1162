#include "store/filler.h"

#include <algorithm>
#include <cstring>

#include "base/async.h"
#include "base/counter.h"
#include "base/split_mix.h"
#include "store/latch.h"
#include "store/object_id.h"

namespace varve {
namespace {

Counter written_bytes("reserve_written_bytes", "Bytes of filler written to hold room in the store");

constexpr std::string_view kPrefix = "reserve/";
constexpr uint64_t kCrumbBytes = 1;
// The rounds, and then the gate, the marks, an entrant, a pledged start and the anchors.
constexpr size_t kCrumbsForLatches = 2 * kRounds + 14;

std::string FillerName(uint64_t nonce) { return fmt::format("{}{:016x}", kPrefix, nonce); }

// Random, or a store that compresses would give them no room.
Task<Bytes> Draw(uint64_t seed, size_t size) {
  co_return Bytes::Fill(size, [&](char* out) {
    SplitMix random(seed);
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t word = random.Next();
      std::memcpy(out + offset, &word, std::min(sizeof(word), size - offset));
    }
  });
}

}  // namespace

size_t Filler::last_crumbs() const {
  return kLastCrumbs + (NeedsLatches(store_) ? 2 * kCrumbsForLatches : 0);
}

Task<Status> Filler::List() {
  CO_ASSIGN_OR_RETURN(objects_, co_await store_.List(std::string(kPrefix), "", Lane::kLog));
  // Other names are not this store's: another may be nested here.
  std::erase_if(objects_, [](const ObjectInfo& object) {
    return object.name != FillerName(HexField(object.name, kPrefix.size()).value_or(0));
  });
  crumbs_.clear();
  std::erase_if(objects_, [this](const ObjectInfo& object) {
    if (object.size == kCrumbBytes) crumbs_.push_back(object.name);
    return object.size == kCrumbBytes;
  });
  std::ranges::sort(objects_, {}, &ObjectInfo::size);
  bytes_ = 0;
  for (const ObjectInfo& object : objects_) bytes_ += object.size;
  co_return kOk;
}

Task<Status> Filler::Add(uint64_t bytes, Lane lane, Executor& background) {
  const uint64_t seed = Executor::Current().Random();
  ObjectInfo object{FillerName(seed), bytes};
  Bytes drawn = co_await RunOn(background, [seed, bytes] { return Draw(seed, bytes); });
  CO_RETURN_IF_ERROR(co_await store_.Create(object.name, std::move(drawn), lane));
  written_bytes.Add(bytes);
  bytes_ += bytes;
  objects_.insert(std::ranges::upper_bound(objects_, bytes, {}, &ObjectInfo::size),
                  std::move(object));
  co_return kOk;
}

Task<Status> Filler::AddCrumbs(size_t count) {
  std::vector<std::pair<std::string, Future<Status>>> creates;
  while (creates.size() < count) {
    const std::string name = FillerName(Executor::Current().Random());
    creates.emplace_back(name,
                         store_.Create(name, Bytes(std::string(kCrumbBytes, '.')), Lane::kClient));
  }
  Status all = kOk;
  for (auto& [name, create] : creates) {
    const Status created = co_await create;
    if (created.ok()) crumbs_.push_back(std::move(name));
    if (all.ok()) all = created;
  }
  co_return all;
}

// Here and below, what a failed delete leaves is found by the next listing.
Task<> Filler::Release(uint64_t bytes) {
  if (objects_.empty()) std::ignore = co_await List();
  const uint64_t before = bytes_;
  std::vector<std::string> names;
  while (!objects_.empty() && (names.empty() || before - bytes_ < bytes)) {
    names.push_back(Take(objects_.size() - 1));
  }
  if (!names.empty()) std::ignore = co_await store_.Delete(std::move(names));
}

Task<> Filler::ReleaseCrumbs(size_t count, size_t spared) {
  std::vector<std::string> names;
  for (; names.size() < count && crumbs_.size() > spared; crumbs_.pop_back()) {
    names.push_back(std::move(crumbs_.back()));
  }
  if (!names.empty()) std::ignore = co_await store_.Delete(std::move(names));
}

Task<> Filler::ShrinkTo(uint64_t bytes) {
  std::vector<std::string> names;
  for (size_t i = objects_.size(); i-- > 0;) {
    if (bytes_ - objects_[i].size >= bytes) names.push_back(Take(i));
  }
  if (!names.empty()) std::ignore = co_await store_.Delete(std::move(names));
}

std::string Filler::Take(size_t index) {
  ObjectInfo object = std::move(objects_[index]);
  objects_.erase(objects_.begin() + static_cast<ptrdiff_t>(index));
  bytes_ -= object.size;
  return std::move(object.name);
}

}  // namespace varve
