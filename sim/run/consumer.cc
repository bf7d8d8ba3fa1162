#include "sim/run/consumer.h"

namespace varve::sim {

Consumer::Consumer(Stage& stage, Requests requests, std::string name)
    : stage_(stage), requests_(std::move(requests)), name_(std::move(name)) {
  scope_.Spawn(Run());
}

Task<> Consumer::Run() {
  while (stage_.world().now() < stage_.plan.duration) {
    co_await Think();
    const std::vector<HorizonSighting>& horizons = stage_.history.horizons;
    Timestamp since = requests_.PastTime();
    if (!horizons.empty() && random_.Chance(0.5)) {
      since = horizons.back().horizon - random_.OneOf({0us, 0us, 1us});
    }
    // Those that ask for all keys share their nodes' lists.
    const ChangeQuery query{.range = random_.Chance(0.6) ? KeyRange{} : requests_.AnyRange(),
                            .limit = random_.Spread(1, 200),
                            .keys_only = random_.Chance(0.2),
                            .with_old = random_.Chance(0.5)};
    const bool keeps_cursor = random_.Chance(0.5);
    if (const Operation* listing = keeps_cursor ? co_await client_.Ask(CursorsCall{}) : nullptr) {
      const std::vector<FeedCursor>& cursors = listing->As<CursorsCall>()->answer;
      const auto own = std::ranges::find(cursors, name_, &FeedCursor::name);
      if (own != cursors.end() && random_.Chance(0.7)) since = own->ts;
    }
    co_await Follow(since, query, keeps_cursor);
    if (keeps_cursor && random_.Chance(0.3)) co_await client_.Ask(AdminCall{MoveCursor{name_}});
  }
}

Task<> Consumer::Follow(Timestamp since, ChangeQuery query, bool keeps_cursor) {
  for (size_t pages = random_.Spread(1, 20);
       pages > 0 && stage_.world().now() < stage_.plan.duration; --pages) {
    if (keeps_cursor && random_.Chance(0.3))
      co_await client_.Ask(AdminCall{MoveCursor{name_, since}});
    if (random_.Chance(0.3)) co_await Think();
    const Duration block = random_.Chance(0.3) ? random_.Spread(1ms, 3s) : 0s;
    const Operation* read = co_await client_.Ask(ChangesCall{since, query, block});
    if (read == nullptr) continue;
    if (read->Is(ErrorCode::kTooOld)) break;
    since = read->ts().value_or(since);
  }
}

Task<> Consumer::Think() { co_await Sleep(random_.Between(0s, 2 * stage_.plan.think)); }

}  // namespace varve::sim
