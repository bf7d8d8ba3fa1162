#include "sim/run/filters.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <nlohmann/json.hpp>

#include "base/envelope.h"
#include "layers/filter/filter.h"

namespace varve::sim {
namespace {

using Json = nlohmann::ordered_json;

const char* AnyField(Random& random) { return random.OneOf({"a", "a", "b", "o.a", "o", "p"}); }

Json::json_pointer PointerTo(const FieldPath& path) {
  return Json::json_pointer("/" + absl::StrJoin(path, "/"));
}

std::optional<double> NumberIn(const Json& json) {
  if (json.is_number()) return json.get<double>();
  double number = 0;
  if (json.is_string() && absl::SimpleAtod(json.get<std::string>(), &number)) return number;
  return std::nullopt;
}

bool Meets(const Json& object, const Condition& condition) {
  if (!object.contains(PointerTo(condition.path))) return false;
  Json field = object.at(PointerTo(condition.path));
  const Scalar& given = condition.operand;
  Json operand = given.type == Field::Type::kString ? Json(given.text) : Json::parse(given.text);
  if (field.is_number() || operand.is_number()) {
    if (!NumberIn(field) || !NumberIn(operand)) return false;
    field = *NumberIn(field);
    operand = *NumberIn(operand);
  }
  const auto [less, equal, greater] = condition.orders;
  return field.type() == operand.type() &&
         ((less && field < operand) || (equal && field == operand) || (greater && field > operand));
}

}  // namespace

const char* AnyScalar(Random& random) {
  return random.OneOf({"1", "2", "2.0", "10", "-3", "2.5", R"("2")", R"("10")", R"("b")",
                       R"("\u0062")", "true", "null"});
}

Bytes MaybeAsJson(Bytes value) {
  Random random(Checksum(value.view()));
  if (random.Chance(0.4)) return value;
  std::string json = fmt::format(R"({{"a":{})", AnyScalar(random));
  if (random.Chance(0.5)) json += fmt::format(R"(, "o":{{"a":{}}})", AnyScalar(random));
  if (random.Chance(0.5)) {
    const char* name = random.OneOf({"a", "b", "o"});
    json += fmt::format(R"(,"{}":{})", name, AnyScalar(random));
  }
  json += R"(,"p":")";
  if (json.size() + 2 > value.size()) return value;
  // The padding compresses as well as the value did, and spells no number.
  for (const char byte : value.view().substr(json.size() + 2)) {
    json += static_cast<char>('o' + static_cast<uint8_t>(byte) % 12);
  }
  return Bytes(json + (random.Chance(0.9) ? R"("})" : R"("])"));
}

RangeQuery MaybeFiltered(RangeQuery query) {
  const KeyRange& range = query.range;
  Random random(Checksum(range.prefix + (range.lower ? range.lower->key : ""), query.limit));
  if (random.Chance(0.6)) return query;
  auto filter = std::make_shared<Filter>();
  for (size_t left = random.OneOf({0, 1, 1, 1, 2}); left > 0; --left) {
    const char* field = AnyField(random);
    const char* op = random.OneOf({"=", "!=", "<", "<=", ">", ">="});
    INVARIANT(filter->Where(field, op, AnyScalar(random)).ok(), "the condition is sound");
  }
  for (size_t left = query.keys_only ? 0 : random.Below(3); left > 0; --left) {
    INVARIANT(filter->Show(AnyField(random)).ok(), "the field is sound");
  }
  query.filter = std::move(filter);
  return query;
}

void ApplyFilter(const Filter& filter, std::vector<PageRow>& rows, std::deque<std::string>& texts) {
  std::vector<PageRow> kept;
  for (const PageRow& row : rows) {
    const Json object = Json::parse(row.value, nullptr, /*allow_exceptions=*/false);
    // That parser takes a zero byte for the end of the text.
    if (!object.is_object() || row.value.find('\0') != std::string_view::npos) continue;
    if (!std::ranges::all_of(filter.conditions(), std::bind_front(Meets, std::cref(object)))) {
      continue;
    }
    kept.push_back(row);
    if (filter.shown().empty()) continue;
    Json shown = Json::object();
    // A name has the place of the first field that is asked for under it, present or not.
    for (const FieldPath& path : filter.shown()) shown[path.front()];
    for (const FieldPath& path : filter.shown()) {
      const Json::json_pointer pointer = PointerTo(path);
      if (object.contains(pointer)) shown[pointer] = object.at(pointer);
    }
    for (const FieldPath& path : filter.shown()) {
      const auto present = [&](const FieldPath& other) {
        return other.front() == path.front() && object.contains(PointerTo(other));
      };
      if (std::ranges::none_of(filter.shown(), present)) shown.erase(path.front());
    }
    kept.back().value = texts.emplace_back(shown.dump());
  }
  rows = std::move(kept);
}

}  // namespace varve::sim
