#pragma once

#include <sys/eventfd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "admin/transfer/decoder.h"
#include "base/limits.h"
#include "base/result.h"
#include "net/descriptor.h"

namespace varve::transfer {

// The lines of a file, as UTF-8. A line ends at LF, CRLF or CR. Its calls block.
class LineReader {
 public:
  // Enough for the largest row, with every byte written as a six-byte JSON escape.
  static constexpr size_t kMaxLineBytes = 6 * kMaxValueBytes + kMiB;

  // "-" is standard input. The file is UTF-8 unless an `encoding` is named.
  static Result<LineReader> Open(const std::string& path, const std::string& encoding = "");

  // Nothing at the end of the file. A NUL follows the line, which lasts until the next call. It
  // loses a byte-order mark at its start, where files may have been joined, unless `within_row`.
  Result<std::optional<std::string_view>> Next(bool within_row);

  // Whether the input is a pipe or a terminal that has had no further line to give for that long.
  bool Stalled(std::chrono::milliseconds time) const;
  // Makes every wait for input fail, now and later. Any thread may call it.
  void Interrupt() { eventfd_write(interrupt_.number(), 1); }

  // The number of the last line given, from 1.
  uint64_t line() const { return line_; }
  // About how many of the file's bytes the lines so far took.
  uint64_t offset() const { return read_bytes_ - std::min(read_bytes_, buffer_.size() - start_); }
  // Zero unless it is a regular file.
  uint64_t file_bytes() const { return file_bytes_; }

 private:
  LineReader(Descriptor file, uint64_t file_bytes, std::optional<Decoder> decoder)
      : file_(std::move(file)), file_bytes_(file_bytes), decoder_(std::move(decoder)) {}

  Result<size_t> MeasureLine();
  // Adds at least a byte to the buffer, unless the file ends.
  Status Fill();
  Status ReadPiece();

  Descriptor file_;
  Descriptor interrupt_{eventfd(0, EFD_CLOEXEC)};
  uint64_t file_bytes_;
  std::optional<Decoder> decoder_;
  Status decoded_ = kOk;  // An error stands for the bytes that follow the buffer's.
  std::string buffer_;
  size_t start_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t line_ = 0;
  bool after_cr_ = false;
  bool ended_ = false;
};

template <typename... Args>
Error BadLine(uint64_t line, fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(ErrorCode::kInvalid, "line {}: {}", line,
                   fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace varve::transfer
