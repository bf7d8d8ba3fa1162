#include "cluster/following/ballot.h"

#include <algorithm>

namespace varve {
namespace {

// The holder has this long to answer, and twice as long as most others took.
constexpr Duration kLeastTimeToAnswer = 50ms;
// A later answer is out of date, or is only a dial that has timed out.
constexpr Duration kMostTimeToAnswer = 1s;

}  // namespace

Instant Ballot::answers_due() const { return began_ + kLeastTimeToAnswer; }

bool Ballot::is_open(Instant now) const { return now < began_ + kMostTimeToAnswer; }

void Ballot::OnAnswer(const std::string& name, const std::optional<Stance>& stance, Instant now) {
  if (!is_open(now)) return;
  ++answers_;
  const bool from_holder = name == question_.holder;
  if (stance && (stance->holds >= question_.number || (from_holder && question_.named))) {
    vetoed_ = true;
    return;
  }
  holder_gone_ |= from_holder;
  if (stance) {
    holder_resigned_ |= from_holder;
    agreed_ += stance->hears < question_.number ? 1 : 0;
  } else if (question_.left.contains(name)) {
    --voters_;
  } else {
    ++refused_;
  }
  const auto note = [&](std::optional<Instant>& at, size_t votes) {
    if (!at && 2 * votes > voters_) at = now;
  };
  note(most_agreed_at_, agreed_);
  note(most_gone_or_agreed_at_, agreed_ + refused_);
}

Instant Ballot::CarriedAt(bool with_refusals) const {
  const std::optional<Instant> most_at = with_refusals ? most_gone_or_agreed_at_ : most_agreed_at_;
  if (vetoed_ || !most_at) return Instant::max();
  if (holder_gone_ || answers_ == question_.asked) return *most_at;
  return began_ + std::max(kLeastTimeToAnswer, 2 * Elapsed(began_, *most_at));
}

}  // namespace varve
