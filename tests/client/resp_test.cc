#include "client/resp.h"

#include <gmock/gmock.h>

#include "client/scan.h"

namespace varve::client {
namespace {

using testing::HasSubstr;

constexpr std::string_view kPage =
    "*3\r\n:17\r\n$1\r\nb\r\n*2\r\n"
    "*3\r\n$1\r\na\r\n$6\r\n\r\n*9\r\n\r\n:5\r\n"
    "*3\r\n$1\r\nb\r\n$-1\r\n:6\r\n";

TEST(Request, CarriesAnyBytes) {
  std::string out;
  AppendRequest(out, std::vector<std::string_view>{"PUT", "a\r\n", ""});
  EXPECT_EQ(out, "*3\r\n$3\r\nPUT\r\n$3\r\na\r\n\r\n$0\r\n\r\n");
}

TEST(Framer, FindsTheEndOfAReplyThatArrivesByteByByte) {
  const std::string bytes = std::string(kPage) + ":1\r\n";
  ReplyFramer framer;
  for (size_t size = 0; size < kPage.size(); ++size) {
    ASSERT_EQ(*framer.Measure(std::string_view(bytes).substr(0, size)), 0) << size;
  }
  EXPECT_EQ(*framer.Measure(bytes), kPage.size());
  EXPECT_EQ(*framer.Measure(":1\r\n"), 4);
}

TEST(Framer, RefusesWhatIsNotResp) {
  for (const char* bytes :
       {"HTTP/1.1 400 Bad Request\r\n", "\r\n", "$x\r\n", "*-2\r\n", "$99999999999\r\n"}) {
    EXPECT_FALSE(ReplyFramer().Measure(bytes).ok()) << bytes;
  }
  EXPECT_FALSE(ReplyFramer().Measure(std::string(kMiB, '+')).ok());
}

TEST(ErrorReply, GetsTheCodeOfItsFirstWord) {
  for (const ErrorCode code :
       {ErrorCode::kInvalid, ErrorCode::kTooOld, ErrorCode::kFuture, ErrorCode::kLagging,
        ErrorCode::kConflict, ErrorCode::kNoLeader, ErrorCode::kOverloaded, ErrorCode::kUnknown,
        ErrorCode::kUnavailable, ErrorCode::kCorrupt, ErrorCode::kNoPin}) {
    const Error error = ReplyOrError(fmt::format("-{} and why\r\n", ErrorWord(code))).error();
    EXPECT_EQ(error.code, code);
    EXPECT_EQ(error.message, "and why");
  }
}

TEST(ErrorReply, KeepsAWordThatHasNoCode) {
  const Error error = ReplyOrError("-NOAUTH log in\r\n").error();
  EXPECT_EQ(error.code, ErrorCode::kInvalid);
  EXPECT_EQ(error.message, "NOAUTH log in");
}

TEST(Page, GivesItsRowsInPlace) {
  const Page page = *ParsePage(Bytes::Copy(kPage));
  EXPECT_EQ(page.ts, Timestamp{17});
  EXPECT_EQ(page.next, "b");
  ASSERT_EQ(page.rows.size(), 2);
  EXPECT_EQ(page.rows[0].value, "\r\n*9\r\n");
  EXPECT_EQ(page.rows[1].key, "b");
  EXPECT_EQ(page.rows[1].version, Timestamp{6});
}

TEST(Page, OfAnotherShapeIsAnError) {
  for (const char* reply : {":1\r\n", "*3\r\n:1\r\n$-1\r\n*-1\r\n", "*2\r\n:1\r\n$-1\r\n",
                            "*3\r\n:1\r\n$-1\r\n*1\r\n*3\r\n$-1\r\n$-1\r\n:1\r\n"}) {
    EXPECT_THAT(ParsePage(Bytes::Copy(reply)).error().message, HasSubstr("unexpected shape"));
  }
}

}  // namespace
}  // namespace varve::client
