#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/future.h"
#include "store/s3/keys/source.h"

namespace varve {

// The one key of all a store's channels. From the first call of Replace on, a thread of its own
// renews the key well before it expires. If that fails the old key stays, since only the store can
// tell that it is no longer good. Any thread may call, and no call blocks.
class KeyKeeper {
 public:
  using KeyPtr = std::shared_ptr<const S3Key>;

  KeyKeeper(KeySource source, std::string ca_file);

  const KeySource& source() const { return source_; }
  // Null until the source has given one.
  KeyPtr key() const;

  // Succeeds once key() is no longer `refused`, which may be null. Fails as FetchKey does, or with
  // kInvalid if the source has no other key. However many call, it is asked once a second at most.
  Future<Status> Replace(const KeyPtr& refused);

  // How long to leave the source alone, when the key has `left` to live by this machine's clock.
  static Duration PauseAfterFetch(Duration left, bool fetched);

 private:
  void Run(const std::stop_token& stop);
  // Answers those who wait, and gives the time of the next fetch.
  Instant Adopt(const Result<S3Key>& fetched);

  const KeySource source_;
  const std::string ca_file_;
  Instant warned_at_ = kLongAgo;

  mutable std::mutex mutex_;
  std::condition_variable_any wanted_;
  KeyPtr key_;
  std::vector<Promise<Status>> waiting_;
  std::jthread thread_;
};

}  // namespace varve
