#include "store/directory/staging.h"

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

}  // namespace
}  // namespace varve
