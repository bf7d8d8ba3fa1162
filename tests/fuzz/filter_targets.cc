// A filter's arguments, and the values that it reads.
#include <regex>

#include <nlohmann/json.hpp>

#include "layers/filter/filter.h"
#include "tests/fuzz/target.h"

namespace varve::fuzz {
namespace {

using Json = nlohmann::json;

std::optional<std::string> Apply(Matcher& matcher, std::string_view value, size_t slice) {
  for (size_t at = 0; at <= value.size(); at += slice) {
    if (!matcher.Read(value.substr(at, slice), at + slice > value.size())) return std::nullopt;
  }
  std::string shown;
  matcher.Project(shown);
  return shown;
}

// Against a second parser, where that has an opinion.
void CheckField(const std::string& value, const std::string& field, const FieldPath& path) {
  // It skips a byte order mark, stops at a zero byte, and has other limits.
  if (value.starts_with('\xEF') || value.find('\0') != std::string::npos) return;
  Filter filter;
  INVARIANT(filter.Show(field).ok(), "a field that can be compared can be shown");
  Matcher matcher(filter);
  const std::optional<std::string> shown = Apply(matcher, value, value.size() + 1);
  Json object;
  try {
    object = Json::parse(value);
  } catch (const Json::out_of_range&) {
    return;
  } catch (const Json::parse_error&) {
    INVARIANT(!shown, "what is no JSON is not kept");
    return;
  }
  const auto is_bracket = [](char c) { return c == '[' || c == '{'; };
  if (std::cmp_greater(std::ranges::count_if(value, is_bracket), kMaxJsonDepth)) return;
  INVARIANT_EQ(shown.has_value(), object.is_object(), "every object is kept");
  if (!shown) return;

  Json expected = Json::object();
  const Json* found = &object;
  Json* place = &expected;
  for (const std::string& name : path) {
    if (!found->contains(name)) {
      INVARIANT(*shown == "{}", "a missing field is left out");
      return;
    }
    found = &found->at(name);
    place = &(*place)[name];
  }
  *place = *found;
  INVARIANT(Json::parse(*shown) == expected, "a field is shown as it is");
}

// A field, a comparison, an operand, and then values.
bool RunFilter(const std::string& input) {
  const Inputs parts = Split(input);
  Filter filter;
  if (parts.size() < 4 || !filter.Where(parts[0], parts[1], parts[2]).ok()) return false;
  INVARIANT(filter.Show(parts[0]).ok() && filter.Show("a").ok(), "the fields are sound");
  Matcher matcher(filter);
  for (const std::string& value : std::span(parts).subspan(3)) {
    // Past the documented limit, a parser may refuse the number, or round it.
    static const std::regex vast_exponent(R"(\d[eE][-+]?\d{10})");
    if (std::regex_search(value, vast_exponent)) continue;
    const std::optional<std::string> whole = Apply(matcher, value, value.size() + 1);
    for (const size_t slice : {size_t{1}, 2 + value.size() % 19}) {
      INVARIANT(Apply(matcher, value, slice) == whole, "slices make no difference");
    }
    CheckField(value, parts[0], filter.conditions().front().path);
  }
  return true;
}

Inputs FilterSeeds() {
  return {Join({"a.b", ">=", "-1.5e3", R"({"a":{"b":"12","c":[1,{"b":2}]},"a":{"b":1E+2}})", "[]"}),
          Join({R"(n\.m)", "=", R"("Zo\u00eb")", R"( {"n.m":"Zoë","a":["\ud83d\ude9a\n",null]} )"}),
          Join({"a", "!=", "true", R"({"a":false,"z":18446744073709551616.25})", R"({"a":{}})"})};
}

}  // namespace

const Target kFilter{"filter", RunFilter, FilterSeeds};

}  // namespace varve::fuzz
