#include <fcntl.h>

#include "store/directory/directory.h"
#include "store/file.h"
#include "tests/store/fake_disk.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::vector<std::string>;

// A node and its directory store, on a fake disk.
class Machine {
 public:
  Machine() {
    std::filesystem::create_directory(disk_);
    Boot();
  }

  BlockingStore* operator->() { return &*store_; }

  void CutPower() {
    store_.reset();
    ::CutPower(disk_.c_str());
    Boot();
  }

  void FailNextSync(const std::string& folder) const {
    ::FailNextSync((url_ + '/' + folder).c_str());
  }
  void RestartNode() { Boot(); }

  // As a node on a file system with no journal.
  void DieInFailedSyncOf(const std::string& name) {
    store_.reset();
    const auto create = [&] {
      Directory directory(*File::OpenDirectory(url_, false), /*unjournalled=*/true);
      FailNextSync(std::filesystem::path(name).parent_path());
      DieAtFailedSync();
      std::ignore = directory.Create(name, name, Lane::kLog);
    };
    EXPECT_EXIT(create(), testing::ExitedWithCode(0), "");
    Boot();
  }

  // What another node leaves if it dies just after its object appears.
  void LeaveUnsynced(const std::string& name) const {
    std::filesystem::create_directories(std::filesystem::path(url_ + '/' + name).parent_path());
    const File file = *File::OpenDirectory(url_, false)->Open(name, O_WRONLY | O_CREAT);
    ASSERT_TRUE(file.Write(0, name).ok() && file.Sync().ok());
  }

  // Those of these objects, each of which held its own name, that are now missing or wrong.
  Names Lost(Names names) {
    std::erase_if(names, [this](const std::string& name) { return store_->Text(name) == name; });
    return names;
  }

 private:
  void Boot() { store_.emplace(StoreOptions{.url = url_, .create_directory = true}); }

  TemporaryDirectory directory_;
  const std::string disk_ = directory_ / "fake-disk";
  const std::string url_ = disk_ + "/new/store";
  std::optional<BlockingStore> store_;
};

// The power fails three times, with creates under way.
Names LostAfterAcknowledgement() {
  Machine machine;
  Names acknowledged;
  for (int epoch = 0; epoch < 3; ++epoch) {
    std::vector<std::pair<std::string, Future<Status>>> creates;
    for (int i = 0; i < 120; ++i) {
      const std::string name = fmt::format("log/{}-{}/{}", epoch, i / 10, i);
      creates.emplace_back(name, machine->async().Create(name, Bytes(name), Lane(i % 3)));
    }
    EXPECT_TRUE(Eventually([&] { return creates[40].second.ready(); }));
    machine.CutPower();
    for (auto& [name, created] : creates) {
      if (created.ready() && created.Take().ok()) acknowledged.push_back(name);
    }
  }
  EXPECT_GE(acknowledged.size(), 3);
  EXPECT_THAT(machine.Lost(machine->Names("")), IsEmpty()) << "an object is visible but not whole";
  return machine.Lost(acknowledged);
}

// A root, and a record in a new epoch's directory, are visible but unsynced.
Names LostAfterFinding(GetOptions options) {
  Machine machine;
  const Names found = {"roots/2", "log/2-b/7"};
  EXPECT_TRUE(machine->Create("roots/1", "bytes").ok());
  for (const std::string& name : found) {
    machine.LeaveUnsynced(name);
    EXPECT_EQ(machine->Text(name, options), name);
  }
  machine.CutPower();
  return machine.Lost(found);
}

TEST(PowerCut, NothingAcknowledgedIsLost) { EXPECT_THAT(LostAfterAcknowledgement(), IsEmpty()); }

TEST(PowerCut, UnsyncedObjectsSurviveOnceADurableGetHasFoundThem) {
  EXPECT_THAT(LostAfterFinding({.durable = true}), IsEmpty());
  EXPECT_THAT(LostAfterFinding({.durable = false}), ElementsAre("roots/2", "log/2-b/7"));
}

TEST(PowerCut, CreateInAnotherNodesUnsyncedDirectorySurvives) {
  Machine machine;
  machine.LeaveUnsynced("log/2-b/7");
  ASSERT_TRUE(machine->Create("log/2-b/8", "log/2-b/8").ok());
  machine.CutPower();
  EXPECT_THAT(machine.Lost({"log/2-b/8"}), IsEmpty());
}

TEST(PowerCut, ObjectWhoseSyncFailedSurvivesOnceAnyNodeHasFoundIt) {
  for (const bool by_its_writer : {true, false}) {
    Machine machine;
    ASSERT_TRUE(machine->Create("blobs/a", "blobs/a").ok());
    machine.FailNextSync("blobs");
    ASSERT_TRUE(machine->Create("blobs/b", "blobs/b").Is(ErrorCode::kUnavailable));
    if (!by_its_writer) machine.RestartNode();
    ASSERT_EQ(machine->Text("blobs/b", {.durable = true}), "blobs/b");
    machine.CutPower();
    EXPECT_THAT(machine.Lost({"blobs/a", "blobs/b"}), IsEmpty());
  }
}

TEST(PowerCut, RecordWhoseWriterDiedInAFailedSyncSurvivesOnceFound) {
  Machine machine;
  ASSERT_TRUE(machine->Create("log/1-a/1", "log/1-a/1").ok());
  machine.DieInFailedSyncOf("log/1-a/2");
  ASSERT_EQ(machine->Text("log/1-a/2", {.durable = true}), "log/1-a/2");
  machine.CutPower();
  EXPECT_THAT(machine.Lost({"log/1-a/1", "log/1-a/2"}), IsEmpty());
}

TEST(PowerCut, FolderWhoseSyncFailedIsNotTrusted) {
  Machine machine;
  ASSERT_TRUE(machine->Create("log/1-a/1", "log/1-a/1").ok());
  machine.FailNextSync("log");
  ASSERT_TRUE(machine->Create("log/2-b/2", "log/2-b/2").Is(ErrorCode::kUnavailable));
  ASSERT_TRUE(machine->Create("log/2-b/2", "log/2-b/2").ok());
  machine.CutPower();
  EXPECT_THAT(machine.Lost({"log/1-a/1", "log/2-b/2"}), IsEmpty());
}

TEST(PowerCut, LargeObjectComesBackWhole) {
  Machine machine;
  const std::string bytes = RandomText(3 * kMiB + 1);
  ASSERT_TRUE(machine->Create("tables/a", bytes, Lane::kBulk).ok());
  machine.CutPower();
  EXPECT_TRUE(machine->Text("tables/a") == bytes);
}

// A bug is planted for a whole process, so each runs in one of its own.
void ExitWithLoss(const char* bug, const std::function<Names()>& lost) {
  setenv("VARVE_PLANTED_BUG", bug, 1);  // NOLINT(concurrency-mt-unsafe): it has no threads yet.
  _exit(lost().empty() ? 0 : 7);
}

TEST(PowerCut, PlantedBugsLoseObjects) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ExitWithLoss("skip_directory_sync", LostAfterAcknowledgement),
              testing::ExitedWithCode(7), "");
  const auto finding = [] { return LostAfterFinding({.durable = true}); };
  EXPECT_EXIT(ExitWithLoss("trust_unsynced_object", finding), testing::ExitedWithCode(7), "");
}

}  // namespace
}  // namespace varve
