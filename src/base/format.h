// The numbers of the formats that a store may be in. docs/formats.md describes each.
#pragma once

#include <cstdint>

namespace varve {

using FormatNumber = uint8_t;

// The first whose structs can gain optional fields. Earlier ones are read only to be upgraded.
inline constexpr FormatNumber kFirstExtensibleFormat = 3;

// The newest that this build reads, and the one that a new cluster starts in. It reads all earlier
// ones too.
FormatNumber NewestFormat();

// The version in each table and blob. Their bytes are the same in every format so far.
inline constexpr uint8_t kTableVersion = 1;

}  // namespace varve
