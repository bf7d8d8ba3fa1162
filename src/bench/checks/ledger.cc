#include "bench/checks/ledger.h"

namespace varve::bench {
namespace {

constexpr size_t kStripes = 1024;
// For each driver, so that their shares of a small dataset are about equal.
constexpr uint64_t kLeastBlocks = 16;

}  // namespace

Ledger::Ledger(Dataset dataset, Share share, Observations& observations)
    : dataset_(dataset),
      share_{share.index, share.count,
             std::clamp<uint64_t>(dataset.size() / share.count / kLeastBlocks, 1, batch_keys())},
      observations_(observations),
      histories_(share_.Of(dataset.size())),
      loaded_((own_keys() / batch_keys()) + 1),
      stripes_(kStripes) {}

void Ledger::NoteLoaded(uint64_t batch, Timestamp ts) {
  loaded_[batch] = ts;
  observations_.NoteCommit(ts);
}

void Ledger::Adopt(uint64_t key, const ReadClaim& read) {
  const bool present = read.version != Timestamp{};
  Timestamp& loaded = loaded_[share_.Position(key) / batch_keys()];
  if (present && read.write == 0) {
    if (loaded == Timestamp{}) loaded = read.version;
    if (loaded == read.version) return;
  }
  // When it was deleted is unknown, and no condition reaches back that far.
  HistoryOf(key) = std::make_unique<KeyHistory>(KeyState{read.version, read.write, present});
}

KeyState Ledger::Newest(uint64_t key) {
  const std::scoped_lock lock(StripeOf(key).mutex);
  const auto& history = HistoryOf(key);
  return history ? history->newest() : KeyState{.ts = LoadedAt(key)};
}

WriteId Ledger::Begin(uint64_t key, bool deletes) {
  const std::scoped_lock lock(StripeOf(key).mutex);
  auto& history = HistoryOf(key);
  if (!history) history = std::make_unique<KeyHistory>(LoadedAt(key));
  return history->Begin(deletes, observations_.closed());
}

void Ledger::Settle(uint64_t key, WriteId write, const Result<Timestamp>& outcome) {
  if (outcome.Is(ErrorCode::kUnknown)) observations_.NoteDoubt();
  Objections objections;
  const std::scoped_lock lock(StripeOf(key).mutex);
  HistoryOf(key)->Settle(write, outcome, objections);
  for (const std::string& objection : objections) NoteWrong(key, objection);
}

void Ledger::Judge(uint64_t key, const Claim& claim) {
  if (!share_.Has(key)) return;
  Objections objections;
  Stripe& stripe = StripeOf(key);
  const std::scoped_lock lock(stripe.mutex);
  ++stripe.claims;
  if (const auto& history = HistoryOf(key)) {
    history->Judge(claim, objections);
  } else {
    KeyHistory(LoadedAt(key)).Judge(claim, objections);
  }
  for (const std::string& objection : objections) NoteWrong(key, objection);
}

void Ledger::NoteWrong(uint64_t key, std::string_view how) {
  observations_.NoteWrong(fmt::format("{}: {}", dataset_.Key(key), how));
}

uint64_t Ledger::claims_judged() {
  uint64_t claims = 0;
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock(stripe.mutex);
    claims += stripe.claims;
  }
  return claims;
}

}  // namespace varve::bench
