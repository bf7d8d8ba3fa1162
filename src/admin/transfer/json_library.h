// Include RapidJSON's reader and writer only through this, since the linker keeps just one copy of
// each of their functions.
#pragma once

// Release 1.1 asks whether its empty stack has room by adding to a null pointer.
#pragma clang attribute push(__attribute__((no_sanitize("pointer-overflow"))), apply_to = function)
#include <rapidjson/error/en.h>
#include <rapidjson/memorystream.h>
#include <rapidjson/reader.h>
#include <rapidjson/writer.h>
#pragma clang attribute pop
