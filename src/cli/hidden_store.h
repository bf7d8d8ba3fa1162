#pragma once

#include <optional>

#include "base/async.h"
#include "store/absence.h"
#include "store/drives.h"

namespace varve {

// Keeps a node that has never served from taking a store that is hidden for one that is not there.
class HiddenStoreGuard {
 public:
  explicit HiddenStoreGuard(Store& store) : store_(store), drives_(store) {}

  // `verdict` rests on a miss. It becomes kNotFound, so that the node asks again, for `patience`
  // after the first miss, and for as long as MinIO's drives could explain it.
  Task<Error> Judge(Error verdict, Duration patience = {}) {
    // A server of a pool can take 15 s to use a drive that another already reports as back.
    constexpr Duration kReturnLag = 20s;
    if (AbsenceIn(store_) == Absence::kProved) co_return verdict;
    if (!doubted_until_) doubted_until_ = Now() + patience;
    const bool in_doubt = Now() < *doubted_until_;
    Task<Status> check = in_doubt ? drives_.Check() : drives_.AwaitFreshReport();
    const Status whole = co_await check;
    if (whole.ok()) co_return in_doubt ? Error{ErrorCode::kNotFound, verdict.message} : verdict;
    doubted_until_ = Now() + kReturnLag;
    co_return MakeError(ErrorCode::kNotFound, "{}. Or else {}", whole.error().message,
                        verdict.message);
  }

 private:
  Store& store_;
  DriveWatch drives_;
  std::optional<Instant> doubted_until_;
};

}  // namespace varve
