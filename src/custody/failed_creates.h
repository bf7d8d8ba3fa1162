#pragma once

#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "base/task.h"
#include "store/store.h"

namespace varve {

// Finds the folders of blobs and checkpoints in which creates keep failing. The log cannot show
// that, since a store may refuse by name or by size. Any thread may call.
class FailedCreates {
 public:
  // Takes the store's answer to a create.
  void Note(std::string_view name, size_t size, Instant sent_at, Instant answered_at,
            const Status& created);
  // For when the whole store fails, which says nothing of one folder.
  void Forget();

  // Their names, with commas between them. One failure is not enough.
  std::string refused() const;

  // Repeats what has failed, with objects of its own, so that a repair is noticed even if nothing
  // more is written. `store` must Note its creates here. Runs until it is cancelled.
  Task<> KeepProbing(Store& store) const;

 private:
  struct Failing {
    Instant since;
    size_t size = 0;          // Of the largest that has failed. Only a success as large ends this.
    size_t passes_below = 0;  // Smaller ones have succeeded meanwhile.
    bool lasts = false;
  };
  using Folders = std::map<std::string_view, Failing>;

  Folders failing() const;

  mutable std::mutex mutex_;
  Folders failing_;
};

}  // namespace varve
