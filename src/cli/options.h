// Options that several subcommands share. An option comes from the command line, or else the
// environment, or else the configuration file.
#pragma once

#include <cstdint>
#include <string>

#include <CLI/CLI.hpp>

#include "base/result.h"
#include "base/types.h"
#include "layers/cluster_state.h"
#include "net/address.h"

namespace varve {

// These show `value` as the default, and overwrite it. They take "250ms", "64MiB" and "HOST:PORT".
CLI::Option* AddDuration(CLI::App& command, const std::string& flag, Duration& value,
                         const std::string& help);
CLI::Option* AddSize(CLI::App& command, const std::string& flag, uint64_t& value,
                     const std::string& help);
CLI::Option* AddAddress(CLI::App& command, const std::string& flag, Address& value,
                        const std::string& help);

// --store, which also comes from VARVE_STORE.
CLI::Option* AddStoreOption(CLI::App& command, std::string& url);
// --retention, --checkpoint-interval and --lease.
void AddSettingOptions(CLI::App& command, Settings& settings);
CLI::Option* AddDeputiesOption(CLI::App& command, uint32_t& deputies);
// What a new cluster has without that option. A look at a directory is quicker than a vouch.
uint32_t DefaultDeputies(std::string_view store_url, bool durable);
// Sets `durable` if the value is `deputies`.
CLI::Option* AddDurabilityOption(CLI::App& command, bool& durable);

// Lets an option such as --cache-dir come from VARVE_CACHE_DIR.
CLI::Option* FromEnvironment(CLI::Option* option);

}  // namespace varve
