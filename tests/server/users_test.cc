#include <gmock/gmock.h>

#include "server/access/accounts.h"
#include "server/access/ownership.h"
#include "server/access/users_file.h"

namespace varve {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::string ProblemWith(std::string_view text) {
  const auto users = ParseUsers(text);
  return users.ok() ? "none" : users.error().message;
}

TEST(UsersFile, IsReadAsWindowsSavesIt) {
  const auto users = ParseUsers(
      "\xef\xbb\xbf[app]\r\nrole = \"write\"\r\npasswords = [\r\n  \"old\",\r\n  'new',\r\n]\r\n"
      "prefixes = [\"a/\", \"b/\"]\r\n\r\n# Ours\r\n[\"ann.lee\"]\r\nrole = \"admin\"\r\n"
      "passwords = [\"x\"]");
  ASSERT_TRUE(users.ok()) << users.error().message;
  ASSERT_EQ(users->size(), 2);
  EXPECT_EQ(users->front().name, "ann.lee");
  EXPECT_TRUE(users->front().unlimited());
  EXPECT_EQ(users->back().role, UserRole::kWrite);
  EXPECT_THAT(users->back().passwords, ElementsAre("old", "new"));
  EXPECT_THAT(users->back().prefixes, testing::Optional(ElementsAre("a/", "b/")));
}

TEST(UsersFile, GivesNoKeysForAnEmptyListOfPrefixes) {
  EXPECT_FALSE(ParseUsers("[a]\nrole='read'\npasswords=['x']\nprefixes=[]")->front().Reaches("k"));
}

TEST(UsersFile, NamesEachMistakeAndNoPassword) {
  const std::vector<std::pair<std::string, std::string>> mistakes = {
      {"", "no users"},
      {std::string("\xff\xfe[\0a\0]\0", 8), "UTF-16"},
      {"[a]\nrole = 'read'\npasswords = ['sesame\xe9']", "UTF-8"},
      {"[a]\nrole = 'read'\npasswords = [“sesame”]", "line 3 is not TOML"},
      {"[a]\nrole = 'read'\npasswords = [tsesame]", "line 3 is not TOML"},
      {"[a]\nrole = 'read'\npasswords = 'sesame'", "line 3: passwords must be a list"},
      {"[a]\nrole = 'read'\npasswords = [1234]", "in quotes"},
      {"[a]\nrole = 'read'\npasswords = ['']", "1 to 512 bytes"},
      {"[a]\nrole = 'read'\npasswords = []", "has no passwords"},
      {"[a]\npasswords = ['sesame']", "has no role"},
      {"[a]\nrole = 'none'", "line 2: role must be"},
      {"[a]\nrole = 'read'\npasswords = ['sesame']\nprefix = ['a/']", "no 'prefix'"},
      {"[a]\nrole = 'read'\npasswords = ['sesame']\nprefixes = ['']", "line 4: each of the"},
      {"[users.a]\nrole = 'read'", "write [a]"},
      {"role = 'read'", "headed [NAME]"},
      {"[':node']\nrole = 'read'", "no space or colon"},
      {"[a]\n[a]", "redefine"},
      {std::string(kMaxUsersFileBytes + 1, '\n'), "it has over"},
  };
  for (const auto& [text, cause] : mistakes) {
    EXPECT_THAT(ProblemWith(text), testing::AllOf(HasSubstr(cause), Not(HasSubstr("ses"))));
  }
}

TEST(UsersFile, RefusesTwoNamesThatWouldSharePins) {
  std::string text;
  std::set<uint32_t> marks;
  for (bool distinct = true; distinct;) {
    const std::string name = fmt::format("u{}", marks.size());
    text += fmt::format("[{}]\nrole='read'\npasswords=['x']\n", name);
    distinct = marks.insert(PinMarkOf(name)).second;
  }
  EXPECT_THAT(ProblemWith(text), HasSubstr("would share pins"));
}

TEST(Login, FollowsItsUsersRightsAndOutlastsItsPassword) {
  Accounts accounts({{"app", UserRole::kWrite, {"old"}}});
  Login login(accounts);
  EXPECT_TRUE(login.needed());
  login.Begin(accounts.CheckPassword("app", "old").value());
  accounts.Replace({{"app", UserRole::kRead, {"new"}}});
  login.Refresh();
  EXPECT_EQ(login.user().role, UserRole::kRead);
  EXPECT_FALSE(accounts.CheckPassword("app", "old"));
}

TEST(Login, GivesNothingToTheNextUserOfARemovedName) {
  Accounts accounts({{"app", UserRole::kRead, {"first"}}});
  Login login(accounts);
  login.Begin(accounts.CheckPassword("app", "first").value());
  accounts.Replace({{"other", UserRole::kRead, {"x"}}});
  for (int reload = 0; reload < 2; ++reload) {
    accounts.Replace({{"app", UserRole::kAdmin, {"second"}}});
    login.Refresh();
    EXPECT_EQ(login.user().role, UserRole::kNone);
  }
}

TEST(Tokens, OfOneUserCannotBeSentByAnother) {
  const auto own = [](std::string name, std::string token) {
    MakeTokenOwn({std::move(name)}, token);
    return token;
  };
  const std::string longest(kMaxTokenBytes, 't');
  EXPECT_EQ(own("default", longest), longest);
  EXPECT_EQ(own("app", ""), "");
  EXPECT_LE(own("app", longest).size(), kMaxTokenBytes);
  EXPECT_NE(own("app", "t"), own("other", "t"));
  EXPECT_NE(own("default", own("app", "t")), own("app", "t"));
}

}  // namespace
}  // namespace varve
