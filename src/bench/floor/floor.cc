#include "bench/floor/floor.h"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>

#include <absl/time/time.h>
#include <fmt/compile.h>

#include "base/async.h"
#include "base/limits.h"
#include "base/split_mix.h"
#include "bench/workload/dataset.h"

namespace varve::bench {
namespace {

using client::ToNumber;
using Words = std::span<const std::string_view>;

// More than the headers, numbers and key that any one call of Put writes.
constexpr size_t kMostFramingBytes = 128;
// As on a node, a page ends once it is this large.
constexpr size_t kPageBytes = 4 * kMiB;

template <typename Format, typename... Args>
void Put(WriteQueue& out, const Format& format, const Args&... args) {
  out.Compose(kMostFramingBytes, [&](char* at) { return fmt::format_to(at, format, args...); });
}

// A value for every key of a dataset. They have the real spread of sizes, and all begin one real
// value, so the generator hashes each as it would a node's.
class StandIns {
 public:
  explicit StandIns(Dataset::Kind kind) : dataset_(kind, Dataset::kMaxKeys + 1, 0) {
    for (size_t i = 0; i < sizes_.size(); ++i) {
      sizes_[i] = dataset_.ValueBytes((static_cast<double>(i) + 0.5) / kSizes);
    }
    std::string longest = dataset_.Value(0, 0);
    longest.resize(sizes_.back(), ' ');
    longest_ = Bytes(std::move(longest));
  }

  const Dataset& dataset() const { return dataset_; }
  size_t BytesOf(uint64_t key) const { return sizes_[SplitMix(key).Below(kSizes)]; }

  // The value and the version.
  void Append(uint64_t key, Timestamp version, WriteQueue& out) const {
    const size_t bytes = BytesOf(key);
    Put(out, FMT_COMPILE("${}\r\n"), bytes);
    if (dataset_.documents()) {
      out.Append(longest_.Slice(0, bytes));
    } else {
      out.Append(longest_.view().substr(0, bytes));
    }
    Put(out, FMT_COMPILE("\r\n:{}\r\n"), version.value);
  }

 private:
  static constexpr size_t kSizes = 1024;

  Dataset dataset_;
  std::array<uint32_t, kSizes> sizes_{};
  Bytes longest_;
};

// What a server's connections share.
struct Floor {
  const StandIns& For(std::string_view key) const {
    return key.starts_with(documents.dataset().name()) ? documents : rows;
  }

  std::string name;
  StandIns rows{Dataset::Kind::kShipments};
  StandIns documents{Dataset::Kind::kDocuments};
  std::atomic<uint64_t> drivers = 0;  // Open connections that have sent MEET.
};

Timestamp WallTime() { return Executor::Current().WallTime(); }

// LATEST moves in steps, as it does on a follower, so the generator notes a new one as seldom.
Timestamp TimestampOf(std::string_view when) {
  if (const auto given = ToNumber<int64_t>(when)) return {*given};
  const Timestamp now = WallTime();
  return now - ((now - Timestamp{}) % 1ms);
}

// The word after `option`, or an empty one.
std::string_view OptionOf(Words words, std::string_view option) {
  const auto found = std::ranges::find(words, option);
  return words.end() - found > 1 ? found[1] : "";
}

class FloorResponder final : public Responder {
 public:
  explicit FloorResponder(std::shared_ptr<Floor> floor) : floor_(std::move(floor)) {}
  ~FloorResponder() override {
    if (met_) --floor_->drivers;
  }

  void Answer(Words words, WriteQueue& out) override {
    static constexpr auto kAnsweredWithTime = std::to_array<std::string_view>(
        {"UPDATE", "PUT", "INSERT", "DELETE", "COMMIT", "NOW", "REPIN", "UNPIN"});
    const std::string_view command = words[0];
    if (command == "GETAT" && words.size() == 3) {
      Get(TimestampOf(words[1]), words[2], out);
    } else if (std::ranges::count(kAnsweredWithTime, command) > 0) {
      Put(out, FMT_COMPILE(":{}\r\n"), WallTime().value);
    } else if (command == "RANGE" && words.size() > 1) {
      Range(TimestampOf(words[1]), words, out);
    } else if (command == "PIN") {
      Put(out, FMT_COMPILE("*2\r\n:1\r\n:{}\r\n"), WallTime().value);
    } else if (command == "MEET") {
      if (!std::exchange(met_, true)) ++floor_->drivers;
      Put(out, FMT_COMPILE(":{}\r\n"), floor_->drivers.load());
    } else if (command == "INFO") {
      Info(out);
    } else if (command == "PING") {
      out.Append("+PONG\r\n");
    } else {
      out.Append("-ERR this is the benchmark's floor, which answers only its requests\r\n");
    }
  }

 private:
  void Get(Timestamp ts, std::string_view key, WriteQueue& out) const {
    const StandIns& values = floor_->For(key);
    Put(out, FMT_COMPILE("*2\r\n:{}\r\n*1\r\n*2\r\n"), ts.value);
    values.Append(values.dataset().Number(key).value_or(0), ts, out);
  }

  // Forwards, between keys of a dataset.
  void Range(Timestamp ts, Words words, WriteQueue& out) const {
    const StandIns& values = floor_->For(OptionOf(words, "BEFORE"));
    const Dataset& keys = values.dataset();
    const auto bound = [&](const char* word) { return keys.Number(OptionOf(words, word)); };
    const std::optional<uint64_t> after = bound("AFTER");
    const uint64_t first = after ? *after + 1 : bound("FROM").value_or(0);
    const uint64_t before = bound("BEFORE").value_or(0);
    const uint64_t limit = ToNumber<uint32_t>(OptionOf(words, "LIMIT")).value_or(kDefaultPageRows);
    uint64_t end = first;
    for (size_t bytes = 0; end < std::min(before, first + limit) && bytes < kPageBytes; ++end) {
      bytes += values.BytesOf(end);
    }
    const auto put_key = [&](uint64_t number) {
      const std::string key = keys.Key(number);
      Put(out, FMT_COMPILE("${}\r\n{}\r\n"), key.size(), key);
    };
    Put(out, FMT_COMPILE("*3\r\n:{}\r\n"), ts.value);
    end > first&& end < before ? put_key(end - 1) : out.Append("$-1\r\n");
    Put(out, FMT_COMPILE("*{}\r\n"), end - first);
    for (uint64_t key = first; key < end; ++key) {
      out.Append("*3\r\n");
      put_key(key);
      values.Append(key, ts, out);
    }
  }

  void Info(WriteQueue& out) const {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const auto seconds = [](timeval time) {
      return absl::ToDoubleSeconds(absl::DurationFromTimeval(time));
    };
    const std::string fields = fmt::format(
        "varve_cluster_id:{}\r\nvarve_name:{}\r\nvarve_role:follower\r\nused_memory_rss:{}\r\n"
        "used_cpu_user:{}\r\nused_cpu_sys:{}\r\n",
        kFloorId, floor_->name, usage.ru_maxrss * kKiB,  // NOLINT(*-union-access)
        seconds(usage.ru_utime), seconds(usage.ru_stime));
    out.Append(fmt::format("${}\r\n{}\r\n", fields.size(), fields));
  }

  std::shared_ptr<Floor> floor_;
  bool met_ = false;
};

}  // namespace

ResponderMaker FloorResponders(std::string name) {
  const auto floor = std::make_shared<Floor>();
  floor->name = std::move(name);
  return [floor] { return std::make_unique<FloorResponder>(floor); };
}

Task<Status> MeetAtFloor(client::Connection& connection, uint64_t drivers) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const Bytes reply, co_await connection.Call({"MEET"}));
    CO_ASSIGN_OR_RETURN(const int64_t present, client::ParseInteger(reply.view()));
    if (std::cmp_greater_equal(present, drivers)) co_return kOk;
    co_await Sleep(50ms);
  }
}

}  // namespace varve::bench
