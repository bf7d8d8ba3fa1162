#pragma once

#include <memory>
#include <vector>

#include "table/row_cursor.h"

namespace varve {

// The rows of all the cursors, in one order. They must all go in the direction given. They load
// side by side.
std::unique_ptr<RowCursor> NewMergingCursor(std::vector<std::unique_ptr<RowCursor>> cursors,
                                            bool reverse = false);

}  // namespace varve
