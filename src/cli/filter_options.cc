#include "cli/filter_options.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "layers/filter/filter.h"

namespace varve {

Result<std::vector<std::string>> FilterOptions::Words() const {
  constexpr const char* kSigns = "=!<>";
  Filter filter;
  std::vector<std::string> words;
  for (const std::string& condition : conditions) {
    const size_t begin = condition.find_first_of(kSigns);
    if (begin == std::string::npos) {
      return MakeError(ErrorCode::kInvalid, "--where {} is no condition such as 'weight >= 10'",
                       Quoted(condition));
    }
    const size_t end = std::min(condition.find_first_not_of(kSigns, begin), condition.size());
    std::string field = condition.substr(0, begin);
    const std::string op = condition.substr(begin, end - begin);
    std::string value = condition.substr(end);
    absl::StripAsciiWhitespace(&field);
    absl::StripAsciiWhitespace(&value);
    RETURN_IF_ERROR(filter.Where(field, op, value));
    words.insert(words.end(), {"WHERE", field, op, value});
  }

  std::vector<std::string> fields;
  for (const std::string& list : field_lists) {
    for (const absl::string_view field : absl::StrSplit(list, ',')) {
      RETURN_IF_ERROR(filter.Show(fields.emplace_back(absl::StripAsciiWhitespace(field))));
    }
  }
  if (!fields.empty()) words.insert(words.end(), {"FIELDS", fmt::to_string(fields.size())});
  words.insert(words.end(), fields.begin(), fields.end());
  return words;
}

}  // namespace varve
