// A bucket's lifecycle rule deletes objects by their age, whether or not they are in use. Reading
// the rules takes a permission that a key may lack, but S3 also names such a rule in its answer
// to any create or read of an object that it covers.
#pragma once

#include <mutex>
#include <string>

#include "base/result.h"
#include "base/types.h"

namespace varve {

// Fails with kInvalid if a rule in this LifecycleConfiguration would delete objects of the store at
// `prefix`, or archive them where no get can reach them.
Status CheckLifecycle(std::string_view xml, const std::string& prefix);

// The latest answer that named an expiry rule. Any thread may call.
class ExpirySighting {
 public:
  // Takes the x-amz-expiration header of an answer about `key`, which is empty if it had none.
  void Note(std::string_view key, std::string_view header, Instant now);
  // Fails with kInvalid if a rule was named lately. One from long ago may have been removed since.
  Status Check(Instant now) const;

 private:
  mutable std::mutex mutex_;
  std::string key_;
  std::string header_;
  Instant seen_at_ = kLongAgo;
};

}  // namespace varve
