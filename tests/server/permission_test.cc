#include "server/commands/permission.h"

#include <gmock/gmock.h>

namespace varve::resp {
namespace {

using testing::ElementsAre;

User ConfinedTo(std::vector<std::string> prefixes, UserRole role = UserRole::kWrite) {
  return {.name = "app", .role = role, .prefixes = std::move(prefixes)};
}

bool Holds(const KeyRange& range, const std::string& key) {
  const auto& [lower, upper, prefix] = range;
  return (!lower || (lower->inclusive ? key >= lower->key : key > lower->key)) &&
         (!upper || (upper->inclusive ? key <= upper->key : key < upper->key));
}

TEST(CommandTable, LetsInOnlyTheCommandsOfALoginWithNoRole) {
  std::vector<std::string_view> names;
  for (const CommandSpec* spec : AllCommands()) {
    if (spec->role == UserRole::kNone) names.push_back(spec->name);
  }
  EXPECT_THAT(names, ElementsAre("auth", "hello", "login", "quit", "reset"));
}

TEST(CommandTable, LetsNoReaderChangeAKey) {
  for (const CommandSpec* spec : AllCommands()) {
    const bool writes_keys =
        std::holds_alternative<Planner>(spec->handler) || (spec->changes() && spec->keys.step != 0);
    EXPECT_TRUE(!writes_keys || spec->role >= UserRole::kWrite) << spec->name;
  }
}

TEST(Permit, RefusesAUserWithPrefixesACommandThatSaysNothingOfItsKeys) {
  constexpr Immediate kRun = [](Call) -> Status { return kOk; };
  const User user = ConfinedTo({"a/"}, UserRole::kAdmin);
  EXPECT_TRUE(Permit(user, {"new", 1, UserRole::kRead, kRun}, {}).Is(ErrorCode::kNoPerm));
  EXPECT_TRUE(Permit(user, {"new", 1, UserRole::kRead, kRun, kKeyless}, {}).ok());
}

TEST(User, ReachesOnlyKeysThatStartWithAPrefix) {
  const User user = ConfinedTo({"a/", "c"});
  for (const char* key : {"a/", "a/1", "c", "cat"}) EXPECT_TRUE(user.Reaches(key)) << key;
  for (const char* key : {"a", "a0", "A/1", "b", "xa/"}) EXPECT_FALSE(user.Reaches(key)) << key;
  EXPECT_FALSE(ConfinedTo({}).Reaches("a"));
}

// Every range over these bounds that is allowed holds no key outside the prefix.
TEST(User, IsAllowedNoRangeWithAKeyBeyondItsReach) {
  std::vector<std::string> words = {""};
  for (size_t i = 0; words[i].size() < 3; ++i) {
    for (const char byte : {'\0', 'a', 'b', '\xff'}) words.push_back(words[i] + byte);
  }
  std::vector<std::optional<Bound>> bounds = {std::nullopt};
  for (const std::string& word : words) {
    if (word.size() < 3) bounds.insert(bounds.end(), {Bound{word, true}, Bound{word, false}});
  }
  for (const char* prefix : {"a", "ab", "a\xff", "\xff"}) {
    const User user = ConfinedTo({prefix});
    for (const auto& lower : bounds) {
      for (const auto& upper : bounds) {
        if (!user.CheckRange({lower, upper}).ok()) continue;
        for (const std::string& key : words) {
          ASSERT_TRUE(!Holds({lower, upper}, key) || user.Reaches(key)) << Quoted(key);
        }
      }
    }
  }
}

TEST(User, IsAllowedARangeWithinOnePrefix) {
  const User user = ConfinedTo({"a/", "c/"});
  EXPECT_TRUE(user.CheckRange({.prefix = "c/"}).ok());
  EXPECT_TRUE(user.CheckRange({.lower = Bound{"0"}, .prefix = "a/7"}).ok());
  EXPECT_TRUE(user.CheckRange({Bound{"a/1"}, Bound{"a/9"}}).ok());
  EXPECT_TRUE(user.CheckRange({Bound{"a/"}, Bound{"a0", false}}).ok());
  EXPECT_FALSE(user.CheckRange({Bound{"a/1"}, Bound{"c/1"}}).ok());
  EXPECT_FALSE(user.CheckRange({.prefix = "a"}).ok());
}

}  // namespace
}  // namespace varve::resp
