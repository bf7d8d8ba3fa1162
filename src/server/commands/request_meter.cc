#include "server/commands/request_meter.h"

#include <algorithm>

namespace varve::resp {
namespace {

constexpr size_t kMostWords = 32;
constexpr size_t kMostWordBytes = 128;

void AddWord(std::string_view word, Request& excerpt) {
  excerpt.Begin(word.size());
  excerpt.Append(word);
}

}  // namespace

// A word that is cut leaves room for its note, so a second excerpt changes nothing.
Request Excerpt(const Request& request) {
  constexpr size_t kNoteBytes = 28;
  Request excerpt;
  const size_t shown = request.size() > kMostWords ? kMostWords - 1 : request.size();
  for (size_t i = 0; i < shown; ++i) {
    const std::string_view word = request[i];
    if (word.size() <= kMostWordBytes) {
      AddWord(word, excerpt);
    } else {
      const std::string_view start = word.substr(0, kMostWordBytes - kNoteBytes);
      AddWord(fmt::format(FMT_COMPILE("{}... ({} more bytes)"), start, word.size() - start.size()),
              excerpt);
    }
  }
  if (shown < request.size()) {
    AddWord(fmt::format("... ({} more arguments)", request.size() - shown), excerpt);
  }
  return excerpt;
}

void RequestMeter::CountCall(const Begun& begun, const Request* request) {
  const Instant now = Now();
  const Duration took = Elapsed(begun.arrived, now);
  Service& service = client_.service;
  service.stats.AddCall(&begun.spec->name, begun.kind, took, client_.reply.TakeErrors());
  client_.last_command = begun.spec->name;
  if (request == nullptr) return;
  if (service.slow_log.IsSlow(took) && !begun.spec->Has(kBlocks)) LogSlow(begun, *request, now);
  last_reply_ = now;
}

void RequestMeter::CountRejection(const CommandSpec* spec) {
  client_.service.stats.AddRejection(spec != nullptr ? &spec->name : nullptr,
                                     client_.reply.TakeErrors());
}

void RequestMeter::LogSlow(const Begun& begun, const Request& request, Instant now) const {
  SlowLog::Entry entry{.ended = Executor::Current().WallTime(),
                       .took = Elapsed(begun.arrived, now),
                       .address = client_.address,
                       .client_name = client_.name};
  const Request excerpt = Excerpt(request);
  const bool secret = begun.spec->Has(kBeforeLogin);
  for (size_t i = 0; i < excerpt.size(); ++i) {
    entry.words.emplace_back(secret && i > 0 ? "(redacted)" : excerpt[i]);
  }

  // Replies leave in order, so what a request did while an earlier one was open cost it nothing.
  Duration told{};
  const auto add_wait = [&](std::string_view name, Instant until) {
    const Duration by =
        std::max(told, Elapsed(begun.arrived, std::clamp(until, begun.arrived, now)));
    entry.waits.emplace_back(name, by - told);
    told = by;
  };
  add_wait("earlier_requests", last_reply_);
  if (std::holds_alternative<Reader>(begun.spec->handler)) {
    add_wait("freshness", begun.midpoint);
    add_wait("data", now);
  } else if (begun.midpoint != Instant::max()) {
    add_wait("data", begun.midpoint);
    add_wait("commit", now);
  } else {
    add_wait("running", now);
  }
  client_.service.slow_log.Add(std::move(entry));
}

}  // namespace varve::resp
