#include "sequencer/batch_builder.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace varve {
namespace {

bool ChangesRows(const Batch& batch) {
  return std::ranges::any_of(batch.verdicts,
                             [](const Verdict& verdict) { return !verdict.mutations.empty(); });
}

}  // namespace

void BatchBuilder::Add(Verdict verdict) {
  open_bytes_ += sizeof(Verdict) + (verdict.refusal ? verdict.refusal->message.size() : 0);
  for (const Mutation& mutation : verdict.mutations) {
    open_bytes_ += sizeof(Mutation) + mutation.key.size() + mutation.payload.size();
  }
  open_.verdicts.push_back(std::move(verdict));
}

bool BatchBuilder::OpenChangesRows() const { return ChangesRows(open_); }

bool BatchBuilder::UnconfirmedChangesRows() const {
  return ChangesRows(open_) || std::ranges::any_of(in_flight_, ChangesRows, &Sent::batch);
}

Duration BatchBuilder::CreateSpacing() const {
  return std::max(create_time_ / tuning_.sequencer.overlapping_creates,
                  std::min(create_time_, tuning_.sequencer.overlap_from));
}

Instant BatchBuilder::SealTime(const Pace& pace) const {
  if (open_bytes_ >= window_.batch_bytes()) return kLongAgo;
  const bool idle = pace.held ? in_flight_.empty() : pace.records_in_flight == 0;
  // Spread the creates in flight evenly, so that a write never waits long for the next one.
  const Duration share = pace.held ? 0s : CreateSpacing();
  if ((!open_.verdicts.empty() && !pace.sparing) || open_.checkpoint || wanted_ || pace.has_news) {
    const int64_t few = tuning_.sequencer.nodes_per_spacing;
    const int64_t nodes = std::clamp(pace.nodes, few, few * tuning_.sequencer.most_spacings);
    const Duration spacing = std::min(pace.heartbeat, tuning_.record_spacing * nodes / few);
    return sealed_at_ + (idle ? spacing / 2 : std::max(spacing, share));
  }
  const Duration pause = idle ? pace.heartbeat : std::max(pace.heartbeat, share);
  return std::min(sealed_at_ + pause, pace.wanted_by);
}

Bytes BatchBuilder::Seal(Instant began, Instant closed_at) {
  sealed_at_ = began;
  wanted_ = false;
  Bytes encoded = Encode(open_);
  in_flight_.push_back({std::exchange(open_, {}), closed_at,
                        window_.OnSent(std::exchange(open_bytes_, 0)), encoded.size()});
  in_flight_bytes_ += encoded.size();
  return encoded;
}

void BatchBuilder::OnDurable(Timestamp closed, Instant now) {
  for (; stored_ < in_flight_.size() && in_flight_[stored_].batch.closed.ts <= closed; ++stored_) {
    window_.OnStored(in_flight_[stored_].flight, Elapsed(in_flight_[stored_].closed_at, now));
  }
}

void BatchBuilder::OnConfirmed() {
  in_flight_bytes_ -= in_flight_.front().encoded_bytes;
  --stored_;
  in_flight_.pop_front();
}

}  // namespace varve
