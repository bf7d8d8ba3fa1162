#include "net/resolver.h"

#include <system_error>

#include "base/async.h"
#include "base/threads.h"

namespace varve {
namespace {

constexpr Duration kSlowLookup = 20ms;

}  // namespace

Future<Result<Endpoint>> Resolver::Find(const Address& address) {
  std::unique_lock lock(mutex_);
  Name& name = names_[address.ToString()];
  const bool under_way = !name.waiting.empty();
  Future<Result<Endpoint>> answer = name.waiting.emplace_back().future();
  const std::optional<Endpoint> last = name.last;
  lock.unlock();

  if (!under_way) {
    try {
      // A lookup cannot be cancelled, so nothing ever waits for this thread.
      RunDetached(
          [self = shared_from_this(), address] { self->Answer(address, self->look_up_(address)); });
    } catch (const std::system_error& error) {
      Answer(address, MakeError(ErrorCode::kUnavailable, "cannot resolve {}: {}",
                                Quoted(address.host), error.what()));
    }
  }
  if (!last) return answer;
  return std::move(answer).OrAt(Now() + kSlowLookup, *last);
}

void Resolver::Answer(const Address& address, const Result<Endpoint>& answer) {
  std::unique_lock lock(mutex_);
  Name& name = names_[address.ToString()];
  if (answer.ok()) name.last = *answer;
  const auto waiting = std::exchange(name.waiting, {});
  lock.unlock();
  for (const auto& promise : waiting) promise.Set(answer);
}

}  // namespace varve
