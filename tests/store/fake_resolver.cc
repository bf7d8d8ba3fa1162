#include "tests/store/fake_resolver.h"

#include <dlfcn.h>
#include <netdb.h>

#include <condition_variable>
#include <mutex>

namespace varve {
namespace {

struct Zone {
  std::mutex mutex;
  std::condition_variable answered;
  std::vector<std::string> addresses;
  bool hang = false;
};

// Never destroyed, since a lookup may outlast the tests.
Zone& TheZone() {
  static Zone& zone = *new Zone;
  return zone;
}

std::vector<std::string> AwaitAddresses() {
  Zone& zone = TheZone();
  std::unique_lock lock(zone.mutex);
  zone.answered.wait(lock, [&zone] { return !zone.hang; });
  return zone.addresses;
}

}  // namespace

void FakeResolver::Answer(std::vector<std::string> addresses) {
  const std::lock_guard lock(TheZone().mutex);
  TheZone().addresses = std::move(addresses);
  TheZone().hang = false;
  TheZone().answered.notify_all();
}

void FakeResolver::Hang() {
  const std::lock_guard lock(TheZone().mutex);
  TheZone().hang = true;
}

}  // namespace varve

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's are reserved.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** list) {
  // NOLINTNEXTLINE(*-reinterpret-cast)
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || name != std::string_view(varve::FakeResolver::kName)) {
    return real(name, service, hints, list);
  }
  int outcome = EAI_NONAME;
  for (const std::string& address : varve::AwaitAddresses()) {
    outcome = real(address.c_str(), service, hints, list);
    while (*list != nullptr) list = &(*list)->ai_next;
  }
  return outcome;
}
