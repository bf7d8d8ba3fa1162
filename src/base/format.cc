#include "base/format.h"

namespace varve {

FormatNumber NewestFormat() { return 3; }

}  // namespace varve
