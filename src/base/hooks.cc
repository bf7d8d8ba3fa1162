#include "base/hooks.h"

#if VARVE_TESTING

#include <cstdlib>

namespace varve {

bool IsPlanted(std::string_view bug) {
  static const char* const planted = secure_getenv("VARVE_PLANTED_BUG");
  return planted != nullptr && bug == planted;
}

}  // namespace varve

#endif
