#pragma once

#include <memory>
#include <string>

#include "base/future.h"
#include "base/result.h"
#include "layers/panel.h"

namespace varve {

// Whether a process, or a panel, will never vouch again.
enum class Ended : uint8_t { kUnknown, kProbably, kCertainly };

// The processes that have served on panels from one cache directory. Each holds the ledger's lock
// from its entry until it ends. So whoever has the lock knows that the others are dead, if they ran
// on the same device and since the same boot. Otherwise the disk may be an image of theirs (D4).
// Any thread may call. A disk that hangs gives no answer.
class Ledger {
 public:
  virtual ~Ledger() = default;

  // Adds this process, durably, unless it is there.
  virtual Future<Status> Enter(ProcessId self) = 0;
  // Unknown unless this process has the lock, and finds that entry.
  virtual Future<Ended> HasEnded(ProcessId process) = 0;
};

// It touches the directory only once it is used, and must outlive all vouching by this process.
// An entry holds only in the very file that it was made in, so a copy of the directory has none.
std::unique_ptr<Ledger> LedgerIn(std::string directory);

}  // namespace varve
