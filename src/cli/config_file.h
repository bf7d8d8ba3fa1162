#pragma once

#include <CLI/CLI.hpp>

namespace varve {

// --config, for the program: a TOML file whose keys are the chosen subcommand's options.
void AddConfigOption(CLI::App& program);

}  // namespace varve
