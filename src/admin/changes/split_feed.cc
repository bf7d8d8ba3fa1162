#include "admin/changes/split_feed.h"

#include <algorithm>

namespace varve {
namespace {

constexpr size_t kMostRanges = 6;

}  // namespace

Task<Result<client::Changes>> SplitFeed::Next() {
  if (feeds_.empty()) CO_RETURN_IF_ERROR(co_await Split());
  CO_ASSIGN_OR_RETURN(client::Changes page, co_await asked_.front().page);
  client::Feed& feed = *asked_.front().feed;
  asked_.pop_front();
  if (!feed.done()) Ask(feed);
  co_return page;
}

Task<Status> SplitFeed::Split() {
  client::Feed first(client_, after_, until_, {.keys_only = true});
  CO_ASSIGN_OR_RETURN(client::Changes sample, co_await first.Next());
  std::vector<client::Change>& changes = sample.changes;
  std::ranges::sort(changes, {}, &client::Change::key);
  std::vector<std::string> edges = {""};
  for (size_t i = 1; i < kMostRanges && !changes.empty(); ++i) {
    const std::string_view key = changes[i * changes.size() / kMostRanges].key;
    if (key != changes.front().key && key != edges.back()) edges.emplace_back(key);
  }
  edges.emplace_back();
  for (size_t i = 0; i + 1 < edges.size(); ++i) {
    const client::FeedOptions range{.from = edges[i], .before = edges[i + 1]};
    Ask(feeds_.emplace_back(clients_.emplace_back(client_.Another()), after_, until_, range));
  }
  co_return kOk;
}

}  // namespace varve
