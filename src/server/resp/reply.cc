#include "server/resp/reply.h"

#include <algorithm>

namespace varve::resp {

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
