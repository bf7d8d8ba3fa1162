#include "client/progress_bar.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "base/logging.h"
#include "base/quantities.h"

namespace varve::client {

ProgressBar::ProgressBar(std::string label, std::string unit, uint64_t total)
    : label_(std::move(label)),
      unit_(std::move(unit)),
      total_(total),
      terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (!erased_) Draw(/*last=*/true);
}

void ProgressBar::Erase() {
  const std::lock_guard lock(mutex_);
  erased_ = true;
  if (terminal_ && drawn_ != start_) Print(stderr, "\r\033[K");
}

void ProgressBar::Add(uint64_t amount) {
  const std::lock_guard lock(mutex_);
  done_ += amount;
  const Clock::time_point now = Clock::now();
  if (now - drawn_ < (terminal_ ? 100ms : 5000ms)) return;
  drawn_ = now;
  // A paused terminal or a full pipe would hold up the work.
  pollfd room{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&room, 1, 0) == 1) Draw(/*last=*/false);
}

std::string ProgressBar::Amount(uint64_t amount) const {
  return unit_ == "bytes" ? FormatSize(amount) : FormatCount(amount) + " " + unit_;
}

void ProgressBar::Draw(bool last) const {
  constexpr uint64_t kWidth = 20;
  const double seconds = std::chrono::duration<double>(Clock::now() - start_).count();
  const double rate = static_cast<double>(done_) / std::max(seconds, 1e-6);
  std::string line = label_;
  if (total_ > 0) {
    const uint64_t percent = std::min(done_, total_) * 100 / total_;
    line +=
        fmt::format(" [{:<{}}] {:3}%", std::string(percent * kWidth / 100, '#'), kWidth, percent);
  }
  line += fmt::format(" {} in {:.1f} s, {}/s", Amount(done_), seconds,
                      Amount(static_cast<uint64_t>(rate)));
  if (terminal_) line = "\r" + line + "\033[K";
  Print(stderr, line + (last || !terminal_ ? "\n" : ""));
}

std::string FormatCount(uint64_t count) { return fmt::to_string(fmt::group_digits(count)); }

}  // namespace varve::client
