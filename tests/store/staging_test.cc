#include "store/directory/staging.h"

#include "store/directory/directory.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

class TemporaryFiles : public testing::Test {
 protected:
  // Its time is `age` behind this process's wall clock.
  fs::path NewFile(Duration age) {
    fs::path path = directory_ / staging_.Create()->name;
    fs::last_write_time(path, fs::file_time_type::clock::now() - age);
    return path;
  }

  void TidyFor(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += 1s) staging_.Tidy(now_);
  }

  TemporaryDirectory directory_;
  const File root_ = *File::OpenDirectory(directory_.path(), false);
  Staging staging_{root_};
  Instant now_;
};

TEST_F(TemporaryFiles, AreRemovedAfterAMinuteWhateverTheirTimes) {
  const fs::path past = NewFile(1h);
  const fs::path future = NewFile(-1h);
  TidyFor(59s);
  EXPECT_TRUE(fs::exists(past) && fs::exists(future));
  TidyFor(10s);
  EXPECT_FALSE(fs::exists(past) || fs::exists(future));
}

TEST_F(TemporaryFiles, ThatAreAMinuteOldAreRemovedByANewProcessOnceItWrites) {
  const fs::path old = NewFile(2min);
  const fs::path live = NewFile(-1h);
  Directory store(*File::OpenDirectory(directory_.path(), false));
  store.Tidy(now_);
  EXPECT_TRUE(fs::exists(old));
  ASSERT_TRUE(store.Create("first", "bytes", Lane::kLog).ok());
  store.Tidy(now_ + 5s);
  EXPECT_FALSE(fs::exists(old));
  EXPECT_TRUE(fs::exists(live));
}

TEST_F(TemporaryFiles, StayWhileTheyChange) {
  const fs::path file = NewFile(1h);
  for (int write = 0; write < 10; ++write) {
    TidyFor(50s);
    ASSERT_TRUE(fs::exists(file));
    fs::last_write_time(file, fs::last_write_time(file) + 50s);
  }
}

TEST_F(TemporaryFiles, AreStillMadeAfterTheirIdleFolderIsRemoved) {
  const fs::path folder = NewFile(0s).parent_path();
  TidyFor(140s);
  EXPECT_FALSE(fs::exists(folder));
  EXPECT_TRUE(staging_.Create().ok());
}

TEST_F(TemporaryFiles, OfOtherProcessesAreRemovedByAStoreThatGoesOnCreating) {
  Directory store(*File::OpenDirectory(directory_.path(), false));
  ASSERT_TRUE(store.Create("first", "bytes", Lane::kLog).ok());
  const fs::path folder = *fs::directory_iterator(directory_ / ".tmp");
  std::ofstream(folder / "000000000000000a") << "half";
  std::ofstream(directory_ / ".tmp/000000000000000b") << "half";
  for (const Instant end = now_ + 140s; now_ < end; now_ += 1s) store.Tidy(now_);
  EXPECT_TRUE(fs::is_empty(directory_ / ".tmp"));
  EXPECT_TRUE(store.Create("second", "bytes", Lane::kLog).ok());
}

}  // namespace
}  // namespace varve
