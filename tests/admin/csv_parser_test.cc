#include "admin/transfer/csv_parser.h"

#include <sys/mman.h>

#include <map>

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "admin/transfer/batcher.h"

namespace varve::transfer {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;
using Rows = std::map<std::string, std::string>;

struct Outcome {
  Rows rows;
  std::string keys;  // In the file's order, with commas between them.
  std::string error;
  std::vector<std::string> notes;
};

// What an import of the file would commit, and say. The key column is "id" unless one is given.
Outcome Import(std::string_view file, CsvOptions options = {}, const std::string& encoding = "") {
  const Descriptor memory(memfd_create("csv", 0));
  EXPECT_EQ(write(memory.number(), file.data(), file.size()), std::ssize(file));
  Result<LineReader> lines = LineReader::Open(fmt::format("/dev/fd/{}", memory.number()), encoding);
  if (!lines.ok()) return {.error = lines.error().message};
  if (options.key_column.empty()) options.key_column = "id";
  CsvParser parser(options);
  const Batch batch = Batcher(*lines, parser, "").Next();

  Outcome outcome{.notes = parser.Notes()};
  std::vector<std::string> keys;
  for (size_t i = 0; i < batch.ops.size(); i += 3) {
    outcome.rows[keys.emplace_back(batch.ops[i + 1])] = batch.ops[i + 2];
  }
  outcome.keys = absl::StrJoin(keys, ",");
  const Status end = batch.end.value_or(Error{ErrorCode::kInvalid, "more than one batch"});
  if (!end.ok()) outcome.error = end.error().message;
  return outcome;
}

// The keys of a file that must be imported with no error.
std::string Keys(std::string_view file, const CsvOptions& options = {}) {
  const Outcome outcome = Import(file, options);
  EXPECT_EQ(outcome.error, "") << file;
  return outcome.keys;
}

std::string With(const std::string& text, const char* old, const char* replacement) {
  return absl::StrReplaceAll(text, {{old, replacement}});
}

// A table of three rows on five lines.
std::string Table(std::string_view delimiter = ",") {
  return fmt::format(
      "id{0}status{0}note\n7{0}loaded{0}\"fragile, \"\"glass\"\"\"\n"
      "8{0}booked{0}\"Zoë\nrings first\"\n9{0}lost{0}\n",
      delimiter);
}

TEST(Csv, ReadsAFileAsPeopleSaveIt) {
  const Rows clean = {{"7", R"({"status":"loaded","note":"fragile, \"glass\""})"},
                      {"8", R"({"status":"booked","note":"Zoë\nrings first"})"},
                      {"9", R"({"status":"lost","note":""})"}};
  const std::string table = Table();
  for (const std::string& file : {
           table,
           "\ufeff" + With(table, "\n", "\r\n"),
           With(table, "\n", "\r"),
           table.substr(0, table.size() - 1),
           "sep=;\n" + Table(";"),
           Table("\t"),
           Table("|"),
           With(Table(" ; "), "id", "ID"),
           With(table, "\n7", "\n\n,,\n \n7") + ",,\n\n",
           With(With(table, "note\n", "note,,\n"), "lost,", "lost,,,"),
           "Shipments by id, 12\" pallets\n\"Week 1\",,\n\n" + table,
           "Exported,2027-01-05,\n,,\n" + table,
           "# Source: the port\n" + table,
       }) {
    const Outcome outcome = Import(file);
    EXPECT_EQ(outcome.error, "") << file;
    EXPECT_EQ(outcome.rows, clean) << file;
  }
}

TEST(Csv, ARowInTheMiddleIsDataWhateverItsKey) {
  for (const char* key : {"SUM", "Sum", "Total", "Grand total", "East Total", "ID", "id", "name",
                          "---", "# 7", "(3 rows)", "See below.", "```"}) {
    for (const Totals totals : {Totals::kStop, Totals::kSkip, Totals::kKeep}) {
      for (const char* file :
           {"id,name\n1,x\n{},3\n2,y\n", "id,name\n1,x\n\n{},\n\n2,y\n", "id\n1\n{}\n2\n"}) {
        const Outcome outcome = Import(With(file, "{}", key), {.totals = totals});
        EXPECT_EQ(outcome.keys, fmt::format("1,{},2", key)) << outcome.error;
        EXPECT_THAT(outcome.notes, IsEmpty());
      }
    }
  }
}

TEST(Csv, OnlyTheUserCanTellALastRowOfTotalsFromData) {
  for (const char* label : {"Total", "TOTALS", "Grand Total", "Total:", "Total (2 rows)", "Sum"}) {
    const std::string file = fmt::format("id,kg\n1,5\n{},5\n,\n\n", label);
    const Outcome stopped = Import(file);
    EXPECT_THAT(stopped.error, ContainsRegex("^line 3: .*--totals keep.*--totals skip"));
    EXPECT_EQ(stopped.keys, "1");
    EXPECT_EQ(Keys(file, {.totals = Totals::kSkip}), "1");
    EXPECT_EQ(Keys(file, {.totals = Totals::kKeep}), fmt::format("1,{}", label));
  }
}

TEST(Csv, TheLabelOfTotalsMayBeInTheFirstCellOrTheKey) {
  for (const char* last : {"Total,,5", "Total,1,5", ",Total,5", "x,Total,5", "Total"}) {
    const std::string file = fmt::format("port,id,kg\nHull,7,5\n{}\n", last);
    EXPECT_THAT(Import(file).error, StartsWith("line 3: the last row has 'Total'"));
    EXPECT_EQ(Keys(file, {.totals = Totals::kSkip}), "7");
  }
}

TEST(Csv, ALastKeyThatOnlyResemblesALabelIsNeverSkipped) {
  for (const std::string key : {"SUM", "sum-1", "total:7", "Total Recall", "totally"}) {
    EXPECT_EQ(Keys("id,a\n1,x\n" + key + ",y\n", {.totals = Totals::kSkip}), "1," + key);
  }
}

TEST(Csv, SkipsAtMostOneRowAndSaysWhatItSkipped) {
  const Outcome outcome =
      Import("Ports\nid,kg\nTotals,1\nGrand total,2\nTotal,3\n", {.totals = Totals::kSkip});
  EXPECT_EQ(outcome.keys, "Totals,Grand total");
  EXPECT_THAT(outcome.notes,
              ElementsAre("The header was on line 2. What is above it was skipped.",
                          "Skipped as totals: line 5, the last row, which has 'Total'."));
  EXPECT_THAT(Import("ID,Indonesia\nIE,Ireland\n").notes,
              ElementsAre("The header was on line 1, with 'ID' for 'id'."));
}

TEST(Csv, ALabelledRowAboveABadLineIsARowOrTheFirstError) {
  for (const std::string bad : {"\xff\n", "3,a\"b\n", "3,\"open\n", "3\n"}) {
    const Outcome whole = Import("id,a\nTotal,y\n" + bad, {.totals = Totals::kSkip});
    EXPECT_EQ(whole.keys, "Total");
    EXPECT_THAT(whole.error, StartsWith("line 3: "));
    EXPECT_THAT(Import("id,a\nTotal\n" + bad, {.totals = Totals::kSkip}).error,
                StartsWith("line 2: "));
  }
}

TEST(Csv, ARowThatResemblesTheHeaderIsData) {
  EXPECT_EQ(Keys("id,name\nde,German\nid,Indonesian\n"), "de,id");
  EXPECT_EQ(Keys("id\nIN\nID\nid\n"), "IN,ID,id");
  EXPECT_EQ(Keys("id,name\nID,Indonesia\nId,Freud\nname,name\n"), "ID,Id,name");
  EXPECT_EQ(Keys("id,country,port,kind\n2,ID,Jakarta,Port\n3,id,port,x\n"), "2,3");
}

TEST(Csv, AsksForTheHeadersLineIfTwoLinesCouldBeIt) {
  struct Case {
    const char* file;
    int stops_at;
    uint64_t header_line;
    const char* keys;
  };
  for (const Case& doubt : {
           Case{"IN\nID\nIE\n", 2, 2, "IE"},
           Case{"IN,India\nID,Indonesia\nIE,Ireland\n", 2, 2, "IE"},
           Case{"ID,A-456\nid,name\n1,x\n", 2, 2, "1"},
           Case{"Sorted by,id\n\nid,port\n1,Hull\n2,Hull\n", 3, 3, "1,2"},
           Case{"Sorted by,ID\nID,port\n1,Hull\n2,Hull\n", 2, 2, "1,2"},
           Case{"Sorted by,id\nDate,2027-01-01\nid,port\n1,Oslo\n", 3, 3, "1"},
           Case{"Sorted by,id,\nDate,2027-01-01,\nid,port,kg\n1,Oslo,3\n", 3, 3, "1"},
           Case{"id,The number\nport,Where it goes\n\nid,port\n1,Oslo\n", 4, 4, "1"},
           Case{"Id,,\nid,a,b\n1,x,y\n", 2, 2, "1"},
           Case{"ID\n\nid;a\n1;x\n", 3, 3, "1"},
           Case{"id,name\nid,Indonesian\n", 2, 1, "id"},
           Case{"id\n1\n2;x\n", 3, 1, "1,2;x"},
       }) {
    EXPECT_THAT(Import(doubt.file).error,
                ContainsRegex(fmt::format("^line {}: .*--header-line", doubt.stops_at)));
    EXPECT_EQ(Keys(doubt.file, {.header_line = doubt.header_line}), doubt.keys);
  }
}

TEST(Csv, RefusesAWrongHeaderLine) {
  for (const uint64_t line : {1, 3, 900}) {
    EXPECT_THAT(Import("Title\n" + Table(), {.header_line = line}).error,
                ContainsRegex(fmt::format("^line {}: .*no column (is )?named 'id'", line)));
  }
}

TEST(Csv, FindsTheKeyColumnInAnyCaseOfAnyAlphabet) {
  EXPECT_EQ(Keys("RÉFÉRENCE;a\n1;x\n", {.key_column = "référence"}), "1");
  EXPECT_EQ(Keys("Шифр;a\n1;x\n", {.key_column = "шифр"}), "1");
  EXPECT_EQ(Keys("ΚΩΔΙΚΌΣ;a\n1;x\n", {.key_column = "κωδικός"}), "1");
}

TEST(Csv, SkipsTheRowNumbersThatPandasWritesAndNothingElse) {
  const Outcome outcome = Import(",id,port\n0,7,Hull\n1,8,Oslo\nx,9,Rome\n");
  EXPECT_EQ(outcome.rows, Import("id,port\n7,Hull\n8,Oslo\n").rows);
  EXPECT_THAT(outcome.notes, ElementsAre(StartsWith("The first column has no name")));
  EXPECT_THAT(outcome.error, StartsWith("line 4: column 1 holds 'x'"));
}

TEST(Csv, JoinsAKeyOfSeveralColumnsInTheOrderGiven) {
  const char* file = "Places by country\ncountry;name;Place\nGB;Quay;NQY\nIE;Bay;N/Y\n";
  EXPECT_EQ(Import(file, {.key_column = "country, place"}).rows,
            (Rows{{"GB/NQY", R"({"name":"Quay"})"}, {"IE/N/Y", R"({"name":"Bay"})"}}));
  EXPECT_EQ(Keys(file, {.key_column = "place,country", .key_separator = ":"}), "NQY:GB,N/Y:IE");
  EXPECT_EQ(Keys(file, {.key_column = "country,place", .key_separator = ""}), "GBNQY,IEN/Y");
  EXPECT_THAT(Import(file, {.key_column = "country,port"}).error, ContainsRegex("no column is"));
  EXPECT_EQ(Keys("\"a,b\",a,b\n1,2,3\n", {.key_column = "a,b"}), "1");
}

TEST(Csv, TwoRowsGetOneKeyOnlyIfTheirCellsAreEqual) {
  EXPECT_THAT(Import("a,b\nx,y/z\nx/y,z\n", {.key_column = "a,b"}).error,
              ContainsRegex("^line 3: .*--key-separator"));
  EXPECT_THAT(Import("a,b\nx,:y\nx:,y\n", {.key_column = "a,b", .key_separator = "::"}).error,
              ContainsRegex("^line 3: .*--key-separator"));
  EXPECT_EQ(Import("a,b\nx,\n", {.key_column = "a,b"}).error,
            "line 2: the key column 'b' is empty");
}

TEST(Csv, AFileWithNoHeaderTakesTheNamesGiven) {
  const CsvOptions named{.columns = "id,status,note"};
  for (const char* delimiter : {",", ";", "\t", "|"}) {
    const std::string table = Table(delimiter);
    Rows rows = Import(table).rows;
    EXPECT_EQ(Import("\n" + table.substr(table.find('7')), named).rows, rows);
    rows.erase("7");
    EXPECT_EQ(Import(table.substr(table.find('8')), named).rows, rows);
  }
  EXPECT_EQ(Keys("id,x,y\n", named), "id");
  EXPECT_THAT(Import(Table(), named).error, StartsWith("line 1: this has the names of --columns"));
  EXPECT_EQ(Import("1,x\n", named).error, "line 1: --columns has 3 columns, and this row has 2");
  EXPECT_EQ(Import("1,x\n", {.columns = "a,b"}).error, "in --columns, no column is named 'id'");
}

TEST(Csv, ReadsAnyEncodingThatIconvKnows) {
  EXPECT_EQ(Import("id\r\nZo\xeb\r\n\x80\r\n", {}, "windows-1252").keys, "Zoë,€");
  EXPECT_EQ(Import(std::string("\xff\xfei\0d\0\r\0\n\0\x16\x04", 12), {}, "UTF-16").keys, "Ж");
  EXPECT_EQ(Import("id\nHa", {}, "windows-1258").keys, "Ha");  // Its last letter awaits an accent.
  EXPECT_THAT(Import("id\n", {}, "Morse").error, StartsWith("no encoding is named 'Morse'"));
}

TEST(Csv, ACharacterMayStraddleTwoReadsOfTheFile) {
  std::string file = "id,a\n12,x";
  std::string text = "x";
  for (int i = 0; i < 100'000; ++i) {
    file += "\x93\xfa";
    text += "日";
  }
  EXPECT_TRUE(Import(file, {}, "SHIFT_JIS").rows["12"] == R"({"a":")" + text + "\"}");
}

TEST(Csv, BytesThatTheEncodingLacksStopItAtTheirLine) {
  const Outcome unknown = Import("id\n1\n2\x81\n3\n", {}, "windows-1252");
  EXPECT_EQ(unknown.keys, "1");
  EXPECT_EQ(unknown.error, "line 3: this is not windows-1252 text: the byte 0x81 is no character");
  const Outcome cut = Import("id\n1\n2\x93", {}, "SHIFT_JIS");
  EXPECT_EQ(cut.keys, "1");
  EXPECT_THAT(cut.error, ContainsRegex("^line 3: .* cut off"));
}

TEST(Csv, AFileOfOneColumnIsAListOfKeys) {
  EXPECT_EQ(Import("Keys\n\nid\n\"a;b\"\n007\n").rows, (Rows{{"a;b", "{}"}, {"007", "{}"}}));
}

TEST(Csv, AByteOrderMarkInsideACellIsText) {
  EXPECT_EQ(Import("id,a\n1,\"x\n\ufeffy\"\n").rows["1"], "{\"a\":\"x\\n\ufeffy\"}");
  EXPECT_EQ(Keys("id\n\"a\n\ufeffb\"\n\ufeffc\n"), "a\n\ufeffb,c");
}

TEST(Csv, DittoMarksBetweenTabsOrBarsSwallowNoRows) {
  for (const char* delimiter : {"\t", "|"}) {
    const Outcome outcome =
        Import(With("id,note\n1,\"a\nb\"\n2,\"\n3,c\nPage 2\n4,\"\n", ",", delimiter));
    EXPECT_THAT(outcome.error, StartsWith("line 4: a quote here closes on line 7"));
    EXPECT_EQ(outcome.keys, "1");
  }
}

TEST(Csv, ABadRowStopsItThereAndNamesTheCause) {
  for (const auto& [row, message] : std::map<std::string, std::string>{
           {"10", "the header on line 1 has 3 columns, and this row has 1"},
           {"(3 rows)", "the header on line 1 has 3 columns, and this row has 1"},
           {"10,a,b,c", "the header on line 1 has 3 columns, and this row has 4"},
           {",a,b", "the key column 'id' is empty"},
           {"10,a,\"b", "the quote that opens column 3 is never closed"},
           {"10,\"a\"b,c", "a quote is out of place in column 2"},
           {std::string("10,a\0,b", 7), "byte 5 is a NUL"},
           {"10,Zo\xeb,b", "this is not UTF-8 text: byte 6 is 0xeb"},
           {"\ufeffid,status,note", "this has the names of the header on line 1 again"},
           {"Note,ID,status", "this has the names of the header on line 1 again"},
       }) {
    const Outcome outcome = Import(Table() + row + "\n11,c,d\n");
    EXPECT_THAT(outcome.error, StartsWith("line 6: " + message));
    EXPECT_EQ(outcome.keys, "7,8,9");
  }
}

TEST(Csv, AFileThatIsNoTableOfThatKeyStoresNothing) {
  for (const auto& [file, message] : std::map<std::string, std::string>{
           {"Title\nref;status\n7;a\n", "line 2: no column is named 'id'.*'ref', 'status'"},
           {std::string(100, '\n') + "id\n1\n", "line 1: there is no header"},
           {"", "line 1: there is no header"},
           {"id,a,a\n", "line 1: two columns are named 'a'"},
           {"ID,Id\n", "line 1: two columns are named 'id' but for case"},
           {",id\nx,7\n", "line 2: column 1 holds 'x', but has no name"},
           {"id,,a\n7,0,x\n", "line 2: column 2 holds '0', but has no name"},
           {R"({"key":"a","value":"1"})", "line 1: this looks like JSON Lines"},
           {std::string("\xff\xfei\0d\0", 6), "line 1: this is not UTF-8 text"},
           {"| id | a |\n|:--|--:|\n| 1 | x |\n", "line 2: .* printed table"},
           {" id | a\n----+---\n  1 | x\n(1 row)\n", "line 2: .* printed table"},
           {"+--+\n|id|\n+--+\n| 1|\n+--+\n", "line 3: .* printed table"},
       }) {
    const Outcome outcome = Import(file);
    EXPECT_THAT(outcome.error, ContainsRegex(message));
    EXPECT_EQ(outcome.keys, "");
  }
}

}  // namespace
}  // namespace varve::transfer
