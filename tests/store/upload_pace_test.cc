#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cmath>
#include <random>

#include "store/s3/upload_rate.h"
#include "store/upload_turns.h"
#include "tests/store/s3_servers.h"

namespace varve {
namespace {

constexpr double kLink = 50e6;
constexpr StoreTuning kTuning;

// Uploads that send all they may, and a log that creates a record every 5 ms, behind one queue.
class SharedLink {
 public:
  // With a `tail`, the store's p99 is that many times its median, and records are further apart.
  explicit SharedLink(Duration store_time, double tail = 1)
      : store_time_(store_time), spread_(std::log(tail) / 2.326) {
    Run(1s, /*uploading=*/false);
  }

  void Run(Duration length, bool uploading = true) {
    uploaded_ = 0;
    longest_queue_ = 0s;
    for (const Instant end = now_ + length; now_ < end; now_ += 5ms) {
      // TCP holds the uploads to twice the link.
      const double bytes = uploading ? std::min(rate.Allowed(now_), 2 * kLink) / 200 : 0;
      rate.OnUploaded(static_cast<size_t>(bytes));
      uploaded_ += bytes / (length / 1.0s);
      free_at_ = std::max(free_at_, now_) + std::chrono::round<Duration>(1.0s * bytes / kLink);
      longest_queue_ = std::max(longest_queue_, Elapsed(now_, free_at_));
      if (spread_ == 0 || (now_ - Instant{}) % 25ms == 0s) {
        answers_.emplace(free_at_ + StoreTime(), rate.OnLogCreate(now_, kKiB));
      }
      while (!answers_.empty() && answers_.begin()->first <= now_) {
        rate.OnLogAnswer(now_, answers_.extract(answers_.begin()).mapped(), /*created=*/true);
      }
    }
  }

  void SlowStoreTo(Duration store_time) { store_time_ = store_time; }
  double uploaded() const { return uploaded_; }
  Duration longest_queue() const { return longest_queue_; }

  UploadRate rate{kTuning};

 private:
  Duration StoreTime() {
    const double deviations = std::normal_distribution()(random_);
    return std::chrono::round<Duration>(store_time_ * std::exp(spread_ * deviations));
  }

  Duration store_time_;
  double spread_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp,bugprone-random-generator-seed)
  Instant now_;
  Instant free_at_;
  std::multimap<Instant, UploadRate::PendingCreate> answers_;
  double uploaded_ = 0;
  Duration longest_queue_{};
};

TEST(UploadRate, KeepsToTheNeedOnALinkWithRoom) {
  SharedLink link(5ms);
  link.rate.SetNeed(kLink / 2);
  link.Run(10s);
  EXPECT_NEAR(link.uploaded(), kLink / 2, 1);
}

TEST(UploadRate, UrgentWorkUsesTheLinkButLeavesTheLogItsLease) {
  for (const Duration store_time : {5ms, 60ms}) {
    SCOPED_TRACE(store_time.count());
    SharedLink link(store_time);
    link.Run(30s);
    EXPECT_GT(link.uploaded(), 0.6 * kLink);
    EXPECT_LT(link.longest_queue(), 400ms);
  }
}

TEST(UploadRate, BusyNetworkHoldsBackOnlyWorkThatCanWait) {
  SharedLink link(5ms);
  link.SlowStoreTo(70ms);
  link.rate.SetNeed(kLink / 2);
  link.Run(5s);
  EXPECT_LT(link.uploaded(), kLink / 4);
  link.rate.SetNeed(UploadRate::kUnlimited);
  link.Run(20s);
  EXPECT_GT(link.uploaded(), kLink / 2);
}

TEST(UploadRate, TakesTheStoresTailForNoQueue) {
  for (const Duration median : {10ms, 30ms, 60ms}) {
    SCOPED_TRACE(median.count());
    SharedLink link(median, /*tail=*/4);
    link.rate.SetNeed(kLink / 2);
    link.Run(60s);
    EXPECT_GT(link.uploaded(), 0.9 * kLink / 2);
  }
}

TEST(UploadRate, SeesAQueueThroughTheStoresTail) {
  SharedLink link(30ms, /*tail=*/4);
  link.Run(60s);
  EXPECT_GT(link.uploaded(), 0.6 * kLink);
  EXPECT_LT(link.longest_queue(), 400ms);
}

TEST(UploadRate, OneStuckCreateSlowsNothing) {
  SharedLink link(5ms);
  link.rate.SetNeed(kLink / 2);
  link.rate.OnLogCreate(Instant{} + 1s, kKiB);
  link.Run(10s);
  EXPECT_NEAR(link.uploaded(), kLink / 2, 1);
}

TEST(UploadRate, LogThatIsLateForOtherReasonsNeverStopsUploads) {
  SharedLink link(5ms);
  link.SlowStoreTo(500ms);
  link.Run(10s);
  link.Run(10s);
  EXPECT_GE(link.uploaded(), 4 * kMiB);
  link.SlowStoreTo(5ms);
  link.Run(5s);
  link.Run(5s);
  EXPECT_GT(link.uploaded(), 0.6 * kLink);
}

TEST(UploadTurns, CompactionGivesWayOnlyWhileAFlushWaits) {
  UploadTurns turns(kTuning, kMiB);
  const auto wait = [&turns](Instant now, bool gives_way) {
    return Elapsed(now, turns.Take(now, 100 * kMiB, kGiB, gives_way).at);
  };
  const Instant start;
  EXPECT_LE(wait(start, /*gives_way=*/true), 0s);
  EXPECT_LE(wait(start, /*gives_way=*/true), 10ms);
  EXPECT_LE(wait(start, /*gives_way=*/false), 20ms);
  EXPECT_EQ(wait(start, /*gives_way=*/true), kTuning.give_way);
  EXPECT_LE(wait(start + 1s, /*gives_way=*/true), 0s);
}

std::string Table(size_t size) {
  std::string bytes;
  while (bytes.size() < size) bytes += std::to_string(bytes.size());
  return bytes;
}

TEST(S3Pace, BulkCreatesKeepToThePaceAndTheLogDoesNot) {
  const MockS3 server(std::vector<MockS3::Response>{{200}});
  BlockingStore store({.url = "s3://bucket/p"});
  const std::string table = Table(900 * kKiB);
  store.async().PaceBulk(2 * kMiB);
  const auto began = std::chrono::steady_clock::now();
  ASSERT_EQ(Message(store.Create("table", table, Lane::kBulk)), "OK");
  EXPECT_GT(std::chrono::steady_clock::now() - began, 350ms);
  EXPECT_EQ(server.requests().back().body, table);

  store.async().PaceBulk(kKiB);
  const auto crawling = store.async().Create("slow", Bytes(table), Lane::kCompaction);
  EXPECT_EQ(Message(store.Create("record", table, Lane::kLog)), "OK");
  EXPECT_FALSE(crawling.ready());
}

TEST(S3Pace, CreateOnAPooledConnectionThatDiesIsSentAgainWhole) {
  const MockS3 server(std::vector<MockS3::Response>{{200}, {MockS3::Response::kHangUp}, {200}});
  BlockingStore store({.url = "s3://bucket/p"});
  const std::string table = Table(300 * kKiB);
  store.async().PaceBulk(8 * kMiB);
  ASSERT_EQ(Message(store.Create("a", table, Lane::kCompaction)), "OK");
  ASSERT_EQ(Message(store.Create("b", table, Lane::kCompaction)), "OK");
  ASSERT_EQ(server.requests().size(), 3);
  EXPECT_EQ(server.requests().back().body, table);
}

int SocketsThatResendQuickly() {
  int count = 0;
  for (int fd = 0; fd < 1024; ++fd) {
    int on = 0;
    socklen_t size = sizeof(on);
    if (getsockopt(fd, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &on, &size) == 0) count += on;
  }
  return count;
}

TEST(S3Pace, TheLogsLostPacketsAreResentWithoutBackingOff) {
  const MockS3 server(std::vector<MockS3::Response>{{200}});
  BlockingStore store({.url = "s3://bucket/p"});
  ASSERT_EQ(Message(store.Create("record", "bytes", Lane::kLog)), "OK");
  EXPECT_GE(SocketsThatResendQuickly(), 1);
}

}  // namespace
}  // namespace varve
