#include "server/resp/reply.h"

#include <algorithm>

namespace varve::resp {

void Reply::Splice(Reply& other) {
  bytes_.Splice(other.bytes_);
  std::ranges::move(other.TakeErrors(), std::back_inserter(errors_));
}

void Reply::Fail(std::string_view word_and_message) {
  errors_.emplace_back(word_and_message.substr(0, word_and_message.find(' ')));
  Line('-', word_and_message);
}

void Reply::Fail(const Error& error) { Fail(fmt::format("{}", error)); }

void Reply::Text(std::string_view text) {
  if (!resp3()) {
    Bulk(text);
    return;
  }
  constexpr std::string_view kFormat = "txt:";
  bytes_.Append(fmt::format("={}\r\n{}{}\r\n", kFormat.size() + text.size(), kFormat, text));
}

void Reply::Line(char type, std::string_view text) {
  std::string line = type + std::string(text);
  std::ranges::replace_if(line, [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
  bytes_.Append(line.append("\r\n"));
}

}  // namespace varve::resp
