// etcd's KV service. A batch is one Txn, which costs etcd less than as many concurrent calls.
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "generator/driver.h"
#include "generator/grpc_channel.h"

namespace varve::peers {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

// Field numbers, from etcd's rpc.proto and kv.proto.
enum RangeRequest : uint8_t {
  kKey = 1,
  kEnd = 2,
  kLimit = 3,
  kRevision = 4,
  kSerializable = 7,
  kKeysOnly = 8
};
enum PutRequest : uint8_t { kPutKey = 1, kPutValue = 2 };
enum Txn : uint8_t { kRangeOp = 1, kPutOp = 2, kSuccess = 2, kResponses = 3 };
enum Response : uint8_t { kHeader = 1, kHeaderRevision = 3, kRows = 2, kMore = 3, kRowValue = 5 };

// Each page counts all the keys that remain, so small pages would make a scan quadratic.
constexpr int64_t kPageRows = 250'000;

std::string_view Field(std::string_view message, uint32_t number) {
  pbf_reader reader(message.data(), message.size());
  if (!reader.next(number)) return {};
  const protozero::data_view field = reader.get_view();
  return {field.data(), field.size()};
}

int64_t Integer(std::string_view message, uint32_t number) {
  pbf_reader reader(message.data(), message.size());
  return reader.next(number) ? reader.get_int64() : 0;
}

void ForEach(std::string_view message, uint32_t number, auto visit) {
  for (pbf_reader reader(message.data(), message.size()); reader.next(number);) {
    const protozero::data_view field = reader.get_view();
    visit(std::string_view(field.data(), field.size()));
  }
}

class EtcdDriver final : public Driver {
 public:
  EtcdDriver(Host& host, const Duty& duty) : Driver(host, duty), channel_(host) {}

  void Ask(std::span<const Item> batch) override {
    if (duty_.scans()) return AskForPage("\x01");
    batch_size_ = batch.size();
    std::string message;
    pbf_writer request(message);
    if (batch.size() == 1) {
      Build(request, batch[0]);
      return channel_.Call(duty_.writes() ? "/etcdserverpb.KV/Put" : "/etcdserverpb.KV/Range",
                           message);
    }
    for (const Item& item : batch) {
      pbf_writer success(request, kSuccess);
      pbf_writer op(success, duty_.writes() ? kPutOp : kRangeOp);
      Build(op, item);
    }
    channel_.Call("/etcdserverpb.KV/Txn", message);
  }

  size_t Take(std::string_view bytes) override {
    if (const std::optional<std::string> reply = channel_.Take(bytes)) {
      duty_.scans() ? OnPage(*reply) : OnReply(*reply);
    }
    return bytes.size();
  }

 private:
  void Build(pbf_writer& request, const Item& item) const {
    if (!duty_.writes()) return BuildRange(request, item.key);
    request.add_bytes(kPutKey, item.key);
    request.add_bytes(kPutValue, item.value);
  }

  void BuildRange(pbf_writer& request, const std::string& key) const {
    request.add_bytes(kKey, key);
    if (duty_.when == When::kPast) request.add_int64(kRevision, duty_.past);
    if (duty_.when != When::kLatest) request.add_bool(kSerializable, true);
  }

  void AskForPage(const std::string& from) {
    std::string message;
    pbf_writer request(message);
    BuildRange(request, from);
    request.add_bytes(kEnd, "\xff");
    request.add_int64(kLimit, kPageRows);
    request.add_bool(kKeysOnly, duty_.job == Job::kScanKeys);
    channel_.Call("/etcdserverpb.KV/Range", message);
  }

  void OnReply(std::string_view reply) {
    const auto on_range = [&](std::string_view range) {
      host_.OnValue(Field(Field(range, kRows), kRowValue));
    };
    if (duty_.writes()) {
      const int64_t revision = Integer(Field(reply, kHeader), kHeaderRevision);
      for (size_t i = 0; revision > 0 && i < batch_size_; ++i) host_.OnWritten(revision);
    } else if (batch_size_ == 1) {
      on_range(reply);
    } else {
      ForEach(reply, kResponses, [&](std::string_view op) { on_range(Field(op, kRangeOp)); });
    }
    host_.OnDone();
  }

  void OnPage(std::string_view page) {
    std::string_view last_row;
    ForEach(page, kRows, [&](std::string_view row) { last_row = row; });
    const bool more = Integer(page, kMore) != 0;
    if (more) AskForPage(std::string(Field(last_row, kKey)) + '\0');
    ForEach(page, kRows,
            [&](std::string_view row) { host_.OnRow(Field(row, kKey), Field(row, kRowValue)); });
    if (!more) host_.OnDone();
  }

  GrpcChannel channel_;
  size_t batch_size_ = 0;
};

}  // namespace

std::unique_ptr<Driver> MakeEtcdDriver(Driver::Host& host, const Duty& duty) {
  return std::make_unique<EtcdDriver>(host, duty);
}

}  // namespace varve::peers
