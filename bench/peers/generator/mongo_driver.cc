// MongoDB's OP_MSG. A connection runs one command at a time, so a batch is one command.
#include <bson/bson.h>

#include <cstring>

#include "generator/driver.h"

namespace varve::peers {
namespace {

constexpr uint32_t kMoreToCome = 1 << 1;
constexpr uint32_t kExhaustAllowed = 1 << 16;
constexpr int32_t kAsManyAsFit = 1'000'000;

struct [[gnu::packed]] Header {
  uint32_t bytes = 0;
  uint32_t request = 1;
  uint32_t response_to = 0;
  uint32_t operation = 2013;
  uint32_t flags = 0;
  uint8_t section = 0;
};

// A document or an array under construction. A nested one is finished when it is destroyed.
class Builder {
 public:
  Builder() { bson_init(&bson_); }
  Builder(Builder& parent, const std::string& name, bool array = false)
      : parent_(&parent.bson_), array_(array) {
    (array ? bson_append_array_begin : bson_append_document_begin)(parent_, name.c_str(), -1,
                                                                   &bson_);
  }
  Builder(const Builder&) = delete;
  Builder& operator=(const Builder&) = delete;
  ~Builder() {
    if (parent_ == nullptr) {
      bson_destroy(&bson_);
    } else {
      (array_ ? bson_append_array_end : bson_append_document_end)(parent_, &bson_);
    }
  }

  Builder& Text(const std::string& name, std::string_view text) {
    bson_append_utf8(&bson_, name.c_str(), -1, text.data(), text.size());
    return *this;
  }
  void Binary(const char* name, std::string_view bytes) {
    BSON_APPEND_BINARY(&bson_, name, BSON_SUBTYPE_BINARY,
                       reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  }
  void Integer(const char* name, int64_t number) { BSON_APPEND_INT64(&bson_, name, number); }
  void Flag(const char* name, bool flag) { BSON_APPEND_BOOL(&bson_, name, flag); }
  void Time(const char* name, int64_t time) {
    BSON_APPEND_TIMESTAMP(&bson_, name, time >> 32, time);
  }

  std::string_view bytes() const {
    return {reinterpret_cast<const char*>(bson_get_data(&bson_)), bson_.len};
  }

 private:
  bson_t bson_{};
  bson_t* parent_ = nullptr;
  bool array_ = false;
};

// Of type BSON_TYPE_EOD if there is no such field.
bson_value_t Field(bson_iter_t document, const char* path) {
  bson_iter_t field;
  return bson_iter_find_descendant(&document, path, &field) ? *bson_iter_value(&field)
                                                            : bson_value_t{};
}

std::string_view BytesOf(const bson_value_t& field) {
  const auto& value = field.value;
  if (field.value_type == BSON_TYPE_UTF8) return {value.v_utf8.str, value.v_utf8.len};
  if (field.value_type != BSON_TYPE_BINARY) return {};
  return {reinterpret_cast<const char*>(value.v_binary.data), value.v_binary.data_len};
}

class MongoDriver final : public Driver {
 public:
  using Driver::Driver;

  void Ask(std::span<const Item> batch) override {
    Builder command;
    duty_.writes() ? BuildWrite(command, batch) : BuildFind(command, batch);
    Send(command, 0);
  }

  size_t Take(std::string_view bytes) override {
    Header header;
    if (bytes.size() < sizeof header) return 0;
    std::memcpy(&header, bytes.data(), sizeof header);
    if (bytes.size() < header.bytes) return 0;
    const std::string_view body = bytes.substr(sizeof header, header.bytes - sizeof header);
    bson_iter_t reply;
    bson_iter_init_from_data(&reply, reinterpret_cast<const uint8_t*>(body.data()), body.size());
    for (const char* path : {"errmsg", "writeErrors.0.errmsg", "writeConcernError.errmsg"}) {
      if (const auto error = BytesOf(Field(reply, path)); !error.empty()) host_.OnError(error);
    }
    duty_.writes() ? OnWriteReply(reply) : OnCursor(reply, header.flags & kMoreToCome);
    return header.bytes;
  }

 private:
  void BuildWrite(Builder& command, std::span<const Item> batch) const {
    const bool loading = duty_.job == Job::kLoad;
    command.Text(loading ? "insert" : "update", "shipments").Flag("ordered", false);
    Builder(command, "writeConcern").Text("w", "majority").Flag("j", true);
    Builder list(command, loading ? "documents" : "updates", /*array=*/true);
    for (size_t i = 0; i < batch.size(); ++i) {
      Builder entry(list, std::to_string(i));
      if (loading) {
        entry.Text("_id", batch[i].key).Binary("v", batch[i].value);
      } else {
        Builder(entry, "q").Text("_id", batch[i].key);
        Builder(entry, "u").Binary("v", batch[i].value);
      }
    }
  }

  void BuildFind(Builder& command, std::span<const Item> batch) const {
    command.Text("find", "shipments");
    Builder(command, "$readPreference").Text("mode", "nearest");
    if (duty_.when == When::kPast) {
      Builder(command, "readConcern").Text("level", "snapshot").Time("atClusterTime", duty_.past);
    }
    if (batch.size() == 1) {
      Builder(command, "filter").Text("_id", batch[0].key);
      return;
    }
    Builder(command, "sort").Integer("_id", 1);
    if (duty_.job == Job::kScanKeys) Builder(command, "projection").Integer("_id", 1);
    if (duty_.scans()) return;
    command.Integer("batchSize", kAsManyAsFit);
    Builder filter(command, "filter");
    Builder id(filter, "_id");
    Builder keys(id, "$in", /*array=*/true);
    for (size_t i = 0; i < batch.size(); ++i) keys.Text(std::to_string(i), batch[i].key);
  }

  void Send(Builder& command, uint32_t flags) {
    const std::string_view body = command.Text("$db", "bench").bytes();
    const Header header{.bytes = static_cast<uint32_t>(sizeof header + body.size()),
                        .flags = flags};
    out_.assign(reinterpret_cast<const char*>(&header), sizeof header);
    host_.Send(out_ += body);
  }

  void OnWriteReply(const bson_iter_t& reply) {
    const auto time = Field(reply, "operationTime").value.v_timestamp;
    for (int32_t written = Field(reply, "n").value.v_int32; written > 0; --written) {
      host_.OnWritten((int64_t{time.timestamp} << 32) | time.increment);
    }
    host_.OnDone();
  }

  // After the first getMore the server streams the rest unasked.
  void OnCursor(const bson_iter_t& reply, bool more_to_come) {
    const int64_t cursor = Field(reply, "cursor.id").value.v_int64;
    if (cursor != 0 && !more_to_come) {
      Builder command;
      command.Integer("getMore", cursor);
      command.Text("collection", "shipments").Integer("batchSize", 2'000);
      Send(command, kExhaustAllowed);
    }
    for (const char* path : {"cursor.firstBatch", "cursor.nextBatch"}) {
      const bson_value_t batch = Field(reply, path);
      if (batch.value_type == BSON_TYPE_ARRAY) OnDocuments(batch);
    }
    if (cursor == 0) host_.OnDone();
  }

  void OnDocuments(const bson_value_t& batch) {
    bson_iter_t list;
    bson_iter_t document;
    bson_iter_init_from_data(&list, batch.value.v_doc.data, batch.value.v_doc.data_len);
    while (bson_iter_next(&list) && bson_iter_recurse(&list, &document)) {
      const std::string_view value = BytesOf(Field(document, "v"));
      duty_.scans() ? host_.OnRow(BytesOf(Field(document, "_id")), value) : host_.OnValue(value);
    }
  }

  std::string out_;
};

}  // namespace

std::unique_ptr<Driver> MakeMongoDriver(Driver::Host& host, const Duty& duty) {
  return std::make_unique<MongoDriver>(host, duty);
}

}  // namespace varve::peers
