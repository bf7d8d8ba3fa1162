// Output for processes that must go on even if nobody reads it. A write to a full pipe, a stopped
// terminal or a hung disk blocks, so one thread does the writing for all the others.
#pragma once

#include <cstdio>
#include <string_view>

namespace varve {

// Sends spdlog's lines to standard error, from the thread that logs them.
void StartLogging();

// From now on, spdlog's lines and PrintLine's join a bounded queue, which drops its oldest when it
// is full. Call it once, before other threads start.
void LogInBackground();

// Writes and flushes `text` on this thread. Unlike fmt::print, it throws nothing: a failure shows
// in ferror.
void Print(std::FILE* file, std::string_view text);

// To stdout or stderr, with a newline. Any thread may call.
void PrintLine(std::FILE* file, std::string_view text);

// For a process that is about to end: waits until the queue has been written. Returns false if the
// output is blocked, and then the process must end without flushing its streams.
bool DrainLog();

// Prints `last_words` to standard error after the lines that are queued, unless that is blocked.
[[noreturn]] void Abort(std::string_view last_words);

}  // namespace varve
