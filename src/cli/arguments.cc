#include "cli/arguments.h"

#include <algorithm>
#include <cstdlib>
#include <regex>

#include <fmt/format.h>

#include "base/result.h"

namespace varve {
namespace {

// Those of its subcommands and groups too.
void ListOptions(CLI::App& app, std::vector<CLI::Option*>& options) {
  std::ranges::copy(app.get_options(), std::back_inserter(options));
  for (CLI::App* part : app.get_subcommands({})) ListOptions(*part, options);
}

bool TakesValue(const CLI::Option* option) {
  return option != nullptr && option->get_expected_min() > 0;
}

bool TakesNumber(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  return type == "N" || type == "PORT" || type.starts_with("UINT");
}

// CLI11 would read 010 as eight and -1 as the largest number, and find NaN within any range.
std::string PlainDecimal(const std::string& text) {
  const std::regex decimal(R"(0*((\d{1,20}(\.\d*)?|\.\d+)([eE][-+]?\d+)?))");
  std::smatch parts;
  if (text.size() > 100 || !std::regex_match(text, parts, decimal)) {
    throw CLI::ValidationError(Quoted(text) + " is not a number such as 10");
  }
  return parts[1];
}

// The option that `word` gives, with or without a value, or null.
const CLI::Option* OptionOf(const CLI::App& command, const std::string& word) {
  if (!word.starts_with('-')) return nullptr;
  const std::string name = word.substr(0, word.find('='));
  const CLI::Option* option = command.get_option_no_throw(name);
  if (option != nullptr || command.get_parent() == nullptr) return option;
  return command.get_parent()->get_option_no_throw(name);
}

// CLI11 takes `--name=` for `--name`, and whatever follows that for its value.
std::vector<std::string> WithPlainValues(const CLI::App& program,
                                         const std::vector<std::string>& words) {
  std::vector<std::string> plain;
  const CLI::App* command = &program;
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (*word == "--") {
      plain.insert(plain.end(), word, words.end());
      break;
    }
    plain.push_back(*word);
    const size_t sign = word->find('=');
    const CLI::Option* option = OptionOf(*command, *word);
    if (!TakesValue(option)) {
      if (option != nullptr && sign == word->size() - 1) {
        throw CLI::ValidationError(word->substr(0, sign), "it is empty. Write true or false");
      }
      for (const CLI::App* named : program.get_subcommands({})) {
        if (command == &program && named->get_name() == *word) command = named;
      }
    } else if (sign == word->size() - 1) {
      plain.back().pop_back();
      plain.emplace_back();
    } else if (sign == std::string::npos && word + 1 != words.end()) {
      if (OptionOf(*command, word[1]) != nullptr) {
        throw CLI::ValidationError(
            *word, fmt::format("it has no value. If {1} is one, write {0}={1}", *word, word[1]));
      }
      plain.push_back(*++word);
    }
  }
  return plain;
}

// Other empty variables count as unset. These would turn off TLS, or choose another cluster.
void RefuseEmptyVariables(CLI::App& command) {
  std::vector<CLI::Option*> options;
  ListOptions(command, options);
  for (const CLI::Option* option : options) {
    const std::string name = option->get_envname();
    const char* value = secure_getenv(name.c_str());
    if (value != nullptr && *value == '\0' && option->count() == 0 &&
        (name.starts_with("VARVE_TLS_") || name == "VARVE_NODE")) {
      throw CLI::ValidationError(name, "it is empty. Give it a value, or unset it");
    }
  }
}

}  // namespace

void ParseArguments(CLI::App& program, const std::vector<std::string>& words) {
  std::vector<CLI::Option*> options;
  ListOptions(program, options);
  for (CLI::Option* option : options) {
    if (!TakesValue(option) || option->check_lname("prefix")) continue;
    if (TakesNumber(*option)) option->transform(PlainDecimal);
    option->check([](const std::string& value) { return value.empty() ? "it is empty" : ""; });
  }
  std::vector<std::string> stack = WithPlainValues(program, words);
  std::ranges::reverse(stack);
  program.parse(stack);
  for (CLI::App* command : program.get_subcommands()) RefuseEmptyVariables(*command);
}

}  // namespace varve
