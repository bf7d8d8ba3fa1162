#include "client/resp.h"

#include "base/limits.h"

namespace varve::client {
namespace {

constexpr std::string_view kEndOfLine = "\r\n";
constexpr size_t kMaxLineBytes = 64 * kKiB;

void AppendHeader(std::string& out, char type, size_t count) {
  const fmt::format_int digits(count);
  out += type;
  out.append(digits.data(), digits.size());
  out += kEndOfLine;
}

struct Item {
  size_t bytes = 0;
  int64_t elements = 0;  // Of an array. They follow as items of their own.
};

// What the first line of an item says about it, or nothing if it is not RESP.
std::optional<Item> ItemOf(std::string_view line) {
  const Item bare{.bytes = line.size() + kEndOfLine.size()};
  if (line.starts_with(':') || line.starts_with('+') || line.starts_with('-')) return bare;
  if (line == "$-1" || line == "*-1") return bare;
  if (!line.starts_with('$') && !line.starts_with('*')) return std::nullopt;
  const std::optional<uint32_t> count = ToNumber<uint32_t>(line.substr(1));
  if (!count || *count > kMaxValueBytes) return std::nullopt;
  if (line[0] == '*') return Item{.bytes = bare.bytes, .elements = *count};
  return Item{.bytes = bare.bytes + *count + kEndOfLine.size()};
}

Error NotResp(std::string_view bytes) {
  return MakeError(ErrorCode::kInvalid, "the answer is not from a Varve client port: {}",
                   Quoted(bytes));
}

}  // namespace

void AppendRequest(std::string& out, std::span<const std::string_view> words) {
  AppendHeader(out, '*', words.size());
  for (const std::string_view word : words) {
    AppendHeader(out, '$', word.size());
    out += word;
    out += kEndOfLine;
  }
}

Result<size_t> ReplyFramer::Measure(std::string_view bytes) {
  for (; items_left_ > 0; --items_left_) {
    const std::string_view rest = bytes.substr(measured_bytes_);
    const size_t line_bytes = rest.find(kEndOfLine);
    if (line_bytes == std::string_view::npos && rest.size() <= kMaxLineBytes) return 0;
    const std::optional<Item> item = ItemOf(rest.substr(0, line_bytes));
    if (!item || line_bytes > kMaxLineBytes) return NotResp(rest);
    if (item->bytes > rest.size()) return 0;
    measured_bytes_ += item->bytes;
    items_left_ += item->elements;
  }
  items_left_ = 1;
  return std::exchange(measured_bytes_, 0);
}

Result<std::string_view> ReplyOrError(std::string_view reply) {
  if (!reply.starts_with('-')) return reply;
  const std::string_view line = reply.substr(1, reply.find(kEndOfLine) - 1);
  const std::string_view word = line.substr(0, line.find(' '));
  for (uint8_t number = 0; number <= static_cast<uint8_t>(ErrorCode::kLast); ++number) {
    if (const ErrorCode code{number}; ErrorWord(code) == word) {
      return Error{code, std::string(line.substr(std::min(line.size(), word.size() + 1)))};
    }
  }
  return Error{ErrorCode::kInvalid, std::string(line)};
}

std::string_view ReplyReader::Line(char type) {
  const size_t end = rest_.find(kEndOfLine);
  ok_ &= rest_.starts_with(type) && end != std::string_view::npos;
  if (!ok_) return {};
  const std::string_view line = rest_.substr(1, end - 1);
  rest_.remove_prefix(end + kEndOfLine.size());
  return line;
}

int64_t ReplyReader::Number(char type) {
  const std::optional<int64_t> number = ToNumber<int64_t>(Line(type));
  ok_ &= number.has_value();
  return number.value_or(0);
}

size_t ReplyReader::Array() {
  const auto elements = static_cast<size_t>(Number('*'));
  ok_ &= elements <= rest_.size();
  return ok_ ? elements : 0;
}

int64_t ReplyReader::Integer() { return Number(':'); }

std::string_view ReplyReader::Text() {
  const std::optional<std::string_view> text = TextOrNil();
  ok_ &= text.has_value();
  return text.value_or("");
}

std::optional<std::string_view> ReplyReader::TextOrNil() {
  if (rest_.starts_with('+')) return Line('+');
  const int64_t size = Number('$');
  if (size < 0) return std::nullopt;
  ok_ &= size + kEndOfLine.size() <= rest_.size();
  if (!ok_) return std::nullopt;
  const std::string_view text = rest_.substr(0, size);
  rest_.remove_prefix(size + kEndOfLine.size());
  return text;
}

Status ReplyReader::Finish() const {
  if (ok_ && rest_.empty()) return kOk;
  return MakeError(ErrorCode::kInvalid, "the reply has an unexpected shape: {}", Quoted(reply_));
}

Result<int64_t> ParseInteger(std::string_view reply) {
  ReplyReader reader(reply);
  const int64_t integer = reader.Integer();
  RETURN_IF_ERROR(reader.Finish());
  return integer;
}

Result<std::string_view> ParseText(std::string_view reply) {
  ReplyReader reader(reply);
  const std::string_view text = reader.Text();
  RETURN_IF_ERROR(reader.Finish());
  return text;
}

}  // namespace varve::client
