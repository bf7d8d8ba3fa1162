#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/envelope.h"
#include "base/quantities.h"

namespace varve {
namespace {

struct Sample {
  Timestamp ts;
  std::optional<Error> error;
  std::vector<Bytes> values;
  std::variant<Done, Duration> choice;
  bool flag = false;
};

const Sample kSample{{300}, Error{ErrorCode::kTooOld, "x"}, {Bytes("ab"), Bytes()}, 5us, true};

TEST(Codec, WritesFieldsInOrder) {
  EXPECT_EQ(Encode(kSample).view(), std::string_view("\xac\x02\x01\x01\x01x\x02\x02"
                                                     "ab\x00\x01\x05\x01",
                                                     14));
  EXPECT_EQ(Encode(*Decode<Sample>(Encode(kSample))), Encode(kSample));
}

TEST(Codec, RefusesEveryTruncationAndTrailingBytes) {
  const Bytes whole = Encode(kSample);
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_TRUE(Decode<Sample>(whole.Slice(0, size)).Is(ErrorCode::kCorrupt)) << size;
  }
  EXPECT_FALSE(Decode<Sample>(Bytes(std::string(whole.view()) + "x")).ok());
}

struct Older {
  int kept = 0;
  OptionalFields optional_fields;
};

struct Newer {
  int kept = 0;
  OptionalFields optional_fields;
  int first = 9;
};

struct Newest {
  int kept = 0;
  OptionalFields optional_fields;
  int first = 9;
  std::vector<Newer> second;
};

TEST(Codec, OptionalFieldsFollowTheirLength) {
  using std::string_view_literals::operator""sv;
  EXPECT_EQ(Encode(Older{7}).view(), "\7\0"sv);
  EXPECT_EQ(Encode(Newest{.kept = 7, .first = 2, .second = {{.kept = 3, .first = 4}}}).view(),
            "\7\5\2\1\3\1\4"sv);
}

TEST(Codec, OlderReaderSkipsOptionalFieldsThatItDoesNotKnow) {
  const Bytes list = Encode(std::vector<Newest>{{.kept = 1, .first = 2, .second = {{3}}}, {4}});
  EXPECT_EQ(Encode(*Decode<std::vector<Older>>(list)), Encode(std::vector<Older>{{1}, {4}}));
  EXPECT_EQ(Encode(*Decode<std::vector<Newer>>(list)),
            Encode(std::vector<Newer>{{.kept = 1, .first = 2}, {4}}));
}

TEST(Codec, NewerReaderGivesMissingOptionalFieldsTheirDefaults) {
  EXPECT_EQ(Encode(*Decode<std::vector<Newest>>(Encode(std::vector<Older>{{1}, {4}}))),
            Encode(std::vector<Newest>{{.kept = 1, .first = 9}, {.kept = 4, .first = 9}}));
}

TEST(Codec, OptionalFieldMustEndWithinTheirLength) {
  EXPECT_FALSE(Decode<Newer>(Bytes("\7\1\x80\1")).ok());
  EXPECT_FALSE(Decode<Newer>(Bytes("\7\1\x80")).ok());
  EXPECT_FALSE(Decode<Older>(Bytes("\7\2\1")).ok());
  EXPECT_FALSE(Decode<Older>(Bytes("\7")).ok());
}

TEST(Codec, AddedFieldsTakeBytesOnlyUpToTheLastInUse) {
  struct Fields {
    int first = 0;
    std::string second;
  };
  struct Grown {
    Added<Fields> added;
    int old = 7;
  };
  using std::string_view_literals::operator""sv;
  for (const auto& [fields, bytes] : {std::pair{Fields{}, "\7"sv},
                                      {{.first = 5}, "\0\1\5\7"sv},
                                      {{.second = "x"}, "\0\2\0\1x\7"sv}}) {
    EXPECT_EQ(Encode(Grown{{fields}}).view(), bytes);
    const Result<Grown> decoded = Decode<Grown>(Bytes::Copy(bytes));
    ASSERT_TRUE(decoded.ok());
    EXPECT_EQ(decoded->added->first, fields.first);
    EXPECT_EQ(decoded->added->second, fields.second);
  }
  // From a release that has more fields.
  EXPECT_FALSE(Decode<Grown>(Bytes::Copy("\0\3\0\0\1\7"sv)).ok());
}

TEST(Envelope, OpensOnlyUnderItsOwnNameAndCluster) {
  const Bytes object = Seal({1}, "a", kSample);
  EXPECT_TRUE(Unseal<Sample>({1}, "a", object).ok());
  EXPECT_TRUE(Unseal<Sample>({1}, "b", object).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(Unseal<Sample>({2}, "a", object).Is(ErrorCode::kCorrupt));
}

TEST(Envelope, NoticesAnyChangedByte) {
  const Bytes object = Seal({1}, "a", kSample);
  for (size_t i = 0; i < object.size(); ++i) {
    std::string damaged(object.view());
    damaged[i] ^= 1;
    EXPECT_TRUE(Unseal<Sample>({1}, "a", Bytes(damaged)).Is(ErrorCode::kCorrupt)) << i;
  }
}

TEST(Units, ComeBackAsTheyWereWritten) {
  for (const char* text : {"250ms", "2s", "90s", "10m", "1h"}) {
    EXPECT_EQ(FormatDuration(*ParseDuration(text)), text);
  }
  EXPECT_EQ(*ParseSize("64MiB"), 64 * kMiB);
  EXPECT_EQ(*ParseSize("0"), 0U);
  EXPECT_EQ(*ParseDuration("7d"), 7 * 24h);
  EXPECT_EQ(*ParseDuration("1.5d30m"), 36h + 30min);
  for (const char* text : {"", "-1s", "5", "inf", "1 s", "d", "1d5", "1d-1h", "1h2d", "40000d"})
    EXPECT_FALSE(ParseDuration(text).ok()) << text;
  for (const char* text : {"", "-1", "1GB", "99999999999TiB"}) EXPECT_FALSE(ParseSize(text).ok());
}

}  // namespace
}  // namespace varve
