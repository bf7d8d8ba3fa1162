// A session's calls for the change feed and its cursors.
#include <algorithm>
#include <iterator>

#include "base/hooks.h"
#include "cluster/context/context.h"
#include "layers/check_format.h"
#include "session/session.h"

namespace varve {
namespace {

using End = ChangePage::End;

// A request that waits for a change makes sure this often that its node has not been cut off.
constexpr Duration kProofInterval = 1s;

}  // namespace

Task<Result<ChangePage>> Session::ReadChanges(When since, ChangeQuery query) {
  Read read;
  read.when = since;
  read.query = std::move(query);
  CO_RETURN_IF_ERROR(co_await reads_.RunAlone(read, arrival()));
  co_return std::get<ChangePage>(std::move(read.other));
}

// Each read takes a fresh View, and goes on from nothing but a timestamp (V4).
Task<Status> Session::AddChanges(When since, const ChangeQuery& query, ChangePage& page) {
  const uint64_t most_bytes = gateway_.shared().environment.storage.tuning.page_bytes;
  const Instant began = Now();
  for (Backoff backoff(1ms, 50ms);; since = When::At(page.ts)) {
    ChangeQuery rest = query;
    rest.limit -= page.changes.size();
    rest.most_bytes = most_bytes - page.bytes;
    const auto read = [&] { return ReadChanges(since, rest); };
    // Only a read that holds nothing may wait for memory.
    Result<ChangePage> more = co_await (page.changes.empty() ? reservation_.Run(read) : read());
    if (!more.ok()) {
      page.end = End::kEarly;
      co_return page.changes.empty() ? Status(more.error()) : kOk;
    }
    std::ranges::move(more->changes, std::back_inserter(page.changes));
    page.ts = more->ts;
    page.bytes += more->bytes;
    const bool full = page.changes.size() >= query.limit || page.bytes >= most_bytes;
    page.end = full ? End::kEarly : more->end;
    if (full || page.end == End::kPresent) co_return kOk;
    const bool slow = Elapsed(began, Now()) > kLongestPage;
    if (slow && !page.changes.empty()) co_return kOk;
    // It has no time limit, so a client that may have timed out is taken to have.
    if (slow && may_be_abandoned()) Abandon();
    if (slow && abandoned()) co_return GivenUp();
    co_await (page.end == End::kAwaited ? backoff.Wait() : Yield());
  }
}

Task<Result<ChangePage>> Session::Changes(When since, ChangeQuery query, Duration block,
                                          std::function<bool()> must_answer) {
  const Instant end = Now() + block;
  ChangePage page;
  CO_RETURN_IF_ERROR(co_await AddChanges(since, query, page));
  const auto waits = [&] {
    return page.changes.empty() && Now() < end && !(must_answer && must_answer());
  };
  for (Instant proof_due = Now() + kProofInterval; waits();) {
    reservation_.Release();
    const auto has_news = [&](const View& view, Instant /*now*/) {
      return view.applied_ts() > page.ts || !waits();
    };
    co_await WaitForView(has_news, std::min(end, proof_due));
    if (Now() >= proof_due) {
      CO_RETURN_IF_ERROR(co_await LatestView(Now()));
      proof_due = Now() + kProofInterval;
    }
    CO_RETURN_IF_ERROR(co_await AddChanges(When::At(page.ts), query, page));
  }
  if (page.end != End::kPresent || (block > 0s && !page.changes.empty())) co_return page;

  // The caller may conclude that there is no more, so this node must not be behind.
  if (const Result<Timestamp> latest = co_await Resolve(When::Latest()); !latest.ok()) {
    if (page.changes.empty()) co_return latest.error();
  } else if (*latest > page.ts && !PLANTED_BUG("empty_page_needs_no_proof")) {
    CO_RETURN_IF_ERROR(co_await AddChanges(When::At(page.ts), query, page));
  }
  co_return page;
}

Task<Result<std::vector<FeedCursor>>> Session::Cursors() {
  CO_ASSIGN_OR_RETURN(const ViewPtr view, co_await LatestView(arrival()));
  co_return view->state->cursors;
}

Task<Status> Session::RequireFormat4(std::string_view feature) {
  if (varve::RequireFormat4(gateway_.TakeView()->state->format, feature).ok()) co_return kOk;
  CO_ASSIGN_OR_RETURN(const ViewPtr view, co_await LatestView(arrival()));
  co_return varve::RequireFormat4(view->state->format, feature);
}

}  // namespace varve
