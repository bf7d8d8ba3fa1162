#include "cli/config_file.h"

#include <cstdlib>
#include <iterator>
#include <sstream>

#include <toml++/toml.h>

#include "base/result.h"

namespace varve {
namespace {

toml::table ParseToml(std::istream& input) try {
  return toml::parse(std::string(std::istreambuf_iterator<char>(input), {}));
} catch (const toml::parse_error& error) {
  throw CLI::ConfigError(fmt::format("--config: line {} is not TOML, where text needs quotes: {}",
                                     error.source().begin.line, error.description()));
}

// Appends the value as the command line would give it, with a word for each item of an array.
void AppendWords(const toml::node& value, std::vector<std::string>& words) {
  if (const toml::array* items = value.as_array()) {
    for (const toml::node& item : *items) AppendWords(item, words);
  } else if (const auto* text = value.as_string()) {
    words.push_back(text->get());
  } else if (const auto* number = value.as_integer()) {
    words.push_back(fmt::to_string(number->get()));
  } else {
    std::ostringstream word;
    value.visit([&word](const auto& other) { word << other; });
    words.push_back(word.str());
  }
}

// CLI11's own reader only splits lines, wants a section for the subcommand, and lets the file beat
// the environment.
class SubcommandConfig : public CLI::ConfigTOML {
 public:
  explicit SubcommandConfig(const CLI::App& program) : program_(program) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override {
    const toml::table file = ParseToml(input);
    std::vector<CLI::ConfigItem> items;
    for (const CLI::App* command : program_.get_subcommands()) {
      for (const auto& [key, value] : file) {
        CLI::ConfigItem item{.parents = {command->get_name()}, .name = std::string(key.str())};
        const CLI::Option* option = command->get_option_no_throw("--" + item.name);
        if (option == nullptr || value.is_table()) {
          throw CLI::ConfigError(
              fmt::format("--config: `varve {}` has no {} {}", command->get_name(),
                          value.is_table() ? "section" : "option", Quoted(item.name)));
        }
        const char* variable = secure_getenv(option->get_envname().c_str());
        if (variable != nullptr && *variable != '\0') continue;
        AppendWords(value, item.inputs);
        if (item.inputs.empty()) item.inputs.emplace_back();
        // CLI11 would take it for true.
        if (option->get_expected_min() == 0 && item.inputs.front().empty()) {
          throw CLI::ValidationError(item.name, "it is empty. Write true or false");
        }
        items.push_back(std::move(item));
      }
    }
    return items;
  }

 private:
  const CLI::App& program_;
};

}  // namespace

void AddConfigOption(CLI::App& program) {
  program.config_formatter(std::make_shared<SubcommandConfig>(program));
  program.set_config("--config", "", "A TOML file of the subcommand's options")->type_name("FILE");
}

}  // namespace varve
