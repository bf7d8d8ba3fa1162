#include "server/resp/request_parser.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace varve::resp {
namespace {

using namespace std::string_literals;  // NOLINT(google-build-using-namespace)
using Outcome = RequestParser::Outcome;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Words = std::vector<std::string>;

// What the parser makes of a stream that arrives `piece` bytes at a time. Anything but a request
// appears as one word in angle brackets.
std::vector<Words> Transcript(std::string_view stream, size_t piece = SIZE_MAX,
                              const FrameLimits& limits = {}) {
  RequestParser parser;
  std::vector<Words> seen;
  std::string_view input;
  while (!input.empty() || !stream.empty()) {
    if (input.empty()) {
      input = stream.substr(0, piece);
      stream.remove_prefix(input.size());
    }
    const Outcome outcome = parser.Parse(input, limits);
    if (outcome == Outcome::kIncomplete) continue;
    Words& words = seen.emplace_back();
    for (size_t i = 0; i < parser.request().size(); ++i) words.emplace_back(parser.request()[i]);
    parser.request().Clear();
    if (outcome == Outcome::kSkipped) words.emplace_back("<skipped>");
    if (outcome == Outcome::kNamed) words.emplace_back("<named>");
    if (outcome == Outcome::kHttp) words.emplace_back("<http>");
    if (outcome == Outcome::kMalformed) words.push_back("<" + parser.error() + ">");
    if (outcome == Outcome::kHttp || outcome == Outcome::kMalformed) break;
  }
  return seen;
}

std::string Frame(const Words& words) {
  std::string frame = "*" + std::to_string(words.size()) + "\r\n";
  for (const auto& word : words) {
    frame += "$" + std::to_string(word.size()) + "\r\n" + word + "\r\n";
  }
  return frame;
}

auto FailsWith(const std::string& reason) { return ElementsAre(ElementsAre(HasSubstr(reason))); }

RC_GTEST_PROP(RequestParser, ReadsAnyRequestsHoweverTheyAreSplit, (std::vector<Words> requests)) {
  std::erase_if(requests, [](const Words& words) { return words.empty(); });
  std::string stream;
  for (const Words& words : requests) stream += Frame(words);
  RC_ASSERT(Transcript(stream, *rc::gen::inRange<size_t>(1, 200)) == requests);
}

RC_GTEST_PROP(RequestParser, JudgesNoiseAlikeHoweverItIsSplit, ()) {
  const Words pieces = {"*", "$", "\r\n", "\n", "\r", "0", "1", "2", "-1", "a", " ", "\"", "\\"};
  std::string stream;
  for (const auto& piece : *rc::gen::container<Words>(rc::gen::elementOf(pieces))) stream += piece;
  RC_ASSERT(Transcript(stream, 1) == Transcript(stream));
}

TEST(RequestParser, KeepsLargeAndSmallArgumentsApart) {
  const Words words = {"MSET", "a", std::string(100'000, 'x'), "", std::string(4'000, '\0'), "b"};
  EXPECT_THAT(Transcript(Frame(words), 1'000), ElementsAre(words));
}

TEST(RequestParser, ALargeValueOutlivesItsRequestWithoutACopy) {
  const std::string value(1 * kMiB, 'v');
  const std::string frame = Frame({"SET", "k", value});
  std::string_view input = frame;
  RequestParser parser;
  ASSERT_EQ(parser.Parse(input, {}), Outcome::kRequest);
  const Bytes kept = parser.request().Value(2);
  EXPECT_EQ(kept.data(), parser.request()[2].data());
  parser.request().Clear();
  EXPECT_EQ(kept.view(), value);
}

TEST(RequestParser, SplitsInlineCommandsAsRedisDoes) {
  EXPECT_THAT(Transcript("PING\r\n  SET\ta  \"b \\x00\\n\\\"\" 'it\\'s \\n' \"\"\n"),
              ElementsAre(Words{"PING"}, Words{"SET", "a", "b \0\n\""s, "it's \\n", ""}));
  EXPECT_THAT(Transcript("GET \"a\r\n"), FailsWith("unbalanced quotes"));
  EXPECT_THAT(Transcript("GET 'a'b\r\n"), FailsWith("unbalanced quotes"));
}

TEST(RequestParser, IgnoresEmptyRequests) {
  EXPECT_THAT(Transcript("\r\n\n  \r\n*0\r\n*-1\r\n"), IsEmpty());
}

TEST(RequestParser, NamesWhatIsWrongWithAFrame) {
  EXPECT_THAT(Transcript("*x\r\n"), FailsWith("invalid multibulk length"));
  EXPECT_THAT(Transcript("*1\n"), FailsWith("invalid multibulk length"));
  EXPECT_THAT(Transcript("*1\r\n:1"), FailsWith("expected '$', got ':'"));
  EXPECT_THAT(Transcript("*1\r\n$-1\r\n"), FailsWith("invalid bulk length"));
  EXPECT_THAT(Transcript("*1\r\n$99999999999999999999\r\n"), FailsWith("invalid bulk length"));
  EXPECT_THAT(Transcript("*1\r\n$1\r\nab"), FailsWith("does not end where"));
  EXPECT_THAT(Transcript("*" + std::string(100, '1')), FailsWith("too big header"));
}

TEST(RequestParser, RefusesAFramePastALimitFromItsHeaderBeforeLogin) {
  EXPECT_THAT(Transcript("*1\r\n$4096\r\n", 1, kLimitsBeforeLogin), IsEmpty());
  EXPECT_THAT(Transcript("*1\r\n$4097\r\n", 1, kLimitsBeforeLogin), FailsWith("the limit is 4096"));
  EXPECT_THAT(Transcript("*11\r\n", 1, kLimitsBeforeLogin), FailsWith("the limit is 10"));
  EXPECT_THAT(Transcript(Frame(Words(3, std::string(4'000, 'a'))), 1, kLimitsBeforeLogin),
              FailsWith("8192 for the request"));
}

TEST(RequestParser, RefusesALongInlineCommand) {
  EXPECT_THAT(Transcript(std::string(65 * kKiB, 'a')), FailsWith("too big inline"));
}

TEST(RequestParser, SkipsARequestPastALimitFromItsHeader) {
  EXPECT_THAT(Transcript("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$2000000000\r\n"),
              ElementsAre(Words{"SET", "<skipped>"}));
}

TEST(RequestParser, SkipsARequestPastALimitAndReadsTheNext) {
  const std::string stream = Frame({"WATCH", "longer", "k"}) + Frame({"GET", "k"});
  for (const FrameLimits& limits : {FrameLimits{.argument_bytes = 5}, {.request_bytes = 11}}) {
    EXPECT_THAT(Transcript(stream, 3, limits),
                ElementsAre(Words{"WATCH", "<skipped>"}, Words{"GET", "k"}));
  }
  EXPECT_THAT(Transcript(stream, 3, {.arguments = 2}),
              ElementsAre(Words{"", "<skipped>"}, Words{"WATCH", "<named>"}, Words{"GET", "k"}));
  EXPECT_THAT(Transcript(stream, 3, {.arguments = 3, .argument_bytes = 6, .request_bytes = 12}),
              ElementsAre(Words{"WATCH", "longer", "k"}, Words{"GET", "k"}));
}

TEST(RequestParser, TakesExactlyAsManyArgumentsAsTheManualSays) {
  const Words most(131'072, "k");
  EXPECT_TRUE(Transcript(Frame(most)) == std::vector<Words>{most});
  EXPECT_THAT(Transcript(Frame(Words(most.size() + 1, "k")) + Frame({"PING"})),
              ElementsAre(Words{"", "<skipped>"}, Words{"k", "<named>"}, Words{"PING"}));
}

TEST(RequestParser, RefusesTooManyArgumentsAsSoonAsTheirCountArrives) {
  EXPECT_THAT(Transcript("*2000000000\r\n"), ElementsAre(Words{"", "<skipped>"}));
}

TEST(RequestParser, RefusesARequestOnceThoughItPassesSeveralLimits) {
  const std::string stream = Frame({"long name", "long argument", "v"}) + Frame({"PING"});
  EXPECT_THAT(Transcript(stream, 3, {.arguments = 2, .argument_bytes = 4}),
              ElementsAre(Words{"", "<skipped>"}, Words{"", "<named>"}, Words{"PING"}));
}

TEST(RequestParser, JudgesTheManualsSizesFromTheHeader) {
  const auto is_oversized = [](const std::string& stream) {
    RequestParser parser;
    std::string_view input = stream;
    const Outcome outcome = parser.Parse(input, {});
    EXPECT_EQ(outcome, parser.request().oversized() ? Outcome::kSkipped : Outcome::kIncomplete);
    return parser.request().oversized();
  };
  EXPECT_FALSE(is_oversized("*1\r\n$67108864\r\n"));
  EXPECT_TRUE(is_oversized("*1\r\n$67108865\r\n"));
  EXPECT_EQ(FrameLimits{}.request_bytes, 128 * kMiB);
}

TEST(RequestParser, SkipsARequestThatHasNoRoomAndReadsTheNext) {
  const std::string stream = Frame({"SET", std::string(200, 'k'), "v"}) + Frame({"PING"});
  EXPECT_THAT(Transcript(stream, 7, {.room_bytes = 100}),
              ElementsAre(Words{"SET", "<skipped>"}, Words{"PING"}));
}

TEST(RequestParser, StopsAtTheFirstLineOfHttp) {
  for (const auto* line :
       {"PUT /key HTTP/1.1\r\n", "GET / HTTP/1.0\n", "POST /\r\n", "host: a\n"}) {
    EXPECT_THAT(Transcript(line), ElementsAre(Words{"<http>"})) << line;
  }
  const Words framed = {"PUT", "/key", "HTTP/1.1"};
  EXPECT_THAT(Transcript(Frame(framed)), ElementsAre(framed));
}

}  // namespace
}  // namespace varve::resp
