#include "server/commands/arguments.h"

#include <gmock/gmock.h>

#include "server/commands/command.h"
#include "server/resp/request_parser.h"

namespace varve::resp {
namespace {

using testing::HasSubstr;

Request Typed(const std::string& line) {
  const std::string stream = line + "\n";
  std::string_view input = stream;
  RequestParser parser;
  EXPECT_EQ(parser.Parse(input, {}), RequestParser::Outcome::kRequest);
  return parser.request();
}

Result<Write> Plan(const std::string& line) {
  const Request request = Typed(line);
  ASSIGN_OR_RETURN(const CommandSpec* spec, Recognize(request));
  return std::get<Planner>(spec->handler)(request);
}

TEST(When, TakesEachWayOfNamingATime) {
  EXPECT_EQ(ParseWhen("latest")->kind, When::Kind::kLatest);
  EXPECT_EQ(ParseWhen("RECENT")->kind, When::Kind::kRecent);
  EXPECT_EQ(ParseWhen("1799148221123456")->ts.value, 1799148221123456);
  EXPECT_EQ(ParseWhen("2027-01-05T09:30:00Z")->ts.value, 1799141400'000000);
  EXPECT_EQ(ParseWhen("2027-01-05T10:30:00.25+01:00")->ts.value, 1799141400'250000);
  EXPECT_EQ(ParseWhen("-30s")->ago, 30s);
}

TEST(When, RefusesWhatIsNotATime) {
  for (const char* text : {"", "now", "-5", "--5s", "30s", "1.5", "99999999999999999999",
                           "2027-01-05", "2027-13-05T09:30:00Z", "infinite-future",
                           "999999999-01-01T00:00:00Z", "-99999999999999999999h"}) {
    EXPECT_TRUE(ParseWhen(text).Is(ErrorCode::kInvalid)) << text;
  }
}

TEST(RangeOptions, MayComeInAnyOrderAndLookLikeKeys) {
  const auto query = ParseRange(Typed("RANGE 1 keysonly TO rev LIMIT 5 AFTER to PREFIX p"), true);
  EXPECT_EQ(query->range.lower.value().key, "to");
  EXPECT_FALSE(query->range.lower.value().inclusive);
  EXPECT_EQ(query->range.upper.value().key, "rev");
  EXPECT_TRUE(query->range.upper.value().inclusive);
  EXPECT_EQ(query->range.prefix, "p");
  EXPECT_EQ(query->limit, 5);
  EXPECT_TRUE(query->keys_only);
  EXPECT_FALSE(query->reverse);
}

TEST(RangeOptions, RefusesClashesGapsAndBadLimits) {
  for (const std::string options : {"FROM a AFTER b", "TO a TO b", "PREFIX a PREFIX b", "FROM",
                                    "LIMIT 0", "LIMIT 100001", "LIMIT x", "SIDEWAYS"}) {
    EXPECT_FALSE(ParseRange(Typed("RANGE 1 " + options), true).ok()) << options;
  }
  EXPECT_FALSE(ParseRange(Typed("DIGEST 1 REV"), false).ok());
}

TEST(WritePlans, ACommitKeepsItsOpsAndOptions) {
  const Commit commit = Plan("COMMIT TOKEN t READAT 7 PUT put del CHECK a 3 DEL token")->commit;
  EXPECT_EQ(commit.token, "t");
  EXPECT_EQ(commit.read_at, Timestamp{7});
  ASSERT_EQ(commit.ops.size(), 3);
  EXPECT_EQ(commit.ops[0].value.view(), "del");
  EXPECT_EQ(commit.ops[1].if_version, Timestamp{3});
  EXPECT_EQ(commit.ops[2].kind, OpKind::kDel);
  EXPECT_EQ(commit.ops[2].key, "token");
}

TEST(WritePlans, MsetKeepsTheLastValueOfAKey) {
  const Commit commit = Plan("MSET a 1 a 2")->commit;
  ASSERT_EQ(commit.ops.size(), 1);
  EXPECT_EQ(commit.ops[0].value.view(), "2");
}

TEST(WritePlans, GiveEachOpItsOwnExpiry) {
  const Commit commit =
      Plan("COMMIT PUT a 1 INSERT b 2 EX 3 PEXPIREAT c 4 UPDATE d 5 EXPIRES 6 DEL e")->commit;
  EXPECT_THAT(commit.expiries, testing::ElementsAre(std::nullopt, Expiry::After(3s),
                                                    Expiry::At({4'000}), Expiry::At({6})));
  EXPECT_EQ(commit.ops.size(), 5);
}

TEST(WritePlans, TakeTheFurthestExpiryThatRedisDoes) {
  const Expiry expiry = Plan("PEXPIREAT k 9223372036854775807")->commit.expiries[0].value();
  EXPECT_GT(expiry.Resolve({}, {}), kLatestExpiry - 1s);
}

TEST(WritePlans, SayWhatIsWrong) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"PUT k", "wrong number of arguments for 'put'"},
      {"PUT '' v", "1 to 4096 bytes"},
      {"PUT k v IFVERSION", "ends before"},
      {"PUT k v IFVERSION -1", "not a timestamp"},
      {"PUT k v READAT 1 READAT 2", "syntax error at 'READAT'"},
      {"DELETE k TOKEN ''", "1 to 64 bytes"},
      {"COMMIT TOKEN t", "at least one op"},
      {"COMMIT PUT k v INCR k", "syntax error at 'INCR'"},
      {"SET k v EX 0", "invalid expire time in 'set'"},
      {"SET k v EX 1 PX 1", "syntax error"},
      {"PUT k v PX -1", "invalid expire time in 'put'"},
      {"PUT k v EX 1 KEEPTTL", "syntax error at 'KEEPTTL'"},
      {"DELETE k EX 1", "syntax error at 'EX'"},
      {"COMMIT DEL k EX 1", "syntax error at 'EX'"},
      {"COMMIT PUT k v EX", "ends before"},
      {"EXPIRE k 1 SOON", "Unsupported option 'SOON'"},
      {"SET k v NX XX", "syntax error"},
      {"HSET k f v", "data types are not supported"},
      {R"("no\r\nsuch")", R"(unknown command 'no\r\nsuch')"},
  };
  for (const auto& [line, message] : cases) {
    EXPECT_THAT(Plan(line).error().message, HasSubstr(message)) << line;
  }
}

}  // namespace
}  // namespace varve::resp
