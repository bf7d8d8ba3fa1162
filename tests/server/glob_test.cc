#include "server/commands/redis/glob.h"

#include <fnmatch.h>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace varve::resp {
namespace {

std::string Draw(const std::vector<std::string>& pieces) {
  std::string text;
  for (int count = *rc::gen::inRange(0, 7); count > 0; --count) text += *rc::gen::elementOf(pieces);
  return text;
}

RC_GTEST_PROP(Glob, AgreesWithTheCLibraryAndItsOwnPrefix, ()) {
  const std::string pattern = Draw({"a", "b", "*", "*", "?", "[ab]", "[^a]", "[a-c]", "\\*"});
  for (int i = 0; i < 20; ++i) {
    const std::string text = Draw({"a", "b", "c", "*"});
    const bool matches = MatchesGlob(pattern, text);
    RC_ASSERT(matches == (fnmatch(pattern.c_str(), text.c_str(), 0) == 0));
    RC_ASSERT(!matches || text.starts_with(GlobPrefix(pattern)));
  }
}

TEST(Glob, ThePrefixEndsAtTheFirstWildcard) { EXPECT_EQ(GlobPrefix("a\\*b?c*"), "a*b"); }

TEST(Glob, ManyStarsDoNotMultiplyTheWork) {
  std::string pattern;
  for (int i = 0; i < 500; ++i) pattern += "a*";
  EXPECT_FALSE(MatchesGlob(pattern + "b", std::string(4096, 'a')));
}

}  // namespace
}  // namespace varve::resp
