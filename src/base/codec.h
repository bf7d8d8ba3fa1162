// The encoding of stored and exchanged structs: their fields in order, with no tags. So changing
// such a struct changes a format. docs/formats.md describes the bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>
#include <vector>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

inline void PutVarint(std::string& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

// Consumes a varint from the front of `in`. False if there is none.
inline bool GetVarint(std::string_view& in, uint64_t& value) {
  value = 0;
  for (int shift = 0; shift < 64 && !in.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(in.front());
    in.remove_prefix(1);
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

namespace internal {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsA = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool kIsA<Template<Args...>, Template> = true;

class Decoder {
 public:
  explicit Decoder(const Bytes& source) : source_(source), rest_(source.view()) {}

  bool finished() const { return ok_ && rest_.empty(); }

  template <typename T>
  void Read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(Number(static_cast<uint64_t>(T::kLast)));
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(Number(
          std::is_signed_v<T> ? UINT64_MAX : static_cast<uint64_t>(std::numeric_limits<T>::max())));
    } else if constexpr (std::is_same_v<T, Duration>) {
      value = Duration(Number(UINT64_MAX));
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = Text();
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = source_.Share(Text());
    } else if constexpr (kIsA<T, std::optional>) {
      if (Number(1) == 1) Read(value.emplace());
    } else if constexpr (kIsA<T, std::vector>) {
      // Every element takes at least a byte, so a false count cannot allocate much.
      for (uint64_t left = Number(rest_.size()); left > 0 && ok_; --left) {
        Read(value.emplace_back());
      }
    } else if constexpr (kIsA<T, std::variant>) {
      constexpr size_t kKinds = std::variant_size_v<T>;
      boost::mp11::mp_with_index<kKinds>(Number(kKinds - 1),
                                         [&](auto kind) { Read(value.template emplace<kind>()); });
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->Read(field); });
    }
  }

 private:
  uint64_t Number(uint64_t limit) {
    uint64_t number = 0;
    ok_ = ok_ && GetVarint(rest_, number) && number <= limit;
    return ok_ ? number : 0;
  }

  std::string_view Text() {
    const uint64_t size = Number(UINT64_MAX);
    ok_ = ok_ && size <= rest_.size();
    const std::string_view text = rest_.substr(0, ok_ ? size : 0);
    rest_.remove_prefix(text.size());
    return text;
  }

  const Bytes& source_;
  std::string_view rest_;
  bool ok_ = true;
};

}  // namespace internal

// Appends `value`: an integer, enum (with a kLast), Duration, string, Bytes, or an optional,
// vector, variant or aggregate of those.
template <typename T>
void EncodeTo(std::string& out, const T& value) {
  if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    PutVarint(out, static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    EncodeTo(out, value.count());
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>) {
    PutVarint(out, value.size());
    out.append(value.data(), value.size());
  } else if constexpr (internal::kIsA<T, std::optional>) {
    PutVarint(out, value.has_value());
    if (value) EncodeTo(out, *value);
  } else if constexpr (internal::kIsA<T, std::vector>) {
    PutVarint(out, value.size());
    for (const auto& element : value) EncodeTo(out, element);
  } else if constexpr (internal::kIsA<T, std::variant>) {
    PutVarint(out, value.index());
    std::visit([&out](const auto& held) { EncodeTo(out, held); }, value);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&out](const auto& field) { EncodeTo(out, field); });
  }
}

template <typename T>
Bytes Encode(const T& value) {
  std::string out;
  EncodeTo(out, value);
  return Bytes(std::move(out));
}

// Safe on any input: fails with kCorrupt unless `bytes` is exactly one T. Fields of type Bytes
// share the input's memory.
template <typename T>
Result<T> Decode(const Bytes& bytes) {
  T value{};
  internal::Decoder decoder(bytes);
  decoder.Read(value);
  if (!decoder.finished()) return Error{ErrorCode::kCorrupt, "malformed encoding"};
  return value;
}

}  // namespace varve
