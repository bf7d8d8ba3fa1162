#include "server/resp/inline_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

namespace varve::resp {
namespace {

char TakeByte(std::string_view& text) {
  const char byte = text.front();
  text.remove_prefix(1);
  return byte;
}

bool AtWordEnd(std::string_view text) { return text.empty() || absl::ascii_isspace(text.front()); }

// `text` follows a backslash between double quotes, and is not empty.
char TakeEscape(std::string_view& text) {
  constexpr std::string_view kLetters = "nrtba";
  constexpr std::string_view kMeanings = "\n\r\t\b\a";
  const char byte = TakeByte(text);
  if (byte == 'x' && text.size() >= 2 && absl::ascii_isxdigit(text[0]) &&
      absl::ascii_isxdigit(text[1])) {
    const std::string digits{TakeByte(text), TakeByte(text)};
    return absl::HexStringToBytes(digits).front();
  }
  const size_t index = kLetters.find(byte);
  return index == std::string_view::npos ? byte : kMeanings[index];
}

bool TakeQuoted(std::string_view& text, char quote, std::string& word) {
  while (!text.empty()) {
    char byte = TakeByte(text);
    if (byte == quote) return AtWordEnd(text);
    if (byte == '\\' && !text.empty()) {
      if (quote == '"') {
        byte = TakeEscape(text);
      } else if (text.front() == quote) {
        byte = TakeByte(text);
      }
    }
    word.push_back(byte);
  }
  return false;
}

bool TakeWord(std::string_view& text, std::string& word) {
  while (!AtWordEnd(text)) {
    const char byte = TakeByte(text);
    if (byte == '"' || byte == '\'') return TakeQuoted(text, byte, word);
    word.push_back(byte);
  }
  return true;
}

}  // namespace

std::optional<std::vector<std::string>> SplitInlineCommand(std::string_view line) {
  std::vector<std::string> words;
  while (!line.empty()) {
    if (AtWordEnd(line)) {
      line.remove_prefix(1);
    } else if (!TakeWord(line, words.emplace_back())) {
      return std::nullopt;
    }
  }
  return words;
}

}  // namespace varve::resp
