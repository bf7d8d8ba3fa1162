#include "cli/options.h"

#include <algorithm>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "base/quantities.h"

namespace varve {
namespace {

template <typename T, typename Parser>
CLI::Option* AddParsed(CLI::App& command, const std::string& flag, T& value,
                       const std::string& help, Parser parse) {
  const auto assign = [flag, &value, parse](const std::string& text) {
    Result<T> parsed = parse(text);
    if (!parsed.ok()) throw CLI::ValidationError(flag, parsed.error().message);
    value = *std::move(parsed);
  };
  return command.add_option_function<std::string>(flag, assign, help);
}

std::string VariableFor(const std::string& option_name) {
  std::string name = "VARVE_" + absl::AsciiStrToUpper(option_name);
  std::ranges::replace(name, '-', '_');
  return name;
}

}  // namespace

CLI::Option* AddDuration(CLI::App& command, const std::string& flag, Duration& value,
                         const std::string& help) {
  return AddParsed(command, flag, value, help, ParseDuration)
      ->type_name("DURATION")
      ->default_str(FormatDuration(value));
}

CLI::Option* AddSize(CLI::App& command, const std::string& flag, uint64_t& value,
                     const std::string& help) {
  return AddParsed(command, flag, value, help, ParseSize)
      ->type_name("SIZE")
      ->default_str(absl::StrReplaceAll(FormatSize(value), {{".00 ", ""}, {".0 ", ""}, {" ", ""}}));
}

CLI::Option* AddAddress(CLI::App& command, const std::string& flag, Address& value,
                        const std::string& help) {
  return AddParsed(command, flag, value, help, ParseAddress)
      ->type_name("HOST:PORT")
      ->default_str(value.host.empty() ? "" : value.ToString());
}

CLI::Option* AddStoreOption(CLI::App& command, std::string& url) {
  return FromEnvironment(
      command.add_option("--store", url, "A directory, file:///path or s3://bucket/prefix")
          ->type_name("URL"));
}

void AddSettingOptions(CLI::App& command, Settings& settings) {
  const std::map<std::string_view, std::string> help = {
      {"retention", "How far back reads may go without a pin"},
      {"checkpoint-interval", "How often the leader publishes a checkpoint"},
      {"lease", "How long the cluster waits for a silent leader"},
      {kCursorRetentionSetting, "How far back a cursor of the change feed keeps history"},
  };
  for (const SettingSpec& spec : kSettingSpecs) {
    const auto in_range = [name = spec.name](const std::string& text) {
      Settings trial;
      const Result<Duration> value = ParseDuration(text);
      const Status changed = value.ok() ? ChangeSetting(trial, name, *value) : value.error();
      return changed.ok() ? "" : changed.error().message;
    };
    const std::string flag = fmt::format("--{}", spec.name);
    FromEnvironment(AddDuration(command, flag, settings.*spec.field, help.at(spec.name)))
        ->check(in_range);
  }
  FromEnvironment(AddDeputiesOption(command, settings.deputies));
}

CLI::Option* AddDeputiesOption(CLI::App& command, uint32_t& deputies) {
  return AddParsed(command, "--deputies", deputies,
                   "How many followers vouch for fresh reads in the store's place", ParseDeputies)
      ->type_name("N")
      ->default_str("2 on S3 or with --durability deputies, or else 0");
}

uint32_t DefaultDeputies(std::string_view store_url, bool durable) {
  return store_url.starts_with("s3://") || durable ? 2 : 0;
}

CLI::Option* AddDurabilityOption(CLI::App& command, bool& durable) {
  const auto parse = [](const std::string& text) -> Result<bool> {
    ASSIGN_OR_RETURN(const Durability durability, ParseDurability(text));
    return durability == Durability::kDeputies;
  };
  return AddParsed(command, "--durability", durable, "Where a write is before it is acknowledged",
                   parse)
      ->type_name("store|deputies")
      ->default_str("store");
}

CLI::Option* FromEnvironment(CLI::Option* option) {
  return option->envname(VariableFor(option->get_single_name()));
}

}  // namespace varve
