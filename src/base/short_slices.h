#pragma once

namespace varve {

// For a thread that works briefly each time that it wakes, and that others wait for. From Linux
// 6.12 on, it then takes a busy core when it wakes, and need not wait out the other thread's turn.
// Its share of the cores stays the same, so this needs no privilege. Older kernels ignore it.
void AskForShortSlices();

}  // namespace varve
