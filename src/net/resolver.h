#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/future.h"
#include "net/address.h"

namespace varve {

// Looks names up without blocking, for any executor. Callers share the one lookup of a name that is
// under way. If that is slow they get the name's last answer, since a dial may be given less time
// than a lookup takes.
class Resolver : public std::enable_shared_from_this<Resolver> {
 public:
  using LookUp = std::function<Result<Endpoint>(const Address&)>;

  // It must be held by a shared_ptr. `look_up` may block.
  explicit Resolver(LookUp look_up) : look_up_(std::move(look_up)) {}

  Future<Result<Endpoint>> Find(const Address& address);

 private:
  struct Name {
    std::vector<Promise<Result<Endpoint>>> waiting;  // Empty unless a lookup is under way.
    std::optional<Endpoint> last;
  };

  void Answer(const Address& address, const Result<Endpoint>& answer);

  const LookUp look_up_;
  std::mutex mutex_;
  std::map<std::string, Name> names_;
};

}  // namespace varve
