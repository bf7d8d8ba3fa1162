#pragma once

#include <memory>
#include <string>

#include "base/task.h"
#include "flow/store_tuning.h"
#include "store/store.h"

namespace varve {

inline bool NamesS3(std::string_view url) { return url.starts_with("s3://"); }

struct StoreOptions {
  // A directory path, file:///path or s3://bucket/prefix.
  std::string url;
  bool create_directory = false;
  // A directory that cannot be opened is then kUnavailable, and not a wrong setting.
  bool may_be_unmounted = false;
  // A directory may then be on a kind of file system that is not fit to write to.
  bool only_reads = false;
  // Added to every request, to try a distant store on one machine.
  Duration delay{};
  // Unless zero, delays are log-normal, with `delay` as their median and this as their p99.
  Duration tail{};
  StoreTuning tuning;  // For an S3 store.
};

// Fails with kInvalid unless the two can be StoreOptions' `delay` and `tail`.
Status CheckDelays(Duration delay, Duration tail);

// The store counts its requests and bytes. Destroying it waits for its threads, and leaves
// unfinished requests unanswered.
Result<std::unique_ptr<Store>> OpenStore(const StoreOptions& options);

// What a trial writes, which does not make a store any less empty.
inline constexpr std::string_view kProbePrefix = "probes/";

struct TrialOptions {
  // Of eight races each.
  int heats = 4;
  Lane lane = Lane::kLog;
  // Whether to check that listings show its objects, and lose them once they are deleted.
  bool lists = true;
  // The store passed when its cluster was made, so a miss that is only reported is an outage (O6).
  bool passed_before = false;
};

// Fails, saying why, unless the store can be written, listed and deleted from, and honours
// create-if-absent even when creates race. kInvalid means that it is unsafe, and kFull that it had
// no room for the test.
Task<Status> TryOutStore(Store& store, TrialOptions trial = {});

}  // namespace varve
