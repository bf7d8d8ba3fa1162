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

// SIGINT and SIGTERM are for the main thread, and a closed pipe must not end the process.
void BlockSignals() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

struct Writer {
  using Logger = std::shared_ptr<spdlog::logger>;

  Logger Queued(spdlog::sink_ptr sink) const {
    return std::make_shared<spdlog::async_logger>("varve", std::move(sink), queue,
                                                  spdlog::async_overflow_policy::overrun_oldest);
  }
  Logger Plain(std::FILE* file) const {
    using Sink = spdlog::sinks::stdout_sink_base<spdlog::details::console_nullmutex>;
    Logger plain = Queued(std::make_shared<Sink>(file));
    plain->set_pattern("%v");
    return plain;
  }

  std::shared_ptr<spdlog::details::thread_pool> queue =
      std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1, BlockSignals);
  Logger log = Queued(spdlog::default_logger()->sinks().front());
  Logger output = Plain(stdout);
  Logger errors = Plain(stderr);
};

// Never destroyed, because that would wait for its thread.
const Writer* writer = nullptr;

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
  writer = new Writer;
  spdlog::set_default_logger(writer->log);
  std::set_terminate(AbortOnTerminate);
}

void Print(std::FILE* file, std::string_view text) {
  std::ignore = std::fwrite(text.data(), 1, text.size(), file);
  std::ignore = std::fflush(file);
}

void PrintLine(std::FILE* file, std::string_view text) {
  if (writer == nullptr) {
    std::ignore = std::fflush(stdout);  // The two streams may be one file.
    return Print(file, fmt::format("{}\n", text));
  }
  (file == stdout ? writer->output : writer->errors)->info(text);
}

bool DrainLog() {
  if (writer == nullptr) return true;
  spdlog::set_level(spdlog::level::off);
  // This leaves the queue only once the line before it has been written.
  writer->log->flush();
  size_t queued = writer->queue->queue_size();
  for (Duration waited{}; queued > 0 && waited < kBlockedAfter;) {
    std::this_thread::sleep_for(kDrainCheckInterval);
    const size_t before = std::exchange(queued, writer->queue->queue_size());
    waited = queued < before ? Duration() : waited + kDrainCheckInterval;
  }
  return queued == 0;
}

void Abort(std::string_view last_words) {
  // Other threads' lines must not push the last words out of the queue.
  spdlog::set_level(spdlog::level::off);
  PrintLine(stderr, last_words);
  // abort may flush the streams, and does under the sanitizers.
  if (!DrainLog()) std::ignore = std::raise(SIGABRT);
  std::abort();
}

}  // namespace varve
