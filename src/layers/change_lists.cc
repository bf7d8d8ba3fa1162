#include "layers/change_lists.h"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/async.h"
#include "base/hooks.h"

namespace varve {
namespace {

constexpr Duration kIdleLifetime = 30s;
// With more lists than this, those that have been read to their end are dropped.
constexpr size_t kManyLists = 64;

// A change as a list keeps it: this head, and then the key.
struct [[gnu::packed]] Head {
  int64_t ts;
  uint16_t key_size : 15;
  bool deleted : 1;
};

struct Listed {
  Timestamp ts;
  std::string_view key;
  bool deleted = false;
  std::string_view encoded;
};

void ForEachListed(std::string_view entries, auto visit) {
  while (!entries.empty()) {
    Head head{};
    std::memcpy(&head, entries.data(), sizeof(head));
    const std::string_view encoded = entries.substr(0, sizeof(head) + head.key_size);
    visit(Listed{{head.ts}, encoded.substr(sizeof(head)), head.deleted, encoded});
    entries.remove_prefix(encoded.size());
  }
}

// The changes of one span of time, in no order. So a pass only appends, a list is shortened by
// dropping its last bucket, and nothing larger than a few buckets is ever sorted.
struct Bucket {
  void Add(const Listed& change) {
    entries += change.encoded;
    oldest = std::min(oldest, change.ts);
    newest = std::max(newest, change.ts);
    ++count;
  }
  size_t bytes() const { return sizeof(*this) + entries.capacity(); }

  // A timestamp that leaves changes on both sides, if they are not all of one commit.
  Timestamp Middle() const {
    std::vector<Timestamp> times;
    ForEachListed(entries, [&](const Listed& change) { times.push_back(change.ts); });
    const auto median = times.begin() + std::ssize(times) / 2;
    std::ranges::nth_element(times, median);
    return std::min(*median, newest - 1us);
  }

  std::string entries;
  Timestamp oldest = Timestamp::Max();
  Timestamp newest;
  size_t count = 0;
};

bool IsSame(const KeyRange& one, const KeyRange& other) {
  const auto same = [](const std::optional<Bound>& a, const std::optional<Bound>& b) {
    return a && b ? a->key == b->key && a->inclusive == b->inclusive : !a && !b;
  };
  return one.prefix == other.prefix && same(one.lower, other.lower) && same(one.upper, other.upper);
}

// `entries` has all the changes from `since` up to `until`, and may have earlier ones.
ChangePage PageOf(std::string_view entries, Timestamp since, Timestamp until, size_t limit) {
  std::vector<Listed> later;
  ForEachListed(entries, [&](const Listed& change) {
    if (change.ts > since) later.push_back(change);
  });
  std::ranges::sort(later, {},
                    [](const Listed& change) { return std::tie(change.ts, change.key); });
  ChangePage page{.ts = until};
  for (const Listed& change : later) {
    if (page.changes.size() >= limit && change.ts != page.changes.back().version) {
      page.ts = page.changes.back().version;
      break;
    }
    page.changes.push_back({change.ts, std::string(change.key)});
    if (!change.deleted) page.changes.back().value.emplace();
  }
  return page;
}

}  // namespace

struct ChangeLists::List {
  Timestamp until() const { return buckets.rbegin()->first; }

  void Add(const Listed& change, size_t bucket_bytes) {
    const auto place = buckets.lower_bound(change.ts);
    if (place == buckets.end()) return;
    Bucket& bucket = place->second;
    bytes -= bucket.bytes();
    bucket.Add(change);
    if (bucket.entries.size() <= bucket_bytes || bucket.oldest == bucket.newest) {
      bytes += bucket.bytes();
      return;
    }
    REACHED("changes.bucket_split");
    const Timestamp middle = bucket.Middle();
    Bucket earlier;
    Bucket later;
    ForEachListed(bucket.entries,
                  [&](const Listed& moved) { (moved.ts <= middle ? earlier : later).Add(moved); });
    bytes += earlier.bytes() + later.bytes();
    std::swap(bucket, later);
    buckets.emplace(middle, std::move(earlier));
  }

  void DropLastBucket() {
    REACHED("changes.list_shortened");
    bytes -= buckets.rbegin()->second.bytes();
    buckets.erase(std::prev(buckets.end()));
  }

  KeyRange range;
  Timestamp after;
  absl::btree_map<Timestamp, Bucket> buckets;  // By the end of their spans. Never empty.
  size_t bytes = 0;
  std::optional<Position> next;
  bool complete = false;
  bool in_pass = false;
  bool spent = false;  // The last page that was taken from it reached its end.
  Instant used_at;
};

ChangeLists::ChangeLists() = default;
ChangeLists::~ChangeLists() = default;

ChangeLists::Found ChangeLists::Find(const KeyRange& range, Timestamp since, size_t limit,
                                     Tables tables, Sizes sizes) {
  std::unique_lock lock(mutex_);
  List& list = ListFor(range, since, tables.cut);
  list.used_at = Now();
  if (list.in_pass) {
    REACHED("changes.list_awaited");
    return {};
  }
  if (!list.complete) {
    // Compaction may have dropped earlier rows of the keys that are still to come.
    list.after = std::max(list.after, tables.horizon);
    Found found{.pass = std::make_unique<Pass>(shared_from_this(), list, sizes)};
    const bool was_watched = std::exchange(watched_, true);
    lock.unlock();
    if (!was_watched) Executor::Current().tasks().Spawn(DropIdleLists(weak_from_this()));
    return found;
  }
  std::string entries;
  Timestamp until;
  size_t count = 0;
  for (auto bucket = list.buckets.upper_bound(since); bucket != list.buckets.end() && count < limit;
       ++bucket) {
    entries += bucket->second.entries;
    if (bucket->second.oldest > since) count += bucket->second.count;
    until = bucket->first;
  }
  list.spent = until == list.until();
  lock.unlock();
  return {.page = PageOf(entries, since, until, limit)};
}

ChangeLists::List& ChangeLists::ListFor(const KeyRange& range, Timestamp since, Timestamp cut) {
  List* unfinished = nullptr;
  for (List& list : lists_) {
    const bool covers = (list.after <= since || PLANTED_BUG("later_list_of_changes_used")) &&
                        since < list.until() && list.until() <= cut;
    if (!covers || !IsSame(list.range, range)) continue;
    if (list.complete) return list;
    unfinished = &list;
  }
  if (unfinished != nullptr) return *unfinished;
  if (lists_.size() > kManyLists) std::erase_if(lists_, std::mem_fn(&List::spent));
  List& list = lists_.emplace_back(List{.range = range, .after = since});
  list.bytes = sizeof(list) + list.buckets[cut].bytes();
  return list;
}

size_t ChangeLists::bytes() const {
  const std::lock_guard lock(mutex_);
  return TotalBytes();
}

size_t ChangeLists::TotalBytes() const {
  size_t total = 0;
  for (const List& list : lists_) total += list.bytes;
  return total;
}

// The longest list gives way, so a lone feed has all the room and several share it evenly.
void ChangeLists::Trim(size_t most_bytes) {
  if (TotalBytes() > most_bytes) std::erase_if(lists_, std::mem_fn(&List::spent));
  const auto spare = [](const List& list) { return list.buckets.size() > 1 ? list.bytes : 0; };
  while (TotalBytes() > most_bytes) {
    List& longest = *std::ranges::max_element(lists_, {}, spare);
    if (spare(longest) == 0) return;
    longest.DropLastBucket();
  }
}

Task<> ChangeLists::DropIdleLists(std::weak_ptr<ChangeLists> weak) {
  for (bool watched = true; watched;) {
    co_await Sleep(kIdleLifetime / 4);
    const std::shared_ptr<ChangeLists> self = weak.lock();
    if (!self) break;
    const std::lock_guard lock(self->mutex_);
    std::erase_if(self->lists_, [](const List& list) {
      return !list.in_pass && Elapsed(list.used_at, Now()) > kIdleLifetime;
    });
    watched = self->watched_ = !self->lists_.empty();
  }
}

// It is made under the mutex.
ChangeLists::Pass::Pass(std::shared_ptr<ChangeLists> lists, List& list, Sizes sizes)
    : lists_(std::move(lists)),
      list_(list),
      sizes_(sizes),
      start_(list.next),
      after_(list.after),
      until_(list.until()) {
  list.in_pass = true;
}

ChangeLists::Pass::~Pass() {
  const std::lock_guard lock(lists_->mutex_);
  list_.in_pass = false;
}

void ChangeLists::Pass::Add(const RowView& row) {
  static_assert(kMaxKeyBytes <= INT16_MAX);
  const Head head{row.ts.value, static_cast<uint16_t>(row.key.size() & INT16_MAX),
                  row.kind == RowKind::kDelete};
  added_.append(reinterpret_cast<const char*>(&head), sizeof(head));
  added_ += row.key.substr(0, head.key_size);
}

void ChangeLists::Pass::Save(std::optional<Position> next) {
  const std::lock_guard lock(lists_->mutex_);
  ForEachListed(added_, [this](const Listed& change) { list_.Add(change, sizes_.bucket_bytes); });
  added_.clear();
  list_.complete = !next;
  list_.next = std::move(next);
  list_.used_at = Now();
  lists_->Trim(sizes_.total_bytes);
  until_ = list_.until();
}

}  // namespace varve
