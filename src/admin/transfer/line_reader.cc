#include "admin/transfer/line_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "admin/transfer/text.h"
#include "base/quantities.h"

namespace varve::transfer {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kReadBytes = 64 * kKiB;
// A signal to a pipeline reaches its members one by one. If a pipe ends in mid-line, this is how
// long the signal that killed its writer has to reach this process too.
constexpr int kSignalMilliseconds = 200;

Error NotUtf8(uint64_t line, std::string_view text, size_t place) {
  if (text[place] == '\0') {
    return BadLine(line,
                   "byte {} is a NUL. Remove it or, if the file is UTF-16, give --encoding UTF-16",
                   place + 1);
  }
  return BadLine(line,
                 "this is not UTF-8 text: byte {} is 0x{:02x}. Name the file's encoding, as in "
                 "--encoding WINDOWS-1252",
                 place + 1, static_cast<uint8_t>(text[place]));
}

}  // namespace

Result<LineReader> LineReader::Open(const std::string& path, const std::string& encoding) {
  std::optional<Decoder> decoder;
  if (!encoding.empty()) {
    ASSIGN_OR_RETURN(decoder, Decoder::From(encoding));
  }
  Descriptor file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts{};
  if (!file.valid() || fstat(file.number(), &facts) != 0) {
    return MakeError(ErrorCode::kInvalid, "cannot read {}: {}", path, SystemMessage());
  }
  return LineReader(std::move(file), S_ISREG(facts.st_mode) ? facts.st_size : 0,
                    std::move(decoder));
}

Result<std::optional<std::string_view>> LineReader::Next(bool within_row) {
  if (start_ == buffer_.size() && !ended_) RETURN_IF_ERROR(Fill());
  if (std::exchange(after_cr_, false) && buffer_[start_] == '\n') ++start_;
  ASSIGN_OR_RETURN(const size_t size, MeasureLine());
  if (start_ == buffer_.size()) return std::nullopt;

  ++line_;
  std::string_view text(&buffer_[start_], size);
  start_ += size;
  if (start_ < buffer_.size()) after_cr_ = std::exchange(buffer_[start_++], '\0') == '\r';
  if (after_cr_ && buffer_[start_] == '\n') {
    ++start_;
    after_cr_ = false;
  }
  if (const size_t valid = Utf8Prefix(text); valid < size) return NotUtf8(line_, text, valid);
  if (!within_row && text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  return text;
}

Result<size_t> LineReader::MeasureLine() {
  for (size_t size = 0;;) {
    size += std::strcspn(&buffer_[start_ + size], "\r\n");
    if (start_ + size < buffer_.size()) {
      if (buffer_[start_ + size] != '\0') return size;
      const std::string_view text(&buffer_[start_], size + 1);
      return NotUtf8(line_ + 1, text, std::min(Utf8Prefix(text), size));
    }
    if (ended_) return size;
    if (size > kMaxLineBytes) {
      return BadLine(line_ + 1, "it is longer than {}", FormatSize(kMaxLineBytes));
    }
    RETURN_IF_ERROR(Fill());
  }
}

Status LineReader::Fill() {
  buffer_.erase(0, std::exchange(start_, 0));
  for (const size_t kept = buffer_.size(); buffer_.size() == kept && !ended_;) {
    if (!decoded_.ok()) return BadLine(line_ + 1, "{}", decoded_.error().message);
    RETURN_IF_ERROR(ReadPiece());
  }
  return kOk;
}

Status LineReader::ReadPiece() {
  std::array<pollfd, 2> awaited{
      {{.fd = file_.number(), .events = POLLIN}, {.fd = interrupt_.number(), .events = POLLIN}}};
  poll(awaited.data(), awaited.size(), -1);
  if (awaited[1].revents != 0) return BadLine(line_ + 1, "the import has stopped");
  const size_t kept = buffer_.size();
  buffer_.resize(kept + kReadBytes);
  const ssize_t got = read(file_.number(), &buffer_[kept], kReadBytes);
  if (got < 0) return BadLine(line_ + 1, "cannot read it: {}", SystemMessage());
  buffer_.resize(kept + got);
  read_bytes_ += got;
  if (decoder_) {
    const std::string piece = buffer_.substr(kept);
    buffer_.resize(kept);
    decoded_ = decoder_->Decode(piece, buffer_);
  }
  ended_ = got == 0 && decoded_.ok();
  if (ended_ && kept > 0 && file_bytes_ == 0) poll(&awaited[1], 1, kSignalMilliseconds);
  return kOk;
}

bool LineReader::Stalled(std::chrono::milliseconds time) const {
  pollfd query{.fd = file_.number(), .events = POLLIN};
  return file_bytes_ == 0 && std::strpbrk(&buffer_[start_], "\r\n") == nullptr &&
         poll(&query, 1, static_cast<int>(time.count())) == 0;
}

}  // namespace varve::transfer
