#pragma once

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace varve {

// Owns a file descriptor, and closes it.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (valid()) close(number_);
  }

  bool valid() const { return number_ >= 0; }
  int number() const { return number_; }
  // Whether a read or an accept would not have to wait.
  bool Readable() const {
    pollfd query{.fd = number_, .events = POLLIN};
    return poll(&query, 1, 0) > 0;
  }

 private:
  int number_ = -1;
};

// What the system says about an errno value.
inline std::string SystemMessage(int error = errno) {
  return std::generic_category().message(error);
}

}  // namespace varve
