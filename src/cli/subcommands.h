// The subcommands of `varve`. To add one, write src/cli/<name>.cc, declare it here, and list it in
// main.cc.
#pragma once

#include <functional>

#include <CLI/CLI.hpp>

#include "base/result.h"

namespace varve {

// Does a subcommand's work, on the main thread, once its options are parsed. An error is printed,
// and makes the exit code 2 if it is kInvalid and 1 otherwise.
using Action = std::function<Status()>;

// Each declares its options on `command`, bound to values that the action shares.
Action DefineInit(CLI::App& command);
Action DefineServe(CLI::App& command);
Action DefineUp(CLI::App& command);
Action DefineStatus(CLI::App& command);
Action DefineScan(CLI::App& command);
Action DefineExport(CLI::App& command);
Action DefineChanges(CLI::App& command);
Action DefineImport(CLI::App& command);
Action DefineBackup(CLI::App& command);
Action DefineRestore(CLI::App& command);
Action DefineClone(CLI::App& command);
Action DefineRevert(CLI::App& command);
Action DefineVerify(CLI::App& command);
Action DefineTakeover(CLI::App& command);
Action DefineUpgrade(CLI::App& command);
Action DefineBench(CLI::App& command);
Action DefineFloor(CLI::App& command);
Action DefineDemo(CLI::App& command);

}  // namespace varve
