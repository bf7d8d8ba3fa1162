// PostgreSQL's extended protocol: one prepared statement, with binary parameters and results. A
// batch ends with one Sync, so its writes are one transaction and share one flush.
#include "generator/big_endian.h"
#include "generator/driver.h"

namespace varve::peers {
namespace {

using namespace std::string_literals;
using namespace std::string_view_literals;

constexpr size_t kHeaderBytes = 5;
constexpr auto kOneBinaryFormat = "\0\1\0\1"sv;

std::string Statement(Job job) {
  switch (job) {
    case Job::kLoad:
      return "INSERT INTO shipments VALUES ($1, $2)";
    case Job::kWrite:
      return "UPDATE shipments SET value = $2 WHERE key = $1";
    case Job::kRead:
      return "SELECT value FROM shipments WHERE key = $1";
    case Job::kScan:
      return "SELECT key, value FROM shipments ORDER BY key";
    case Job::kScanKeys:
      return "SELECT key FROM shipments ORDER BY key";
  }
}

std::string_view TakeColumn(std::string_view& row) {
  if (row.size() < 4) return {};
  const std::string_view column = row.substr(4, BigEndian32(row));
  row.remove_prefix(4 + column.size());
  return column;
}

class PostgresDriver final : public Driver {
 public:
  using Driver::Driver;

  void Open() override {
    Queue("", "\0\3\0\0user\0bench\0database\0postgres\0\0"sv);
    Queue("P", "s\0"s + Statement(duty_.job) + "\0\0\0"s);
    ++unready_;
    Sync();
  }

  void Ask(std::span<const Item> batch) override {
    if (duty_.scans()) Execute({});
    for (const Item& item : batch) {
      duty_.writes() ? Execute({item.key, item.value}) : Execute({item.key});
    }
    Sync();
  }

  size_t Take(std::string_view bytes) override {
    if (bytes.size() < kHeaderBytes) return 0;
    const size_t size = 1 + BigEndian32(bytes.substr(1));
    if (bytes.size() < size) return 0;
    const std::string_view body = bytes.substr(kHeaderBytes, size - kHeaderBytes);
    if (bytes[0] == 'D') OnDataRow(body.substr(2));
    if (bytes[0] == 'C' && duty_.writes() && body.ends_with(" 1\0"sv)) ++uncommitted_;
    if (bytes[0] == 'E') host_.OnError(body);
    if (bytes[0] == 'Z' && --unready_ == 0) {
      for (; uncommitted_ > 0; --uncommitted_) host_.OnWritten(0);
      host_.OnDone();
    }
    return size;
  }

 private:
  void Queue(std::string_view type, std::string_view body) {
    out_ += type;
    AppendBigEndian<uint32_t>(out_, 4 + body.size());
    out_ += body;
  }

  void Execute(std::initializer_list<std::string_view> parameters) {
    bind_ = "\0s\0"sv;
    bind_ += kOneBinaryFormat;
    AppendBigEndian<uint16_t>(bind_, parameters.size());
    for (const std::string_view parameter : parameters) {
      AppendBigEndian<uint32_t>(bind_, parameter.size());
      bind_ += parameter;
    }
    bind_ += kOneBinaryFormat;
    Queue("B", bind_);
    Queue("E", "\0\0\0\0\0"sv);
  }

  void Sync() {
    Queue("S", "");
    ++unready_;
    host_.Send(out_);
    out_.clear();
  }

  void OnDataRow(std::string_view row) {
    const std::string_view first = TakeColumn(row);
    duty_.scans() ? host_.OnRow(first, TakeColumn(row)) : host_.OnValue(first);
  }

  std::string out_;
  std::string bind_;
  int unready_ = 0;  // ReadyForQuery messages still to come.
  size_t uncommitted_ = 0;
};

}  // namespace

std::unique_ptr<Driver> MakePostgresDriver(Driver::Host& host, const Duty& duty) {
  return std::make_unique<PostgresDriver>(host, duty);
}

}  // namespace varve::peers
