// The encoding of stored and exchanged structs: their fields in order, with no tags. So such a
// struct may change only after its OptionalFields. docs/formats.md describes the bytes.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <boost/mp11/algorithm.hpp>
#include <boost/mp11/bind.hpp>
#include <boost/pfr/core.hpp>

#include "base/added.h"
#include "base/bytes.h"
#include "base/optional_fields.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

namespace internal {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsA = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool kIsA<Template<Args...>, Template> = true;

template <typename T>
inline constexpr bool kIsList = kIsA<T, std::vector>;
template <typename T, size_t kInlined>
inline constexpr bool kIsList<absl::InlinedVector<T, kInlined>> = true;

// A list that cannot be filled in place names the kind that it can be made from.
template <typename T>
concept MadeFromList = kIsList<typename T::EncodedAs>;

template <typename T>
inline constexpr bool kIsText = std::is_same_v<T, std::string> ||
                                std::is_same_v<T, std::string_view> || std::is_same_v<T, Bytes>;

// A value is emitted twice: first to learn its size, and then into memory of just that size.
struct Measurer {
  void Number(uint64_t number) { size += (std::bit_width(number | 1) + 6) / 7; }
  void Raw(std::string_view bytes) { size += bytes.size(); }

  size_t size = 0;
};

struct Filler {
  void Number(uint64_t number) {
    char* out = next;
    for (; number >= 0x80; number >>= 7) *out++ = static_cast<char>(number | 0x80);
    *out = static_cast<char>(number);
    next = out + 1;
  }
  void Raw(std::string_view bytes) { next += bytes.copy(next, bytes.size()); }

  char* next = nullptr;
};

// How many fields there are up to the last that differs from its default.
template <typename Fields>
size_t FieldsInUse(const Fields& fields) {
  const Fields defaults{};
  size_t count = 0;
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<Fields>>>([&](auto i) {
    if (boost::pfr::get<i>(fields) != boost::pfr::get<i>(defaults)) count = i + 1;
  });
  return count;
}

template <typename Struct>
inline constexpr size_t kFieldCount = boost::pfr::tuple_size_v<Struct>;

template <typename Struct, typename Index>
using FieldType = boost::pfr::tuple_element_t<Index::value, Struct>;

// How many of a struct's fields come before its OptionalFields: all, if it has none.
template <typename Struct>
inline constexpr size_t kRequiredCount =
    boost::mp11::mp_find<boost::mp11::mp_transform_q<boost::mp11::mp_bind_front<FieldType, Struct>,
                                                     boost::mp11::mp_iota_c<kFieldCount<Struct>>>,
                         OptionalFields>::value;

// Visits the fields from `kFirst` up to, but not including, `kEnd`.
template <size_t kFirst, size_t kEnd, typename Struct, typename Visitor>
void VisitFields(Struct& value, const Visitor& visit) {
  [&]<size_t... kOffsets>(std::index_sequence<kOffsets...>) {
    (visit(boost::pfr::get<kFirst + kOffsets>(value)), ...);
  }(std::make_index_sequence<kEnd - kFirst>());
}

template <typename Sink, typename T>
void Emit(Sink& sink, const T& value);

template <typename T>
bool IsUnset(const T& field) {
  if constexpr (kIsA<T, std::optional>) return !field;
  if constexpr (kIsA<T, std::vector>) return field.empty();
  return false;
}

template <typename Sink, typename Struct>
void EmitStruct(Sink& sink, const Struct& value) {
  constexpr size_t kRequired = kRequiredCount<Struct>;
  constexpr size_t kAll = kFieldCount<Struct>;
  const auto emit = [&sink](const auto& field) { Emit(sink, field); };
  VisitFields<0, kRequired>(value, emit);
  if constexpr (kRequired < kAll) {
    // A struct that makes no use of its newer fields keeps the bytes that it had without them.
    bool unused = true;
    VisitFields<kRequired + 1, kAll>(value, [&](const auto& field) { unused &= IsUnset(field); });
    if (unused) return sink.Number(0);
    Measurer optional;
    VisitFields<kRequired + 1, kAll>(value, [&](const auto& field) { Emit(optional, field); });
    sink.Number(optional.size);
    VisitFields<kRequired + 1, kAll>(value, emit);
  }
}

template <typename Sink, typename T>
void Emit(Sink& sink, const T& value) {
  if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    sink.Number(static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    Emit(sink, value.count());
  } else if constexpr (kIsText<T>) {
    sink.Number(value.size());
    sink.Raw({value.data(), value.size()});
  } else if constexpr (kIsA<T, std::optional>) {
    sink.Number(value.has_value());
    if (value) Emit(sink, *value);
  } else if constexpr (kIsList<T> || MadeFromList<T>) {
    sink.Number(value.size());
    for (const auto& element : value) Emit(sink, element);
  } else if constexpr (kIsA<T, std::variant>) {
    sink.Number(value.index());
    std::visit([&sink](const auto& held) { Emit(sink, held); }, value);
  } else if constexpr (kIsA<T, Added>) {
    const size_t count = FieldsInUse(value.fields);
    if (count == 0) return;
    sink.Number(0);
    sink.Number(count);
    boost::pfr::for_each_field(value.fields, [&](const auto& field, size_t index) {
      if (index < count) Emit(sink, field);
    });
  } else if constexpr (!std::is_empty_v<T>) {
    EmitStruct(sink, value);
  }
}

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
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      value = Text();
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = source_.Share(Text());
    } else if constexpr (kIsA<T, std::optional>) {
      if (Number(1) == 1) Read(value.emplace());
    } else if constexpr (kIsList<T>) {
      // Every element takes at least a byte, so a false count cannot allocate much.
      uint64_t left = Number(rest_.size());
      value.clear();
      value.reserve(std::min(left, kMostReserved));
      for (; left > 0 && ok_; --left) Read(value.emplace_back());
    } else if constexpr (MadeFromList<T>) {
      typename T::EncodedAs list;
      Read(list);
      value = T(list);
    } else if constexpr (kIsA<T, std::variant>) {
      constexpr size_t kKinds = std::variant_size_v<T>;
      boost::mp11::mp_with_index<kKinds>(Number(kKinds - 1),
                                         [&](auto kind) { Read(value.template emplace<kind>()); });
    } else if constexpr (kIsA<T, Added>) {
      if (!rest_.starts_with('\0')) return;
      rest_.remove_prefix(1);
      const uint64_t count = Number(boost::pfr::tuple_size_v<decltype(value.fields)>);
      boost::pfr::for_each_field(value.fields, [&](auto& field, size_t index) {
        if (index < count) this->Read(field);
      });
    } else if constexpr (!std::is_empty_v<T>) {
      ReadStruct(value);
    }
  }

 private:
  static constexpr uint64_t kMostReserved = 4096;
  static constexpr size_t kLongestNumber = 10;

  template <typename Struct>
  void ReadStruct(Struct& value) {
    constexpr size_t kRequired = kRequiredCount<Struct>;
    constexpr size_t kAll = kFieldCount<Struct>;
    VisitFields<0, kRequired>(value, [this](auto& field) { this->Read(field); });
    if constexpr (kRequired < kAll) {
      const std::string_view optional = Text();
      const std::string_view after = std::exchange(rest_, optional);
      VisitFields<kRequired + 1, kAll>(value, [this](auto& field) {
        if (!rest_.empty()) this->Read(field);
      });
      if (ok_) rest_ = after;
    }
  }

  // After a failure there is nothing left to read.
  uint64_t Number(uint64_t limit) {
    uint64_t number = 0;
    const size_t longest = std::min(rest_.size(), kLongestNumber);
    for (size_t i = 0; i < longest; ++i) {
      const auto byte = static_cast<uint8_t>(rest_[i]);
      number |= static_cast<uint64_t>(byte & 0x7f) << (7 * i);
      if (byte >= 0x80) continue;
      if (number > limit) break;
      rest_.remove_prefix(i + 1);
      return number;
    }
    Fail();
    return 0;
  }

  void Fail() {
    ok_ = false;
    rest_ = {};
  }

  std::string_view Text() {
    const uint64_t size = Number(UINT64_MAX);
    if (size > rest_.size()) Fail();
    const std::string_view text = rest_.substr(0, size);
    rest_.remove_prefix(text.size());
    return text;
  }

  const Bytes& source_;
  std::string_view rest_;
  bool ok_ = true;
};

}  // namespace internal

// The size of the encoding of `value`: an integer, enum (with a kLast), Duration, string,
// string_view, Bytes, or an optional, vector, variant, Added or aggregate of those.
template <typename T>
size_t EncodedSize(const T& value) {
  internal::Measurer measurer;
  internal::Emit(measurer, value);
  return measurer.size;
}

// Writes EncodedSize(value) bytes.
template <typename T>
void EncodeAt(char* out, const T& value) {
  internal::Filler filler{out};
  internal::Emit(filler, value);
}

template <typename T>
void EncodeTo(std::string& out, const T& value) {
  const size_t start = out.size();
  out.resize(start + EncodedSize(value));
  EncodeAt(out.data() + start, value);
}

template <typename T>
Bytes Encode(const T& value) {
  return Bytes::Fill(EncodedSize(value), [&value](char* out) { EncodeAt(out, value); });
}

// Safe on any input: fails with kCorrupt unless `bytes` is exactly one T. Fields of type Bytes
// share the input's memory, and those of type string_view only point into it.
template <typename T>
Result<T> Decode(const Bytes& bytes) {
  T value{};
  internal::Decoder decoder(bytes);
  decoder.Read(value);
  if (!decoder.finished()) return Error{ErrorCode::kCorrupt, "malformed encoding"};
  return value;
}

}  // namespace varve
