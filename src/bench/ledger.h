#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "bench/dataset.h"
#include "bench/evidence.h"
#include "bench/key_history.h"

namespace varve::bench {

// One driver's part of the keys: those whose number is `index` modulo `count`.
struct Share {
  uint64_t index = 0;
  uint64_t count = 1;

  bool Has(uint64_t key) const { return key % count == index; }
  // Its keys are numbered from 0 by position.
  uint64_t Key(uint64_t position) const { return (position * count) + index; }
  uint64_t Position(uint64_t key) const { return key / count; }
  // How many of the first `total` things are in it.
  uint64_t Of(uint64_t total) const { return (total + count - 1 - index) / count; }
};

// The history of every key of a dataset that this driver writes. A key that was only loaded costs
// one null pointer. Any thread may use it.
class Ledger {
 public:
  Ledger(Dataset dataset, Share share, Evidence& evidence);

  const Dataset& dataset() const { return dataset_; }
  const Share& share() const { return share_; }
  Evidence& evidence() const { return evidence_; }
  uint64_t own_keys() const { return histories_.size(); }

  // Keys are loaded in batches of consecutive positions, all before any call below.
  uint64_t batch_keys() const { return dataset_.documents() ? 16 : 1000; }
  void NoteLoaded(uint64_t batch, Timestamp ts);

  // As in KeyHistory, for a key in the share. Objections go to the evidence.
  KeyState Newest(uint64_t key);
  WriteId Begin(uint64_t key, bool deletes);
  void Settle(uint64_t key, WriteId write, const Result<Timestamp>& outcome);
  // Ignores another driver's key.
  void Judge(uint64_t key, const Claim& claim);

  void NoteWrong(uint64_t key, std::string_view how);
  uint64_t claims_judged();

 private:
  struct alignas(64) Stripe {
    std::mutex mutex;
    uint64_t claims = 0;
  };

  Stripe& StripeOf(uint64_t key) { return stripes_[share_.Position(key) % stripes_.size()]; }
  std::unique_ptr<KeyHistory>& HistoryOf(uint64_t key) { return histories_[share_.Position(key)]; }
  Timestamp LoadedAt(uint64_t key) const { return loaded_[share_.Position(key) / batch_keys()]; }

  const Dataset dataset_;
  const Share share_;
  Evidence& evidence_;
  std::vector<std::unique_ptr<KeyHistory>> histories_;
  std::vector<Timestamp> loaded_;
  std::vector<Stripe> stripes_;
};

}  // namespace varve::bench
