#include <linux/magic.h>
#include <sys/sysmacros.h>

#include "store/backend.h"
#include "store/directory/mount.h"
#include "store/open_files.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DirectoryStore : public testing::Test {
 protected:
  size_t OpenObjects() const {
    return std::ranges::count_if(fs::directory_iterator("/proc/self/fd"), [&](const auto& fd) {
      std::error_code closed;
      return fs::read_symlink(fd, closed).string().starts_with(directory_ / "tables/");
    });
  }

  TemporaryDirectory directory_;
  std::fstream other_end_;  // Of a pipe, open until the store's threads have ended.
  BlockingStore store_{{.url = directory_.path()}};
};

TEST_F(DirectoryStore, MissingDirectoryIsMadeOnlyOnRequest) {
  const std::string url = directory_ / "a/b/";
  EXPECT_THAT(Message(OpenStore({.url = url})), HasSubstr("a/b/: No such file or directory"));
  EXPECT_TRUE(OpenStore({.url = url, .create_directory = true}).ok());
  EXPECT_TRUE(fs::is_directory(url));
}

TEST_F(DirectoryStore, BulkCreatesKeepToThePaceAndHoldUpNothingElse) {
  const std::string table = RandomText(kMiB);
  store_.async().PaceBulk(4 * kMiB);
  const auto began = std::chrono::steady_clock::now();
  ASSERT_EQ(Message(store_.Create("tables/a", table, Lane::kBulk)), "OK");
  EXPECT_GT(std::chrono::steady_clock::now() - began, 150ms);

  store_.async().PaceBulk(kMiB);
  const Bytes large(RandomText(32 * kMiB));
  std::vector<Future<Status>> crawling;
  for (const char* name : {"tables/b", "tables/c", "tables/d"}) {
    crawling.push_back(store_.async().Create(name, large, Lane::kCompaction));
  }
  EXPECT_EQ(Message(store_.Create("log/1-a/1", table, Lane::kLog)), "OK");
  EXPECT_EQ(store_.Get("tables/a", {.lane = Lane::kBulk})->view(), table);
  EXPECT_TRUE(std::ranges::none_of(crawling, &Future<Status>::ready));
}

TEST_F(DirectoryStore, BadUrlsAreRefused) {
  std::ofstream(directory_ / "file") << "bytes";
  EXPECT_THAT(Message(OpenStore({.url = directory_ / "file"})), HasSubstr("Not a directory"));
  for (const char* url : {"", "gs://bucket", "file://relative"}) {
    EXPECT_THAT(Message(OpenStore({.url = url})), HasSubstr("is not a store"));
  }
}

TEST_F(DirectoryStore, RemovedFolderIsMadeAgainUnlessItHeldRecords) {
  ASSERT_TRUE(store_.Create("blobs/a", "bytes").ok() && store_.Delete({"blobs/a"}).ok());
  fs::remove(directory_ / "blobs");
  EXPECT_EQ(Message(store_.Create("blobs/b", "bytes")), "OK");

  ASSERT_TRUE(store_.Create("log/1-a/1", "bytes").ok());
  fs::remove_all(directory_ / "log/1-a");
  EXPECT_TRUE(store_.Create("log/1-a/2", "bytes").Is(ErrorCode::kUnavailable));
}

TEST_F(DirectoryStore, RememberedAbsenceEndsWithTheNameOrTheDirectory) {
  const std::string root = directory_ / "store";
  BlockingStore looker({.url = root, .create_directory = true});
  BlockingStore rival({.url = root});
  const std::string absent = looker.Look("epochs/1");
  EXPECT_EQ(looker.Look("epochs/1"), absent);
  ASSERT_TRUE(rival.Create("epochs/1", "claim").ok());
  EXPECT_NE(looker.Look("epochs/1"), absent);

  EXPECT_EQ(looker.Look("epochs/2"), absent);
  fs::rename(root, directory_ / "moved");
  fs::create_directory(root);
  EXPECT_THAT(looker.Look("epochs/2"), HasSubstr("no longer at"));
}

TEST_F(DirectoryStore, LookThatFailsDoesNotFindAbsent) {
  fs::create_symlink("claim", directory_ / "claim");
  EXPECT_THAT(store_.Look("claim/2"), HasSubstr("symbolic links"));
}

TEST_F(DirectoryStore, LookFindsNothingAbsentInADirectoryThatWasReplaced) {
  BlockingStore store({.url = directory_ / "store", .create_directory = true});
  fs::rename(directory_ / "store", directory_ / "aside");
  fs::create_directory(directory_ / "store");
  EXPECT_THAT(store.Look("claim/2"), HasSubstr("no longer at"));
}

TEST_F(DirectoryStore, DeleteGoesOnPastAnObjectThatStays) {
  ASSERT_TRUE(store_.Create("blobs/a/b", "bytes").ok() && store_.Create("blobs/c", "bytes").ok());
  EXPECT_THAT(Message(store_.Delete({"blobs/a", "blobs/c"})), HasSubstr("blobs/a"));
  EXPECT_THAT(store_.Names(""), ElementsAre("blobs/a/b"));
}

TEST_F(DirectoryStore, OthersHaveNoAccess) {
  ASSERT_TRUE(store_.Create("log/1/2", "bytes").ok());
  for (const auto& entry : fs::recursive_directory_iterator(directory_.path())) {
    EXPECT_EQ(entry.status().permissions() & fs::perms::others_all, fs::perms::none) << entry;
  }
}

TEST_F(DirectoryStore, TemporaryFilesAreNeverListed) {
  ASSERT_TRUE(store_.Create("cluster", "bytes").ok());
  std::ofstream(directory_ / ".tmp/000000000000000a") << "half";
  EXPECT_THAT(store_.Names(""), ElementsAre("cluster"));
}

TEST_F(DirectoryStore, WriterWhoseTemporaryFileIsRemovedStartsAgain) {
  const Bytes bytes(RandomText(8 * kMiB));
  ASSERT_TRUE(store_.Create("first", "bytes").ok());
  const auto remove_one = [this] {
    std::error_code gone;
    for (const auto& entry : fs::recursive_directory_iterator(directory_ / ".tmp")) {
      if (entry.is_regular_file(gone) && fs::remove(entry, gone)) return true;
    }
    return false;
  };
  // A create may end before its file is seen.
  for (bool removed = false; !removed;) {
    ASSERT_TRUE(store_.Delete({"tables/a"}).ok());
    auto created = store_.async().Create("tables/a", bytes, Lane::kBulk);
    while (!removed && !created.ready()) removed = remove_one();
    ASSERT_EQ(Message(store_.Wait(std::move(created))), "OK");
  }
  EXPECT_TRUE(store_.Text("tables/a") == bytes.view());
}

TEST_F(DirectoryStore, FailedWriteNamesItsCauseLeavesNothingAndPasses) {
  {
    const Limit small_disk(RLIMIT_FSIZE, kMiB);
    const Status created = store_.Create("tables/a", RandomText(2 * kMiB));
    EXPECT_TRUE(created.Is(ErrorCode::kUnavailable));
    EXPECT_THAT(Message(created), HasSubstr("File too large"));
  }
  EXPECT_THAT(store_.Names(""), IsEmpty());
  for (const auto& folder : fs::directory_iterator(directory_ / ".tmp")) {
    EXPECT_TRUE(fs::is_empty(folder));
  }
  EXPECT_TRUE(store_.Create("tables/a", RandomText(2 * kMiB)).ok());
}

TEST_F(DirectoryStore, TableThatAnotherNodeDeletesIsClosed) {
  ASSERT_TRUE(store_.Create("tables/a", "bytes").ok());
  ASSERT_EQ(store_.Text("tables/a", {.size = 2}), "by");
  ASSERT_EQ(OpenObjects(), 1);
  fs::remove(directory_ / "tables/a");
  EXPECT_TRUE(Eventually([&] { return OpenObjects() == 0; }));
  EXPECT_TRUE(store_.Get("tables/a", {.size = 2}).Is(ErrorCode::kNotFound));
}

TEST_F(DirectoryStore, RecordThatAnotherNodeDeletesIsMissingAtOnce) {
  ASSERT_TRUE(store_.Create("log/1/1", "bytes").ok());
  ASSERT_EQ(store_.Text("log/1/1", {.size = 2}), "by");
  fs::remove(directory_ / "log/1/1");
  EXPECT_TRUE(store_.Get("log/1/1", {.size = 2}).Is(ErrorCode::kNotFound));
}

TEST_F(DirectoryStore, OpenTablesStayWithinAnEighthOfTheDescriptors) {
  const Limit few(RLIMIT_NOFILE, 256);
  BlockingStore store({.url = directory_.path()});
  fs::create_directory(directory_ / "tables");
  for (int i = 0; i < 300; ++i) {
    const std::string name = fmt::format("tables/{}", i);
    std::ofstream(directory_ / name) << name;
    ASSERT_EQ(store.Text(name), name);
  }
  EXPECT_TRUE(Eventually([&] { return OpenObjects() <= 32; }));
}

TEST_F(DirectoryStore, FilesInUseStayOpenWhileManyOthersAreReadOnce) {
  const Limit few(RLIMIT_NOFILE, 4096);
  OpenFiles files;
  const File root = *File::OpenDirectory(directory_.path(), false);
  const auto open = [&](int number) {
    const std::string name = fmt::to_string(number);
    if (!fs::exists(directory_ / name)) std::ofstream(directory_ / name) << name;
    return *files.Open(root, name);
  };
  std::vector<std::shared_ptr<const File>> in_use(16);
  for (int i = 0; i < 16; ++i) in_use[i] = open(i);
  for (int once = 16; once < 3000; ++once) {
    open(once);
    ASSERT_EQ(open(once % 16), in_use[once % 16]);
  }
}

TEST_F(DirectoryStore, StalledLaneRefusesRequestsAndSparesTheLog) {
  // Opening a pipe waits for its other end.
  ASSERT_EQ(mkfifo((directory_ / "pipe").c_str(), 0600), 0);
  for (size_t i = 0; i < kMaxWaitingRequests; ++i) std::ignore = store_.async().Get("pipe", {});
  EXPECT_TRUE(Eventually([&] {
    auto refused = store_.async().Get("pipe", {});
    return refused.ready() && refused.Take().Is(ErrorCode::kUnavailable);
  }));
  EXPECT_TRUE(store_.Create("log/1/1", "bytes").ok());
  other_end_.open(directory_ / "pipe");
  EXPECT_TRUE(Eventually([&] { return store_.Get("log/1/1").ok(); }));
}

TEST_F(DirectoryStore, RequestsAreDelayedAndCounted) {
  BlockingStore distant({.url = directory_.path(), .delay = 50ms});
  const uint64_t read = CounterTotal("store_read_bytes");
  const uint64_t creates = CounterTotal("store_creates");
  const auto start = std::chrono::steady_clock::now();
  ASSERT_TRUE(distant.Create("a", "bytes").ok());
  EXPECT_EQ(distant.Text("a"), "bytes");
  EXPECT_GE(std::chrono::steady_clock::now() - start, 100ms);
  EXPECT_EQ(CounterTotal("store_read_bytes"), read + 5);
  EXPECT_EQ(CounterTotal("store_creates"), creates + 1);
}

TEST_F(DirectoryStore, ATailNeedsADelayThatIsNoLonger) {
  const auto open = [&](Duration delay, Duration tail) {
    return OpenStore({.url = directory_.path(), .delay = delay, .tail = tail});
  };
  EXPECT_TRUE(open(0s, 5ms).Is(ErrorCode::kInvalid));
  EXPECT_TRUE(open(6ms, 5ms).Is(ErrorCode::kInvalid));
  BlockingStore uneven({.url = directory_.path(), .delay = 1ms, .tail = 5ms});
  ASSERT_TRUE(uneven.Create("a", "bytes").ok());
  EXPECT_EQ(uneven.Text("a"), "bytes");
}

TEST(Mount, NfsMustAskItsServerAboutMissingFilesAndForListings) {
  const auto verdict = [](std::string_view options, int minor = 52) {
    const std::string mounts = fmt::format(
        "61 25 0:51 / /a rw,relatime - nfs4 host:/a rw,vers=4.2,lookupcache=none\n"
        "62 25 0:52 / /b rw,relatime shared:7 - nfs4 host:/b rw,vers=4.2,{}\n",
        options);
    return Message(JudgeMount("/b/store", NFS_SUPER_MAGIC, makedev(0, minor), mounts));
  };
  EXPECT_EQ(verdict("lookupcache=pos,hard"), "OK");
  EXPECT_EQ(verdict("lookupcache=none"), "OK");
  EXPECT_THAT(verdict("hard,local_lock=none"), HasSubstr("lookupcache=positive"));
  EXPECT_THAT(verdict("nocto,lookupcache=pos"), HasSubstr("nocto"));
  EXPECT_THAT(verdict("lookupcache=none,softreval"), HasSubstr("softreval"));
  EXPECT_THAT(verdict("lookupcache=pos", /*minor=*/5), HasSubstr("NFS"));
}

TEST(Mount, OnlyKnownKindsAreAccepted) {
  const auto verdict = [](uint32_t type) { return Message(JudgeMount("/store", type, 0, "")); };
  EXPECT_EQ(verdict(XFS_SUPER_MAGIC), "OK");
  EXPECT_EQ(verdict(BTRFS_SUPER_MAGIC), "OK");
  EXPECT_EQ(verdict(OVERLAYFS_SUPER_MAGIC), "OK");
  EXPECT_THAT(verdict(CIFS_SUPER_MAGIC), HasSubstr("SMB"));
  EXPECT_THAT(verdict(SMB2_SUPER_MAGIC), HasSubstr("SMB"));
  EXPECT_THAT(verdict(V9FS_MAGIC), HasSubstr("9p"));
  EXPECT_THAT(verdict(CEPH_SUPER_MAGIC), HasSubstr("CephFS"));
  EXPECT_THAT(verdict(AFS_FS_MAGIC), HasSubstr("does not know (type 0x6b414653)"));
}

TEST(Mount, AnOverlayMustSync) {
  for (const char* option : {"volatile", "fsync=volatile"}) {
    const std::string mounts = fmt::format("61 25 0:51 / /a rw - overlay overlay rw,{}\n", option);
    EXPECT_THAT(Message(JudgeMount("/a/store", OVERLAYFS_SUPER_MAGIC, makedev(0, 51), mounts)),
                HasSubstr("ignores every sync"));
  }
}

TEST(Mount, AnyKindMayBeRead) {
  EXPECT_THAT(Message(OpenStore({.url = "/proc/self"})), HasSubstr("does not know"));
  EXPECT_EQ(Message(OpenStore({.url = "/proc/self", .only_reads = true})), "OK");
}

}  // namespace
}  // namespace varve
