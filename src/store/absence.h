// What a store's "not found" is worth (O6).
#pragma once

#include <string>

#include "store/store.h"

namespace varve {

enum class Absence : uint8_t {
  // A request said so. MinIO says it of objects that it has kept, to gets, looks and listings
  // alike, for as long as some of its drives are away.
  kReported,
  // The object is not there. A file system and Amazon's S3 fail a request that they cannot answer.
  kProved,
};

// What a miss amounts to in this store. Ask after the miss, since an answer shows its kind.
inline Absence AbsenceIn(const Store& store) {
  return store.may_misplace() ? Absence::kReported : Absence::kProved;
}

// The error for a miss of something that must be there: kCorrupt if its absence is proved, and
// otherwise kUnavailable, so that the caller waits.
inline Error MissingFrom(const Store& store, std::string message) {
  if (AbsenceIn(store) == Absence::kProved) return {ErrorCode::kCorrupt, std::move(message)};
  return MakeError(ErrorCode::kUnavailable,
                   "{}. This kind of store also says so while some of its drives are away",
                   message);
}

}  // namespace varve
