// Varve, Valkey and Kvrocks.
#include <vector>

#include "client/resp.h"
#include "generator/driver.h"
#include "generator/socket.h"

namespace varve::peers {
namespace {

using client::ReplyReader;
using Words = std::vector<std::string_view>;

class RespDriver : public Driver {
 public:
  using Driver::Driver;

  size_t Take(std::string_view bytes) final {
    const Result<size_t> size = framer_.Measure(bytes);
    if (!size.ok()) Quit(size.error().message);
    if (*size == 0) return 0;
    const std::string_view reply = bytes.substr(0, *size);
    --unanswered_;
    if (reply.starts_with('-')) {
      host_.OnError(reply);
    } else {
      ReplyReader reader(reply);
      OnReply(reply, reader);
      if (const Status read = reader.Finish(); !read.ok()) host_.OnError(read.error().message);
    }
    if (unanswered_ == 0) host_.OnDone();
    return *size;
  }

 protected:
  virtual void OnReply(std::string_view reply, ReplyReader& reader) = 0;

  void Queue(std::span<const std::string_view> words) {
    client::AppendRequest(out_, words);
    ++unanswered_;
  }
  void Queue(std::initializer_list<std::string_view> words) { Queue(std::span(words)); }

  void Flush() {
    host_.Send(out_);
    out_.clear();
  }

 private:
  client::ReplyFramer framer_;
  std::string out_;
  size_t unanswered_ = 0;
};

class VarveDriver final : public RespDriver {
 public:
  VarveDriver(Host& host, const Duty& duty) : RespDriver(host, duty) {
    if (duty.when == When::kLatest) when_ = "LATEST";
    if (duty.when == When::kPast) when_ = std::to_string(duty.past);
  }

  void Ask(std::span<const Item> batch) override {
    if (duty_.scans()) return AskForPage("\x01");
    if (duty_.job == Job::kLoad) {
      Words words{"COMMIT"};
      for (const Item& item : batch) words.insert(words.end(), {"PUT", item.key, item.value});
      Queue(words);
      writes_per_reply_ = batch.size();
    } else if (duty_.job == Job::kWrite) {
      for (const Item& item : batch) {
        Queue({"UPDATE", item.key, item.value, "IFVERSION", fmt::format_int(item.version).c_str()});
      }
    } else {
      for (const Item& item : batch) Queue({"GETAT", when_, item.key});
    }
    Flush();
  }

 private:
  void AskForPage(std::string_view after) {
    Words words{"RANGE", when_, "AFTER", after};
    if (duty_.job == Job::kScanKeys) words.insert(words.end(), {"KEYSONLY", "LIMIT", "10000"});
    Queue(words);
    Flush();
  }

  void OnReply(std::string_view /*reply*/, ReplyReader& reader) override {
    if (duty_.scans()) return OnPage(reader);
    if (duty_.writes()) {
      const int64_t version = reader.Integer();
      for (size_t i = 0; i < writes_per_reply_; ++i) host_.OnWritten(version);
      return;
    }
    reader.ExpectArray(2);
    reader.Integer();
    reader.ExpectArray(1);
    reader.ExpectArray(2);
    host_.OnValue(reader.TextOrNil().value_or(""));
    reader.Integer();
  }

  void OnPage(ReplyReader& reader) {
    reader.ExpectArray(3);
    reader.Integer();
    if (const auto next = reader.TextOrNil()) AskForPage(*next);
    for (size_t rows = reader.Array(); rows > 0; --rows) {
      reader.ExpectArray(3);
      const std::string_view key = reader.Text();
      host_.OnRow(key, reader.TextOrNil().value_or(""));
      reader.Integer();
    }
  }

  std::string when_ = "RECENT";
  size_t writes_per_reply_ = 1;
};

// A batch of writes is one command and one `barrier`, which answers once a follower has synced too.
// The load needs no barrier.
class RedisDriver final : public RespDriver {
 public:
  RedisDriver(Host& host, const Duty& duty, Words barrier)
      : RespDriver(host, duty), barrier_(std::move(barrier)) {}

  void Ask(std::span<const Item> batch) override {
    batch_size_ = batch.size();
    if (duty_.scans()) {
      QueueScan("0");
    } else if (duty_.writes()) {
      Words words{batch.size() == 1 ? "SET" : "MSET"};
      for (const Item& item : batch) words.insert(words.end(), {item.key, item.value});
      Queue(words);
      if (duty_.job == Job::kWrite) Queue(barrier_);
    } else {
      for (const Item& item : batch) Queue({"GET", item.key});
    }
    Flush();
  }

  bool scans_in_order() const override { return false; }

 private:
  void QueueScan(std::string_view cursor) { Queue({"SCAN", cursor, "COUNT", "1000"}); }

  void OnReply(std::string_view reply, ReplyReader& reader) override {
    if (duty_.scans()) return fetching_.empty() ? OnKeys(reader) : OnValues(reader);
    if (!duty_.writes()) return host_.OnValue(reader.TextOrNil().value_or(""));
    if (reply.starts_with('+')) {
      reader.Text();
      if (duty_.job == Job::kWrite) return;
    } else {
      for (size_t counts = reply.starts_with('*') ? reader.Array() : 1; counts > 0; --counts) {
        if (reader.Integer() < 1) return host_.OnError("the write is not on two nodes");
      }
    }
    for (size_t i = 0; i < batch_size_; ++i) host_.OnWritten(0);
  }

  // Fetches this page's values and the next page's keys in one round trip.
  void OnKeys(ReplyReader& reader) {
    reader.ExpectArray(2);
    const std::string_view cursor = reader.Text();
    Words words{"MGET"};
    for (size_t keys = reader.Array(); keys > 0; --keys) words.push_back(reader.Text());
    const auto keys = std::span(words).subspan(1);
    if (duty_.job == Job::kScan && !keys.empty()) Queue(words);
    if (cursor != "0") QueueScan(cursor);
    Flush();
    if (duty_.job == Job::kScan) return fetching_.assign(keys.begin(), keys.end());
    for (const std::string_view key : keys) host_.OnRow(key, "");
  }

  void OnValues(ReplyReader& reader) {
    reader.ExpectArray(fetching_.size());
    for (const std::string& key : fetching_) host_.OnRow(key, reader.Text());
    fetching_.clear();
  }

  const Words barrier_;
  size_t batch_size_ = 0;
  std::vector<std::string> fetching_;
};

}  // namespace

std::unique_ptr<Driver> MakeVarveDriver(Driver::Host& host, const Duty& duty) {
  return std::make_unique<VarveDriver>(host, duty);
}

std::unique_ptr<Driver> MakeValkeyDriver(Driver::Host& host, const Duty& duty) {
  return std::make_unique<RedisDriver>(host, duty, Words{"WAITAOF", "1", "1", "0"});
}

std::unique_ptr<Driver> MakeKvrocksDriver(Driver::Host& host, const Duty& duty) {
  return std::make_unique<RedisDriver>(host, duty, Words{"WAIT", "1", "0"});
}

}  // namespace varve::peers
