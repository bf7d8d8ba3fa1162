#include "layers/filter/filter.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

using testing::HasSubstr;

// What the filter shows of the value, or "no". The answer must not depend on where it is sliced.
std::string Apply(const Filter& filter, std::string_view value) {
  Matcher matcher(filter);
  const auto read = [&](size_t slice) {
    bool matches = true;
    for (size_t at = 0; matches && at <= value.size(); at += slice) {
      matches = matcher.Read(value.substr(at, slice), at + slice > value.size());
    }
    std::string shown = "no";
    if (matches) matcher.Project(shown);
    return shown;
  };
  const std::string whole = read(value.size() + 1);
  for (const size_t slice : {1, 2, 3, 7}) EXPECT_EQ(read(slice), whole) << value;
  return whole;
}

bool Keeps(std::string_view value, const char* field, const char* op, std::string_view operand) {
  Filter filter;
  EXPECT_TRUE(filter.Where(field, op, operand).ok());
  return Apply(filter, value) != "no";
}

// The comparisons by which a field with that JSON meets the operand.
std::string Ops(std::string_view json, std::string_view operand) {
  std::string met;
  for (const char* op : {"=", "!=", "<", "<=", ">", ">="}) {
    if (Keeps(fmt::format(R"({{"a": {}}})", json), "a", op, operand)) met += fmt::format("{} ", op);
  }
  return met;
}

constexpr const char* kEqual = "= <= >= ";
constexpr const char* kLess = "!= < <= ";
constexpr const char* kGreater = "!= > >= ";

std::string Show(std::string_view value, const std::vector<std::string>& fields) {
  Filter filter;
  for (const std::string& field : fields) EXPECT_TRUE(filter.Show(field).ok());
  return Apply(filter, value);
}

TEST(Filter, NumbersCompareExactly) {
  const std::vector<std::vector<std::string>> rising = {{"-1e400"},
                                                        {"-9223372036854775809"},
                                                        {"-9223372036854775808"},
                                                        {"-1.5", "-15e-1"},
                                                        {"-1e-400"},
                                                        {"0", "-0", "0.000", "0e99", "-0.0E-7"},
                                                        {"1e-400"},
                                                        {"0.1", "0.10", "1E-1", "0.001e+2"},
                                                        {"0.10000000000000000000001"},
                                                        {"9"},
                                                        {"10", "1e1", "10.0", "100e-01"},
                                                        {"9007199254740992"},
                                                        {"9007199254740993", "9007199254740993.0"},
                                                        {"18446744073709551616"},
                                                        {"18446744073709551617"},
                                                        {"1e400", "1" + std::string(400, '0')}};
  for (const auto& left : rising) {
    for (const auto& right : rising) {
      const char* unequal = &left < &right ? kLess : kGreater;
      for (const std::string& field : left) {
        const char* expected = &left == &right ? kEqual : unequal;
        EXPECT_EQ(Ops(field, right.back()), expected) << field << " to " << right.back();
        EXPECT_EQ(Ops('"' + field + '"', right.front()), expected) << field;
        EXPECT_EQ(Ops(field, '"' + right.front() + '"'), expected) << field;
      }
    }
  }
}

TEST(Filter, OnlyJsonsOwnSpellingMakesAStringANumber) {
  for (const char* text :
       {"", "07", "+7", " 7", "7 ", "7.", ".7", "7e", "0x7", "7,0", "-", "NaN"}) {
    EXPECT_EQ(Ops(fmt::format("\"{}\"", text), "7"), "") << text;
  }
  EXPECT_EQ(Ops(R"("007")", "007"), kEqual);
  EXPECT_EQ(Ops(R"("\u0037")", "7.0"), kEqual);
}

TEST(Filter, StringsCompareByTheirBytesWithoutEscapes) {
  EXPECT_EQ(Ops(R"("10")", R"("9")"), kLess);
  EXPECT_EQ(Ops(R"("Zo\u00eb \ud83d\ude9a")", "Zoë 🚚"), kEqual);
  EXPECT_EQ(Ops(R"("Zoë")", R"("Zo\u00EB")"), kEqual);
  EXPECT_EQ(Ops(R"("é")", "z"), kGreater);
  EXPECT_EQ(Ops(R"("a\u0000")", "a"), kGreater);
  EXPECT_EQ(Ops(R"("")", ""), kEqual);
  EXPECT_EQ(Ops(R"("[1]")", "[1]"), kEqual);
  EXPECT_EQ(Ops(R"("\"open")", R"("open)"), kEqual);
  EXPECT_EQ(Ops(R"("1 2")", "1 2"), kEqual);
}

TEST(Filter, AFieldOfAnotherTypeMeetsNothing) {
  EXPECT_EQ(Ops("null", "null"), kEqual);
  EXPECT_EQ(Ops("false", "true"), kLess);
  for (const char* json : {"null", "true", "1", R"("x")", "[1]", "{}"}) {
    for (const char* operand : {"null", "true", "1", R"("x")"}) {
      if (std::string_view(json) != operand) EXPECT_EQ(Ops(json, operand), "") << json << operand;
    }
  }
  EXPECT_EQ(Ops(R"("true")", "true"), "");
  EXPECT_FALSE(Keeps(R"({"b":1})", "a", "!=", "1"));
  EXPECT_FALSE(Keeps(R"({"b":1})", "a", "=", "null"));
}

TEST(Filter, APathLeadsThroughObjectsOnly) {
  EXPECT_TRUE(Keeps(R"({"x":{"b":2},"a":{"x":[{"b":3}],"b":1},"b":4})", "a.b", "=", "1"));
  for (const char* value : {R"({"a":[{"b":1}]})", R"({"a.b":1})", R"({"a":1,"b":1})",
                            R"({"x":{"a":{"b":1}}})", R"({"a":{"b":[1]}})", R"({"a":[],"b":1})"}) {
    EXPECT_FALSE(Keeps(value, "a.b", "=", "1")) << value;
  }
  EXPECT_TRUE(Keeps(R"({"a.b":1})", R"(a\.b)", "=", "1"));
  EXPECT_TRUE(Keeps(R"({"a\\":{"\u0062":1}})", R"(a\\.b)", "=", "1"));
  const std::string longest(kMaxFieldBytes, 'n');
  EXPECT_TRUE(
      Keeps(fmt::format(R"({{"{0}":1,"{0}\n{0}":2}})", longest), longest.c_str(), "=", "1"));
}

TEST(Filter, TheLastOfARepeatedNameCounts) {
  EXPECT_TRUE(Keeps(R"({"a":1,"\u0061":2})", "a", "=", "2"));
  EXPECT_FALSE(Keeps(R"({"a":1,"a":2})", "a", "=", "1"));
  EXPECT_FALSE(Keeps(R"({"a":{"b":1},"a":{}})", "a.b", "=", "1"));
  EXPECT_EQ(Show(R"({"a":{"b":1},"a":[2]})", {"a"}), R"({"a":[2]})");
}

TEST(Filter, KeepsNothingButAWholeObject) {
  EXPECT_EQ(Show(" \n{\"a\" : 1}\r\n", {"a"}), R"({"a":1})");
  for (const std::string& value : std::vector<std::string>{
           "", " ", "1", R"([{"a":1}])", R"({"a":1)", R"({"a":1,})", R"({"a":1}x)", R"({"a":1}{})",
           R"({"a":1,"b":01})", R"({"a":1,"b":NaN})", R"({"a":1,"b":tru})", R"({"a":1,"b":"\x"})",
           R"({"a":1,"b":"\ud800"})", "{\"a\":1,\"b\":\"\xff\"}", "{\"a\":1,\"\xc0\xaf\":1}",
           "{\"a\":1,\"b\":\"\n\"}", "\xEF\xBB\xBF{\"a\":1}", R"({"a":1/**/})",
           std::string("{\"a\":1}\0", 8)}) {
    EXPECT_EQ(Show(value, {"a"}), "no") << value;
  }
}

TEST(Filter, NestingIsBounded) {
  const auto nested = [](size_t depth) {
    return R"({"a":1,"b":)" + std::string(depth - 1, '[') + std::string(depth - 1, ']') + "}";
  };
  EXPECT_TRUE(Keeps(nested(kMaxJsonDepth), "a", "=", "1"));
  EXPECT_FALSE(Keeps(nested(kMaxJsonDepth + 1), "a", "=", "1"));
  EXPECT_FALSE(Keeps(nested(1'000'000), "a", "=", "1"));
}

TEST(Filter, ShowsFieldsInTheirNestingAndTheOrderAsked) {
  const char* value =
      R"({"n": 1.50e0, "s": "a\"\u00e9\n", "o": {"x": [1, {"k:": "[", "": {}}, []],)"
      R"( "y": null}, "big": 123456789012345678901234567890})";
  EXPECT_EQ(Show(value, {"s", "gone", "n", "big", "s"}),
            R"({"s":"a\"é\n","n":1.50e0,"big":123456789012345678901234567890})");
  EXPECT_EQ(Show(value, {"o.y", "n.x", "o.gone"}), R"({"o":{"y":null}})");
  EXPECT_EQ(Show(value, {"o.x", "o"}), R"({"o":{"x":[1,{"k:":"[","":{}},[]],"y":null}})");
  EXPECT_EQ(Show(value, {"o.gone"}), "{}");
}

TEST(Filter, BadArgumentsAreNamed) {
  Filter filter;
  const auto refusal = [&](const std::string& field, const char* op, const std::string& value) {
    const Status added = filter.Where(field, op, value);
    return added.ok() ? "OK" : added.error().message;
  };
  EXPECT_THAT(refusal("a", "==", "1"), HasSubstr("no comparison"));
  for (const char* field : {"", ".", "a.", ".a", "a..b"}) {
    EXPECT_THAT(refusal(field, "=", "1"), HasSubstr("empty name"));
  }
  EXPECT_THAT(refusal(std::string(513, 'a'), "=", "1"), HasSubstr("512 bytes"));
  EXPECT_THAT(refusal("a.a.a.a.a.a.a.a.a.a.a.a.a.a.a.a.a", "=", "1"), HasSubstr("16 names"));
  EXPECT_THAT(refusal("a", "=", std::string(4097, 'a')), HasSubstr("4096 bytes"));
  EXPECT_THAT(refusal("a", "=", "1e1000000000"), HasSubstr("exponent"));
  for (size_t i = 0; i < kMaxConditions; ++i) EXPECT_EQ(refusal("a", "=", "1"), "OK");
  EXPECT_THAT(refusal("a", "=", "1"), HasSubstr("64 conditions"));
  for (size_t i = 0; i < kMaxShownFields; ++i) EXPECT_TRUE(filter.Show("a").ok());
  EXPECT_FALSE(filter.Show("a").ok());
}

}  // namespace
}  // namespace varve
