// Finds named fields in values that are JSON objects.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace varve {

inline constexpr size_t kMaxFieldBytes = 512;
inline constexpr size_t kMaxFieldNames = 16;
inline constexpr size_t kMaxJsonDepth = 1'000;

// The names that lead from an object to one of its fields, through objects only.
using FieldPath = std::vector<std::string>;

// Dots part the names. Within one, `\.` stands for a dot and `\\` for a backslash.
Result<FieldPath> ParseFieldPath(std::string_view text);

struct Field {
  enum class Type : uint8_t { kMissing, kNull, kBoolean, kNumber, kString, kObjectOrArray };

  // Its JSON, with no white space.
  void AppendTo(std::string& json) const;

  Type type = Type::kMissing;
  // A string's bytes with no escapes, and otherwise JSON. A number is spelled as it was stored.
  std::string_view text;
};

// A JSON number, string, `true`, `false` or `null`. Any other text is taken as the string itself.
struct Scalar {
  static Scalar Parse(std::string_view text);

  Field::Type type = Field::Type::kString;
  std::string text;  // As Field's.
};

// Reads one value after another, whole or in slices, and keeps only the fields that are wanted.
class FieldReader {
 public:
  struct Wanted {
    FieldPath path;
    bool even_if_nested = false;  // Without this, an object or array comes with no text.
  };

  explicit FieldReader(std::span<const Wanted> wanted);
  ~FieldReader();

  // Takes a value's next bytes, which may end anywhere. False if the value is not one object in
  // strict JSON, with sound UTF-8 and surrogates, at most kMaxJsonDepth deep. After false, or the
  // last slice, the next call begins another value.
  bool Read(std::string_view slice, bool is_last = true);

  // By its place in `wanted`, once a value has been read, and until the next call of Read. Where an
  // object repeats a name, the last one counts.
  Field field(size_t index) const;

 private:
  friend struct Scalar;
  class Parser;

  std::unique_ptr<Parser> parser_;
  bool within_value_ = false;
};

}  // namespace varve
