#pragma once

#include <string>
#include <vector>

#include <CLI/CLI.hpp>

namespace varve {

// Parses the words after the program's name, and throws as CLI11 does. An unset variable in a
// script must not change what a command does: so no option takes the next one for its value, and
// only
// --prefix may be empty. Numbers, which are options of the type N, PORT or UINT, are decimal.
void ParseArguments(CLI::App& program, const std::vector<std::string>& words);

}  // namespace varve
