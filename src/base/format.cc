#include "base/format.h"

namespace varve {

FormatNumber NewestFormat() { return 4; }

}  // namespace varve
