#include "custody/confirmed_note.h"

#include <absl/strings/escaping.h>

#include "catalog/identity.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

using testing::HasSubstr;

// A cache directory with a note that release 0.2.0 wrote, and a store that lacks the noted record.
class OldNote : public testing::Test {
 protected:
  static constexpr ClusterId kNoted{0x11079e7b87599ceb};
  static constexpr const char* kRecord = "log/0000000000000001-55ac158fd7963fc2/0000000000000009";

  OldNote() {
    std::ofstream(cache_ / "confirmed")
        << absl::HexStringToBytes("56415256450126ba18c4d52cae6536") << kRecord;
  }

  std::string Verdict(ClusterId in_store, ClusterId restored_from = {}) {
    const TemporaryDirectory directory;
    const std::unique_ptr<Store> store = *OpenStore({.url = directory.path()});
    EXPECT_EQ(Message(loop_.Run(InitCluster(*store, {.id = in_store}, {}))), "OK");
    ConfirmedNote note(cache_.path(), in_store, restored_from);
    std::ignore = loop_.Run(note.Read());
    return Message(loop_.Run(note.Check(*store)));
  }

  EventLoop loop_;
  TemporaryDirectory cache_;
};

TEST_F(OldNote, ShowsThatItsOwnClusterHasLostTheRecord) {
  EXPECT_THAT(Verdict(kNoted), HasSubstr(fmt::format("saw {} confirmed", kRecord)));
}

TEST_F(OldNote, RefusesAnotherCluster) {
  EXPECT_THAT(Verdict({1}), HasSubstr("last served another"));
  EXPECT_THAT(Verdict({1}, /*restored_from=*/{2}), HasSubstr("last served another"));
}

TEST_F(OldNote, GivesWayToAClusterThatWasRestoredFromItsOwn) {
  EXPECT_EQ(Verdict({1}, /*restored_from=*/kNoted), "OK");
  EXPECT_THAT(Verdict(kNoted), HasSubstr("last served cluster 0000000000000001"));
}

}  // namespace
}  // namespace varve
