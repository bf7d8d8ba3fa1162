// The files that `varve import` reads.
#include <sys/mman.h>

#include <map>
#include <optional>

#include <absl/strings/str_replace.h>
#include <nlohmann/json.hpp>

#include "admin/transfer/batcher.h"
#include "admin/transfer/csv_parser.h"
#include "admin/transfer/json_lines.h"
#include "admin/transfer/text.h"
#include "tests/fuzz/target.h"

namespace varve::fuzz {
namespace {

using transfer::Totals;
using Rows = std::map<std::string, std::string>;

// What importing the file would store. Nothing if it would fail.
std::optional<Rows> Import(std::string_view file, transfer::RowParser& parser) {
  const Descriptor memory(memfd_create("import", 0));
  INVARIANT_EQ(write(memory.number(), file.data(), file.size()), std::ssize(file), "it is written");
  auto lines = transfer::LineReader::Open(fmt::format("/dev/fd/{}", memory.number()));
  transfer::Batcher batcher(*lines, parser, "");
  Rows rows;
  while (true) {
    const transfer::Batch batch = batcher.Next();
    for (size_t i = 0; i < batch.ops.size(); i += 3) rows[batch.ops[i + 1]] = batch.ops[i + 2];
    if (!batch.end) continue;
    if (batch.end->ok()) return rows;
    INVARIANT(batch.end->error().message.starts_with("line "), "an error names its line");
    return std::nullopt;
  }
}

std::optional<Rows> ImportCsv(std::string_view file, const transfer::CsvOptions& options) {
  transfer::CsvParser parser(options);
  return Import(file, parser);
}

// Writes the cells as a table of two columns, which must then give exactly those rows.
void CheckTableOf(const Inputs& cells) {
  const auto quote = [](const std::string& cell) {
    return '"' + absl::StrReplaceAll(cell, {{"\"", "\"\""}}) + '"';
  };
  std::string file = "id,note\n";
  std::map<std::string, nlohmann::json> meant;
  for (size_t i = 0; i + 1 < cells.size(); i += 2) {
    const transfer::CsvHeader header{.names = {"id", "note"}, .key_indexes = {0}};
    if (cells[i].empty() || header.IsRepeatedBy({&cells[i], 2})) continue;
    file += quote(cells[i]) + "," + quote(cells[i + 1]) + "\n";
    meant[cells[i]] = {{"note", cells[i + 1]}};
  }
  const std::optional<Rows> kept =
      ImportCsv(file, {.key_column = "id", .header_line = 1, .totals = Totals::kKeep});
  INVARIANT(kept && kept->size() == meant.size(), "every row can be imported");
  for (const auto& [key, value] : *kept) {
    INVARIANT(nlohmann::json::parse(value) == meant[key], "text stays text");
  }
  const std::optional<Rows> by_default = ImportCsv(file, {.key_column = "id"});
  INVARIANT(!by_default || by_default == kept, "no row is dropped without an error");
}

bool RunCsv(const std::string& input) {
  // The reader refuses a NUL, and turns each CR into LF.
  if (transfer::Utf8Prefix(input) == input.size() && input.size() <= kMaxKeyBytes &&
      input.find_first_of(std::string_view("\0\r", 2)) == std::string::npos) {
    CheckTableOf(Split(input));
  }
  std::ignore = ImportCsv(
      input, {.key_column = "id", .header_line = input.size() % 3, .totals = Totals::kSkip});
  const std::optional<Rows> rows = ImportCsv(input, {.key_column = "id"});
  if (!rows) return false;
  for (const auto& [key, value] : *rows) {
    INVARIANT(nlohmann::json::parse(value, nullptr, false).is_object(), "a value is an object");
  }
  return true;
}

Inputs CsvSeeds() {
  return {"id,status,note\n7,loaded,\"a, \"\"b\"\"\"\n8,ID,\"Zoë\nrings\"\nTotal,,\n9,,\n,,\n",
          "\xEF\xBB\xBFsep=;\r\nWeek 1;;\r\n\r\nname;ID;\r\nx;1;\r\n", "Codes\n\nid\nIN\nID\n",
          "Ids\n| id | a\tb |\n| 1 | ── |\n",
          "id,x\n\"" + Join({"", "a", "ID", "Note", "Total", "3 rows", "---", "=", "id", "# b"}) +
              "\",1"};
}

bool RunJsonLines(const std::string& input) {
  transfer::JsonLinesParser parser;
  const std::string key = "k" + input.substr(0, 20);
  std::string exported;
  transfer::AppendJsonLine(exported, {.key = key, .value = input}, /*keys_only=*/false);
  INVARIANT((Import(exported, parser) == Rows{{key, input}}), "any bytes survive an export");
  return Import(input, parser).has_value();
}

Inputs JsonLinesSeeds() {
  return {R"({"key":"shipment/7","value":"Zo\u00eb \ud83d\ude9a\n","version":1799148221123456})",
          "\xEF\xBB\xBF{\"value_base64\":\"/w==\",\"key_base64\":\"YQ==\"}\r\n \r\n"};
}

}  // namespace

const Target kCsv{"csv", RunCsv, CsvSeeds};
const Target kJsonLines{"json_lines", RunJsonLines, JsonLinesSeeds};

}  // namespace varve::fuzz
