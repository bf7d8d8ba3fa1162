#pragma once

#include <sys/eventfd.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/limits.h"
#include "base/result.h"
#include "net/descriptor.h"

namespace varve::transfer {

// The lines of a UTF-8 file. A line ends at LF, CRLF or CR. Its calls block.
class LineReader {
 public:
  // Enough for the largest row, with every byte written as a six-byte JSON escape.
  static constexpr size_t kMaxLineBytes = 6 * kMaxValueBytes + kMiB;

  // "-" is standard input.
  static Result<LineReader> Open(const std::string& path);

  // Nothing at the end of the file. A NUL follows the line, which lasts until the next call. It
  // loses a byte-order mark at its start, where files may have been joined, unless `within_row`.
  Result<std::optional<std::string_view>> Next(bool within_row);

  // Whether the input is a pipe or a terminal that has had no further line to give for that long.
  bool Stalled(std::chrono::milliseconds time) const;
  // Makes every wait for input fail, now and later. Any thread may call it.
  void Interrupt() { eventfd_write(interrupt_.number(), 1); }

  // The number of the last line given, from 1.
  uint64_t line() const { return line_; }
  uint64_t offset() const { return dropped_bytes_ + start_; }
  // Zero unless it is a regular file.
  uint64_t file_bytes() const { return file_bytes_; }

 private:
  LineReader(Descriptor file, uint64_t file_bytes)
      : file_(std::move(file)), file_bytes_(file_bytes) {}

  Result<size_t> MeasureLine();
  Status Fill();

  Descriptor file_;
  Descriptor interrupt_{eventfd(0, EFD_CLOEXEC)};
  uint64_t file_bytes_;
  std::string buffer_;
  size_t start_ = 0;
  uint64_t dropped_bytes_ = 0;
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
