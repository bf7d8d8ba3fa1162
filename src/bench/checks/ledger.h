#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <vector>

#include "bench/checks/key_history.h"
#include "bench/checks/observations.h"
#include "bench/workload/dataset.h"

namespace varve::bench {

// One driver's part of some numbered things, which are dealt out in blocks of consecutive ones.
struct Share {
  uint64_t index = 0;
  uint64_t count = 1;
  uint64_t block = 1;

  bool Has(uint64_t key) const { return key / block % count == index; }
  // Its keys are numbered from 0 by position.
  uint64_t Key(uint64_t position) const {
    return (((position / block * count) + index) * block) + (position % block);
  }
  uint64_t Position(uint64_t key) const { return (key / block / count * block) + (key % block); }
  // The keys from `position` up to this position are consecutive.
  uint64_t RunEnd(uint64_t position) const {
    return count == 1 ? UINT64_MAX : ((position / block) + 1) * block;
  }
  // How many of the first `total` things are in it.
  uint64_t Of(uint64_t total) const {
    const uint64_t rest = total % (block * count);
    return (total / (block * count) * block) +
           std::min(block, rest - std::min(rest, index * block));
  }
};

// The history of every key of a dataset that this driver writes. A key that was only loaded costs
// one null pointer. Any thread may use it.
class Ledger {
 public:
  // Deals the keys out in blocks of a batch, so that a driver can scan its own.
  Ledger(Dataset dataset, Share share, Observations& observations);

  const Dataset& dataset() const { return dataset_; }
  const Share& share() const { return share_; }
  Observations& observations() const { return observations_; }
  uint64_t own_keys() const { return histories_.size(); }

  // Keys are loaded in batches of consecutive positions, or else adopted, before any other use.
  uint64_t batch_keys() const { return dataset_.batch_keys(); }
  void NoteLoaded(uint64_t batch, Timestamp ts);
  // Starts a key's history from what a read found. One thread adopts all the keys of a batch.
  void Adopt(uint64_t key, const ReadClaim& read);

  // As in KeyHistory, for a key in the share. Objections go to the observations.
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
  Observations& observations_;
  std::vector<std::unique_ptr<KeyHistory>> histories_;
  std::vector<Timestamp> loaded_;
  std::vector<Stripe> stripes_;
};

}  // namespace varve::bench
