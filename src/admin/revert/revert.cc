#include "admin/revert/revert.h"

#include <algorithm>

#include "admin/overlap.h"
#include "client/progress_bar.h"

namespace varve {
namespace {

constexpr size_t kWorkers = 8;
constexpr size_t kMostBatchKeys = 1'000;
// Small enough that other clients' writes do not wait long behind one.
constexpr size_t kBatchBytes = 512 * kKiB;
// Each conflict settles a key, so only an expiry that is about to pass or a fault holds a wave up.
constexpr int kMostIdleWaves = 20;

std::vector<std::string> Disjoint(std::vector<std::string> prefixes) {
  if (prefixes.empty()) return {""};
  std::ranges::sort(prefixes);
  std::vector<std::string> disjoint;
  for (std::string& prefix : prefixes) {
    if (disjoint.empty() || !prefix.starts_with(disjoint.back())) {
      disjoint.push_back(std::move(prefix));
    }
  }
  return disjoint;
}

}  // namespace

Reverter::Reverter(client::Client& client, Timestamp to, Timestamp until,
                   std::vector<std::string> prefixes)
    : client_(client),
      to_(to),
      until_(until),
      prefixes_(Disjoint(std::move(prefixes))),
      touched_(until),
      seen_ts_(to) {
  while (workers_.size() < kWorkers) workers_.push_back(client.Another());
}

Task<Status> Reverter::Pass(bool writes, OnLeft on_left) {
  writes_ = writes;
  on_left_ = std::move(on_left);
  counts_ = {};
  CO_RETURN_IF_ERROR(co_await CatchUp());
  const std::vector<const TouchedKeys::Entry*> sorted = touched_.Sorted();
  client::ProgressBar progress(writes ? "revert" : "compare", "keys", sorted.size());
  Keys rest = sorted;
  for (int idle_waves = 0; !rest.empty() || !again_.empty();) {
    std::vector<const TouchedKeys::Entry*> wave = std::exchange(again_, {});
    const size_t size = batch_keys_;
    while (wave.size() < kWorkers * size && !rest.empty()) {
      wave.push_back(rest.front());
      rest = rest.subspan(1);
    }
    const uint64_t settled = counts_.keys();
    Overlap<Status> batches(kWorkers);
    for (size_t first = 0, turn = 0; first < wave.size() || !batches.empty();) {
      if (first >= wave.size() || batches.due()) {
        CO_RETURN_IF_ERROR(co_await batches.Next());
        continue;
      }
      const Keys batch = Keys(wave).subspan(first, std::min(size, wave.size() - first));
      batches.Add(Mend(workers_[turn++ % kWorkers], batch));
      first += size;
    }
    progress.Add(counts_.keys() - settled);
    idle_waves = counts_.keys() == settled ? idle_waves + 1 : 0;
    if (idle_waves == kMostIdleWaves) co_return last_refusal_;
    if (idle_waves > 0) co_await Sleep(idle_waves * 10ms);
    if (writes && (!rest.empty() || !again_.empty())) CO_RETURN_IF_ERROR(co_await CatchUp());
  }
  co_return kOk;
}

Task<Status> Reverter::CatchUp() {
  CO_ASSIGN_OR_RETURN(const int64_t latest, co_await client_.CallForInteger({"NOW"}));
  const Timestamp now = std::max({Timestamp{latest}, until_, seen_ts_});
  for (const std::string& prefix : prefixes_) {
    client::Feed feed(client_, seen_ts_, now,
                      {.prefix = prefix, .keys_only = true, .with_old = true});
    while (!feed.done()) {
      CO_ASSIGN_OR_RETURN(const client::Changes page, co_await feed.Next());
      for (const client::Change& change : page.changes) touched_.Add(change);
    }
  }
  seen_ts_ = now;
  co_return kOk;
}

Task<Result<Reverter::Values>> Reverter::Fetch(client::Client& client, Keys keys, Timestamp ts) {
  client::Request request = {"GETAT", fmt::to_string(ts.value)};
  for (const TouchedKeys::Entry* entry : keys) request.push_back(entry->first);
  // Several values may be too much for the node, however often it is asked. So they get one try.
  Values fetched;
  if (keys.size() > 1) {
    CO_ASSIGN_OR_RETURN(fetched.reply, co_await client.connection().Call(request));
  } else {
    CO_ASSIGN_OR_RETURN(fetched.reply, co_await client.Call(std::move(request)));
  }
  client::ReplyReader reader(fetched.reply.view());
  reader.ExpectArray(2);
  reader.Integer();
  reader.ExpectArray(keys.size());
  while (fetched.values.size() < keys.size()) {
    reader.ExpectArray(2);
    fetched.values.push_back(reader.TextOrNil());
    reader.Integer();
  }
  CO_RETURN_IF_ERROR(reader.Finish());
  co_return fetched;
}

Task<Status> Reverter::Mend(client::Client& client, Keys keys) {
  const Result<Values> old = co_await Fetch(client, keys, to_);
  Result<Values> newest = old;
  if (old.ok()) newest = co_await Fetch(client, keys, seen_ts_);
  if (!newest.ok()) {
    if (keys.size() == 1) co_return newest.error();
    CO_RETURN_IF_ERROR(co_await Mend(client, keys.first(keys.size() / 2)));
    co_return co_await Mend(client, keys.subspan(keys.size() / 2));
  }
  const size_t fitting =
      keys.size() * kBatchBytes / std::max(old->reply.size(), newest->reply.size());
  batch_keys_ = std::clamp(fitting, size_t{1}, std::min(2 * batch_keys_, kMostBatchKeys));

  Group group;
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto& [key, touched] = *keys[i];
    const std::optional<std::string_view> value = old->values[i];
    const Remedy remedy = touched_.Judge(touched, value, newest->values[i], seen_ts_);
    if (remedy == Remedy::kNone) {
      ++counts_.unchanged;
      continue;
    }
    if (remedy == Remedy::kLeave) {
      ++counts_.left;
      if (on_left_) on_left_({key, newest->values[i], touched.version, value});
      continue;
    }
    const size_t bytes = key.size() + value.value_or("").size();
    if (group.bytes + bytes > 2 * kBatchBytes) {
      CO_RETURN_IF_ERROR(co_await Commit(client, std::exchange(group, {})));
    }
    group.bytes += bytes;
    group.keys.push_back(keys[i]);
    if (remedy == Remedy::kDelete) {
      ++group.deletes;
      group.ops.insert(group.ops.end(), {"DEL", key});
      continue;
    }
    group.ops.insert(group.ops.end(), {"PUT", key, std::string(value.value_or(""))});
    if (touched.old_expires_ts != Timestamp{}) {
      group.ops.insert(group.ops.end(), {"EXPIRES", fmt::to_string(touched.old_expires_ts.value)});
    }
  }
  co_return co_await Commit(client, std::move(group));
}

Task<Status> Reverter::Commit(client::Client& client, Group group) {
  if (writes_ && !group.keys.empty()) {
    group.ops.insert(group.ops.begin(), {"READAT", fmt::to_string(seen_ts_.value)});
    const Result<Timestamp> ts = co_await client.Commit(std::move(group.ops));
    // The feed will show which key changed, or whether the commit did after all.
    if (ts.Is(ErrorCode::kConflict) || ts.Is(ErrorCode::kUnknown)) {
      last_refusal_ = ts.error();
      again_.insert(again_.end(), group.keys.begin(), group.keys.end());
      co_return kOk;
    }
    CO_RETURN_IF_ERROR(ts);
  }
  counts_.deleted += group.deletes;
  counts_.put += group.keys.size() - group.deletes;
  co_return kOk;
}

}  // namespace varve
