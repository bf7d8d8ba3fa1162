// RANGE's WHERE and FIELDS. docs/commands.md gives their meaning.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "layers/filter/field_reader.h"
#include "layers/filter/number.h"

namespace varve {

inline constexpr size_t kMaxConditions = 64;
inline constexpr size_t kMaxShownFields = 256;
inline constexpr size_t kMaxOperandBytes = 4096;

struct Condition {
  // Which orders of the field against the operand meet it.
  struct Orders {
    bool less = false;
    bool equal = false;
    bool greater = false;
  };

  bool IsMetBy(const Field& field) const;

  FieldPath path;
  Orders orders;
  Scalar operand;
  std::optional<Number> number;  // If the operand is one, or is a string that spells one.
};

// Which rows a scan keeps, and what it shows of them. Each failure is kInvalid.
class Filter {
 public:
  Status Where(std::string_view field, std::string_view op, std::string_view value);
  Status Show(std::string_view field);

  const std::vector<Condition>& conditions() const { return conditions_; }
  // Empty if rows are shown whole.
  const std::vector<FieldPath>& shown() const { return shown_; }

 private:
  std::vector<Condition> conditions_;
  std::vector<FieldPath> shown_;
};

// Applies a filter, which must outlive it, to one value after another.
class Matcher {
 public:
  explicit Matcher(const Filter& filter);

  // As FieldReader::Read, but with the last slice it is also false unless every condition is met.
  bool Read(std::string_view slice, bool is_last = true);

  // Sets `json` to an object of the shown fields of the value that has just matched.
  void Project(std::string& json) const;

 private:
  // A name in the projection: a field itself, or an object that has some of them.
  struct Member {
    std::string label;  // Its name as JSON, and a colon.
    std::optional<size_t> field;
    std::vector<Member> members;
  };

  // False if it has no field at all.
  bool AppendObject(const Member& object, std::string& json) const;

  const Filter& filter_;
  FieldReader reader_;  // Of the conditions' fields, and then the shown ones.
  Member projection_;
};

}  // namespace varve
