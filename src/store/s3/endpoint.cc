#include "store/s3/endpoint.h"

#include <curl/curl.h>
#include <netdb.h>

#include <algorithm>
#include <array>

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/threads.h"

namespace varve {
namespace {

// How long a lookup's answer serves before the next lookup starts.
constexpr Duration kLookupLife = 60s;
constexpr Duration kLookupLifeInSilence = 1s;

std::string PartOf(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> parsed(curl_url(), curl_url_cleanup);
  curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
  char* text = nullptr;
  if (curl_url_get(parsed.get(), part, &text, CURLU_DEFAULT_PORT) != CURLUE_OK) return "";
  return std::unique_ptr<char, void (*)(void*)>(text, curl_free).get();
}

// Blocks. Empty if the lookup fails.
std::vector<std::string> LookUp(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &list) != 0) return {};
  std::vector<std::string> found;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
    found.push_back(entry->ai_family == AF_INET6 ? fmt::format("[{}]", text.data()) : text.data());
  }
  freeaddrinfo(list);
  return found;
}

}  // namespace

Endpoint::Endpoint(const std::string& url)
    : host_(PartOf(url, CURLUPART_HOST)), port_(PartOf(url, CURLUPART_PORT)) {}

Endpoint::Route Endpoint::CurrentRoute(Instant now) {
  const std::lock_guard lock(mutex_);
  LookUpIfOlder(kLookupLife, now);
  if (addresses_.empty()) return {route_number_, ""};
  return {route_number_, fmt::format("{}:{}:{}", host_, port_, fmt::join(addresses_, ","))};
}

void Endpoint::LeaveIfSilent(Instant since, Instant now) {
  const std::lock_guard lock(mutex_);
  if (std::max(heard_at(), left_at_) > since) return;
  LookUpIfOlder(kLookupLifeInSilence, now);
  if (addresses_.size() < (has_strays_ ? 1 : 2)) return;
  has_strays_ = false;
  std::ranges::rotate(addresses_, addresses_.begin() + 1);
  ++route_number_;
  left_at_ = now;
}

void Endpoint::LookUpIfOlder(Duration age, Instant now) {
  if (looking_up_ || now < looked_up_at_ + age) return;
  looking_up_ = true;
  looked_up_at_ = now;
  // A lookup cannot be cancelled, so nothing ever waits for this thread.
  RunDetached([self = shared_from_this()] { self->Adopt(LookUp(self->host_)); });
}

void Endpoint::Adopt(const std::vector<std::string>& found) {
  const std::lock_guard lock(mutex_);
  looking_up_ = false;
  if (found.empty()) return;
  // Amazon lists a few of its many addresses each time, and the others still serve. Only a host
  // with one address is known to have moved.
  if (!addresses_.empty() && !absl::c_linear_search(found, addresses_.front())) {
    has_strays_ = found.size() > 1;
    if (!has_strays_) ++route_number_;
  }
  // Addresses that are still listed keep their order, so that each gets its turn.
  std::erase_if(addresses_,
                [&found](const auto& old) { return !absl::c_linear_search(found, old); });
  for (const std::string& address : found) {
    if (!absl::c_linear_search(addresses_, address)) addresses_.push_back(address);
  }
}

}  // namespace varve
