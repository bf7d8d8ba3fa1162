#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace varve {

// What `--where` and `--fields` were given.
struct FilterOptions {
  // RANGE's words for them. Fails with kInvalid where a node would refuse those.
  Result<std::vector<std::string>> Words() const;

  std::vector<std::string> conditions;   // Each as "weight >= 10".
  std::vector<std::string> field_lists;  // Each as "id,dest.city".
};

}  // namespace varve
