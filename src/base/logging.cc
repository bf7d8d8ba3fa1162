#include "base/logging.h"

#include <csignal>
#include <cstdlib>
#include <exception>
#include <thread>

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/types.h"

namespace varve {
namespace {

constexpr size_t kQueuedLines = 1024;
// Output that takes no line for this long counts as blocked.
constexpr Duration kBlockedAfter = 1s;
constexpr Duration kDrainCheckInterval = 2ms;

// Never destroyed, because that would wait for its thread.
std::shared_ptr<spdlog::details::thread_pool>* writer = nullptr;

std::shared_ptr<spdlog::logger> QueuedLogger(spdlog::sink_ptr sink) {
  return std::make_shared<spdlog::async_logger>("varve", std::move(sink), *writer,
                                                spdlog::async_overflow_policy::overrun_oldest);
}

// SIGINT and SIGTERM are for the main thread, and a closed pipe must not end the process.
void BlockSignals() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

// In place of the standard handler, which writes to standard error itself.
[[noreturn]] void AbortOnTerminate() {
  try {
    if (std::current_exception()) throw;
  } catch (const std::exception& error) {
    Abort(fmt::format("uncaught exception: {}", error.what()));
  }
  Abort("std::terminate was called");
}

}  // namespace

void StartLogging() {
  spdlog::set_default_logger(spdlog::stderr_color_mt("varve"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ %v", spdlog::pattern_time_type::utc);
}

void LogInBackground() {
  writer = new auto(std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1, BlockSignals));
  spdlog::set_default_logger(QueuedLogger(spdlog::default_logger()->sinks().front()));
  std::set_terminate(AbortOnTerminate);
}

void PrintLine(std::FILE* file, std::string_view text) {
  if (writer == nullptr) {
    std::ignore = std::fflush(stdout);  // The two streams may be one file.
    return fmt::print(file, "{}\n", text);
  }
  using Sink = spdlog::sinks::stdout_sink_base<spdlog::details::console_nullmutex>;
  const std::shared_ptr<spdlog::logger> plain = QueuedLogger(std::make_shared<Sink>(file));
  plain->set_pattern("%v");
  plain->info(text);
}

bool DrainLog() {
  if (writer == nullptr) return true;
  spdlog::set_level(spdlog::level::off);
  // This leaves the queue only once the line before it has been written.
  spdlog::default_logger()->flush();
  size_t queued = (*writer)->queue_size();
  for (Duration waited{}; queued > 0 && waited < kBlockedAfter;) {
    std::this_thread::sleep_for(kDrainCheckInterval);
    const size_t before = std::exchange(queued, (*writer)->queue_size());
    waited = queued < before ? Duration() : waited + kDrainCheckInterval;
  }
  return queued == 0;
}

void Abort(std::string_view last_words) {
  // Other threads' lines must not push the last words out of the queue.
  spdlog::set_level(spdlog::level::off);
  PrintLine(stderr, last_words);
  DrainLog();
  std::abort();
}

}  // namespace varve
