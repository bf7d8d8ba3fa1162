// Users' bytes as text that holds no control character, and so is safe on a terminal.
#pragma once

#include <string>
#include <string_view>

namespace varve::transfer {

// How many of the first bytes are well-formed UTF-8.
size_t Utf8Prefix(std::string_view bytes);

// Compares UTF-8 letter by letter.
bool EqualsInAnyCase(std::string_view one, std::string_view other);

// Appends a quoted JSON string. If `bytes` are not UTF-8, it fails and leaves `out` as it was.
bool AppendJsonString(std::string& out, std::string_view bytes);

// Appends any bytes, with C's escapes for a backslash, control characters and what is not UTF-8.
void AppendEscaped(std::string& out, std::string_view bytes);

}  // namespace varve::transfer
