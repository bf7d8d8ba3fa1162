#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <fmt/compile.h>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"
#include "net/write_queue.h"

namespace varve::resp {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// Encodes replies. After Array or Map, the caller adds that many elements or pairs.
class Reply {
 public:
  explicit Reply(Protocol protocol = Protocol::kResp2) : protocol_(protocol) {}

  Protocol protocol() const { return protocol_; }
  void set_protocol(Protocol protocol) { protocol_ = protocol; }
  WriteQueue& bytes() { return bytes_; }
  size_t size() const { return bytes_.size(); }
  // Moves all that `other` holds to the end of this.
  void Splice(Reply& other);
  // The first word of each error that was added since the last call.
  std::vector<std::string> TakeErrors() { return std::exchange(errors_, {}); }

  // Line breaks in these become spaces, so that no text can end its reply early.
  void Simple(std::string_view text) { Line('+', text); }
  void Fail(std::string_view word_and_message);
  void Fail(const Error& error);

  void Ok() { bytes_.Append("+OK\r\n"); }
  void Integer(int64_t number) { Header(':', number); }
  void Integer(Timestamp ts) { Integer(ts.value); }
  void Bulk(std::string_view text) { BulkOf(text); }
  void Bulk(const Bytes& value) { BulkOf(value); }
  template <typename T>
  void BulkOrNil(const std::optional<T>& value) {
    value ? Bulk(*value) : Nil();
  }
  // Lines for a person to read, which redis-cli prints unquoted.
  void Text(std::string_view text);
  void Nil() { bytes_.Append(resp3() ? "_\r\n" : "$-1\r\n"); }
  void NilArray() { bytes_.Append(resp3() ? "_\r\n" : "*-1\r\n"); }
  void Array(size_t size) { Header('*', static_cast<int64_t>(size)); }
  void Map(size_t size) { resp3() ? Header('%', static_cast<int64_t>(size)) : Array(2 * size); }

 private:
  bool resp3() const { return protocol_ == Protocol::kResp3; }

  void Header(char type, int64_t number) {
    constexpr size_t kLongestHeader = 24;
    bytes_.Compose(kLongestHeader, [=](char* out) {
      *out++ = type;
      out = fmt::format_to(out, FMT_COMPILE("{}"), number);
      *out++ = '\r';
      *out++ = '\n';
      return out;
    });
  }

  void Line(char type, std::string_view text);

  template <typename T>
  void BulkOf(const T& value) {
    Header('$', static_cast<int64_t>(value.size()));
    bytes_.Append(value);
    bytes_.Append("\r\n");
  }

  Protocol protocol_;
  WriteQueue bytes_;
  std::vector<std::string> errors_;
};

}  // namespace varve::resp
