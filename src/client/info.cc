#include "client/info.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/limits.h"

namespace varve::client {

std::string Info::Text(std::string_view field) const {
  const auto found = fields.find(field);
  return found == fields.end() ? "" : found->second;
}

int64_t Info::Integer(std::string_view field) const {
  int64_t number = 0;
  return absl::SimpleAtoi(Text(field), &number) ? number : 0;
}

double Info::Real(std::string_view field) const {
  double number = 0;
  return absl::SimpleAtod(Text(field), &number) ? number : 0;
}

bool Info::lagging() const { return Integer("varve_leader_lag_ms") > kMaxLag / 1ms; }

Result<Info> ParseInfo(std::string_view reply) {
  ASSIGN_OR_RETURN(const std::string_view text, ParseText(reply));
  Info info;
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), "\r\n");
  for (const std::string& line : lines) {
    const size_t colon = line.find(':');
    if (colon != std::string::npos) info.fields[line.substr(0, colon)] = line.substr(colon + 1);
  }
  return info;
}

std::vector<NodeEntry> ReadNodes(ReplyReader& reader) {
  std::vector<NodeEntry> nodes(reader.Array());
  for (NodeEntry& node : nodes) {
    reader.ExpectArray(3);
    node.name = reader.Text();
    node.address = reader.Text();
    node.leader = reader.Text() == "leader";
  }
  return nodes;
}

Result<std::vector<NodeEntry>> ParseNodes(std::string_view reply) {
  ReplyReader reader(reply);
  std::vector<NodeEntry> nodes = ReadNodes(reader);
  RETURN_IF_ERROR(reader.Finish());
  return nodes;
}

Task<Result<Info>> FetchInfo(Connection& connection, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await connection.Call({"INFO"}, timeout));
  co_return ParseInfo(reply.view());
}

}  // namespace varve::client
