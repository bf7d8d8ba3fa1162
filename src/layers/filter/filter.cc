#include "layers/filter/filter.h"

#include <algorithm>
#include <array>

namespace varve {
namespace {

using Type = Field::Type;

constexpr auto kOps = std::to_array<std::pair<std::string_view, Condition::Orders>>({
    {"=", {.equal = true}},
    {"!=", {.less = true, .greater = true}},
    {"<", {.less = true}},
    {"<=", {.less = true, .equal = true}},
    {">", {.greater = true}},
    {">=", {.equal = true, .greater = true}},
});

std::vector<FieldReader::Wanted> FieldsOf(const Filter& filter) {
  std::vector<FieldReader::Wanted> fields;
  for (const Condition& condition : filter.conditions()) fields.push_back({condition.path});
  for (const FieldPath& path : filter.shown()) fields.push_back({path, /*even_if_nested=*/true});
  return fields;
}

}  // namespace

bool Condition::IsMetBy(const Field& field) const {
  std::partial_ordering order = std::partial_ordering::unordered;
  if (field.type != Type::kNumber && field.type == operand.type) {
    order = field.text <=> operand.text;  // "false" is before "true", too.
  } else if (number && (field.type == Type::kNumber || field.type == Type::kString)) {
    if (const std::optional<Number> own = Number::Parse(field.text)) order = *own <=> *number;
  }
  return (orders.less && order < 0) || (orders.equal && order == 0) ||
         (orders.greater && order > 0);
}

Status Filter::Where(std::string_view field, std::string_view op, std::string_view value) {
  if (conditions_.size() == kMaxConditions) {
    return MakeError(ErrorCode::kInvalid, "a filter has at most {} conditions", kMaxConditions);
  }
  ASSIGN_OR_RETURN(FieldPath path, ParseFieldPath(field));
  const auto* known = std::ranges::find(kOps, op, &decltype(kOps)::value_type::first);
  if (known == kOps.end()) {
    return MakeError(ErrorCode::kInvalid,
                     "{} is no comparison: use one of = != < <= > >=", Quoted(op));
  }
  if (value.size() > kMaxOperandBytes) {
    return MakeError(ErrorCode::kInvalid, "a value to compare with has at most {} bytes",
                     kMaxOperandBytes);
  }
  Scalar operand = Scalar::Parse(value);
  std::optional<Number> number = Number::Parse(operand.text);
  if (operand.type == Type::kNumber && !number) {
    return MakeError(ErrorCode::kInvalid, "the exponent of {} is too large", Quoted(value));
  }
  conditions_.push_back({std::move(path), known->second, std::move(operand), std::move(number)});
  return kOk;
}

Status Filter::Show(std::string_view field) {
  if (shown_.size() == kMaxShownFields) {
    return MakeError(ErrorCode::kInvalid, "a filter shows at most {} fields", kMaxShownFields);
  }
  ASSIGN_OR_RETURN(FieldPath path, ParseFieldPath(field));
  shown_.push_back(std::move(path));
  return kOk;
}

Matcher::Matcher(const Filter& filter) : filter_(filter), reader_(FieldsOf(filter)) {
  for (size_t index = filter.conditions().size(); const FieldPath& path : filter.shown()) {
    Member* member = &projection_;
    for (const std::string& name : path) {
      std::string label;
      Field{Type::kString, name}.AppendTo(label);
      label += ':';
      const auto found = std::ranges::find(member->members, label, &Member::label);
      member = found != member->members.end() ? &*found : &member->members.emplace_back(label);
    }
    member->field = index++;
  }
}

bool Matcher::Read(std::string_view slice, bool is_last) {
  if (!reader_.Read(slice, is_last)) return false;
  if (!is_last) return true;
  for (size_t index = 0; const Condition& condition : filter_.conditions()) {
    if (!condition.IsMetBy(reader_.field(index++))) return false;
  }
  return true;
}

void Matcher::Project(std::string& json) const {
  json.clear();
  AppendObject(projection_, json);
}

bool Matcher::AppendObject(const Member& object, std::string& json) const {
  json += '{';
  const size_t empty = json.size();
  for (const Member& member : object.members) {
    const size_t before = json.size();
    const Field field = member.field ? reader_.field(*member.field) : Field();
    if (member.field && field.type == Type::kMissing) continue;
    if (before > empty) json += ',';
    json += member.label;
    if (member.field) {
      field.AppendTo(json);
    } else if (!AppendObject(member, json)) {
      json.resize(before);
    }
  }
  json += '}';
  return json.size() > empty + 1;
}

}  // namespace varve
