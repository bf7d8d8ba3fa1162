#pragma once

#include <string>
#include <utility>
#include <vector>

namespace varve {

// Answers this program's lookups of one name, libcurl's too, while it lives.
class FakeResolver {
 public:
  static constexpr const char* kName = "store.test";

  explicit FakeResolver(std::vector<std::string> addresses) { Answer(std::move(addresses)); }
  FakeResolver(const FakeResolver&) = delete;
  FakeResolver& operator=(const FakeResolver&) = delete;
  ~FakeResolver() { Answer({}); }

  // Also ends the lookups that are hanging.
  static void Answer(std::vector<std::string> addresses);
  // Lookups from now on get no answer until the next is given.
  static void Hang();
};

}  // namespace varve
