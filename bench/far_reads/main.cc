// Loads one node with scans, or with reads that its caches cannot answer, and checks every answer.
// `run`, beside it, sets up the node.
#include <algorithm>
#include <deque>
#include <future>
#include <numeric>

#include <CLI/CLI.hpp>

#include "base/async.h"
#include "bench/workload/dataset.h"
#include "client/scan.h"
#include "net/event_loop.h"

namespace varve::bench {
namespace {

constexpr Duration kPatience = 2min;

struct Options {
  std::string address;
  uint64_t keys = 0;
  bool documents = false;
  size_t threads = 4;
  size_t connections = 1;
  size_t depth = 1;
  double rate = 0;
  double surge = 1;
  size_t seconds = 10;
  size_t seconds_after = 0;

  Dataset data() const {
    using enum Dataset::Kind;
    return {documents ? kSparseDocuments : kShipments, keys, /*seed=*/1};
  }
};

// The answers of one second.
struct Second {
  uint64_t right = 0;
  uint64_t bytes = 0;
  uint64_t refused = 0;
  Duration longest_wait{};
};

// One thread's connections.
class Clients {
 public:
  Clients(const Options& options, size_t thread, Instant began)
      : options_(options),
        began_(began),
        end_(began + 1s * (options.seconds + options.seconds_after)),
        thread_(thread),
        seconds_(options.seconds + options.seconds_after) {}

  using Job = Task<Status> (Clients::*)(client::Client&, size_t number);

  Task<Result<std::vector<Second>>> Run(Job job) {
    std::deque<client::Client> clients;
    TaskScope scope;
    std::vector<Future<Status>> jobs;
    for (size_t number = thread_; number < options_.connections; number += options_.threads) {
      auto& client = clients.emplace_back(std::vector{options_.address}, client::Credentials{});
      jobs.push_back(Start(scope, (this->*job)(client, number)));
    }
    for (const Future<Status>& done : jobs) CO_RETURN_IF_ERROR(co_await done);
    if (wrong_) co_return Error{ErrorCode::kCorrupt, "an answer was wrong"};
    co_return seconds_;
  }

  // Each commit's keys lie all over the range, so that the runs overlap.
  Task<Status> Load(client::Client& client, size_t number) {
    const uint64_t commits = data_.size() / (data_.documents() ? 50 : 1000) + 1;
    for (uint64_t commit = number; commit < commits; commit += options_.connections) {
      client::Request ops;
      for (uint64_t key = commit; key < data_.size(); key += commits) {
        ops.insert(ops.end(), {"PUT", data_.Key(key), data_.Value(key, 0)});
      }
      CO_RETURN_IF_ERROR(co_await client.Commit(std::move(ops)));
    }
    co_return kOk;
  }

  Task<Status> Checkpoint(client::Client& client, size_t /*number*/) {  // NOLINT(*-to-static)
    CO_RETURN_IF_ERROR(co_await client.Call({"CHECKPOINT"}, kPatience));
    co_return kOk;
  }

  // The scans begin at different keys, and go round.
  Task<Status> Scan(client::Client& client, size_t number) {
    CO_ASSIGN_OR_RETURN(const int64_t ts, co_await client.CallForInteger({"NOW"}));
    for (uint64_t key = data_.size() * number / options_.connections; Now() < end_; key = 0) {
      client::Scan scan(client, {ts},
                        {.from = data_.Key(key), .prefix = std::string(data_.name())});
      while (!scan.done() && Now() < end_) {
        const Instant asked = Now();
        CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
        for (const client::Row& row : page.rows) Check(key++, row.value);
        Count(asked, {.right = page.rows.size(), .bytes = page.reply.size()});
      }
      wrong_ |= scan.done() && key != data_.size();
    }
    co_return kOk;
  }

  // With a rate, it keeps sending whatever becomes of its earlier reads.
  Task<Status> Read(client::Client& client, size_t /*number*/) {
    // A read of the past waits for nothing but its own gets.
    CO_ASSIGN_OR_RETURN(ts_, co_await client.CallForInteger({"NOW"}));
    TaskScope reads;
    if (options_.rate == 0) {
      for (size_t i = 0; i < options_.depth; ++i) reads.Spawn(ReadInTurn(client));
    }
    for (Instant due = began_; options_.rate > 0 && due < end_;) {
      const double surge = due < began_ + 1s * options_.seconds ? options_.surge : 1;
      const auto gap = 1.0s * static_cast<double>(options_.connections) / options_.rate / surge;
      due += Jitter(std::chrono::duration_cast<Duration>(2 * gap));
      co_await SleepUntil(due);
      reads.Spawn(ReadOne(client, due));
    }
    co_await SleepUntil(end_);
    co_return kOk;
  }

 private:
  Task<> ReadInTurn(client::Client& client) {
    for (;;) co_await ReadOne(client, Now());
  }

  Task<> ReadOne(client::Client& client, Instant due) {
    const uint64_t key = Executor::Current().Random() % data_.size();
    const client::Request request{"GETAT", fmt::to_string(ts_), data_.Key(key)};
    const Result<Bytes> reply = co_await client.connection().Call(request, kPatience);
    if (!reply.ok()) co_return Count(due, {.refused = 1});
    client::ReplyReader reader(reply->view());
    reader.ExpectArray(2);
    reader.Integer();
    reader.ExpectArray(1);
    reader.ExpectArray(2);
    Check(key, reader.Text());
    Count(due, {.right = 1, .bytes = reply->size()});
  }

  void Check(uint64_t key, std::string_view value) { wrong_ |= !data_.Identify(key, value); }

  void Count(Instant asked, const Second& answers) {
    if (Now() >= end_) return;
    Second& second = seconds_[(Now() - began_) / 1s];
    second.right += answers.right;
    second.bytes += answers.bytes;
    second.refused += answers.refused;
    second.longest_wait = std::max(second.longest_wait, Elapsed(asked, Now()));
  }

  const Options& options_;
  const Dataset data_ = options_.data();
  const Instant began_;
  const Instant end_;
  const size_t thread_;
  std::vector<Second> seconds_;
  int64_t ts_ = 0;
  bool wrong_ = false;
};

Status Measure(const Options& options, Clients::Job job) {
  const Instant began = std::chrono::steady_clock::now();
  std::vector<std::future<Result<std::vector<Second>>>> running;
  running.reserve(options.threads);
  for (size_t thread = 0; thread < options.threads; ++thread) {
    running.push_back(std::async(std::launch::async, [&, thread] {
      Clients clients(options, thread, began);
      return RunTask(clients.Run(job));
    }));
  }
  std::vector<std::vector<Second>> threads;
  for (auto& thread : running) {
    ASSIGN_OR_RETURN(threads.emplace_back(), thread.get());
  }
  if (job == &Clients::Load || job == &Clients::Checkpoint) return kOk;
  const auto print = [&](std::string_view name, auto field, auto join, double unit) {
    fmt::print("{:<10}", name);
    for (size_t second = 0; second < threads.front().size(); ++second) {
      double all = 0;
      for (const auto& thread : threads) all = join(all, double(field(thread[second])) / unit);
      fmt::print(" {:.0f}", all);
    }
    fmt::print("\n");
  };
  print("right", std::mem_fn(&Second::right), std::plus(), 1);
  print("MB", std::mem_fn(&Second::bytes), std::plus(), 1e6);
  print("refused", std::mem_fn(&Second::refused), std::plus(), 1);
  print("most ms", [](const Second& s) { return s.longest_wait / 1.0ms; }, std::ranges::max, 1);
  return kOk;
}

int Main(int count, char** arguments) {
  Options options;
  CLI::App app("Prints, for each second, the rows that came and the longest wait");
  app.require_subcommand(1)->fallthrough();
  app.add_option("--node", options.address, "HOST:PORT")->required();
  app.add_option("--keys", options.keys, "How many were loaded, or are to be")->required();
  app.add_flag("--documents", options.documents,
               "In place of rows. The blob server holds them cheaply.");
  app.add_option("--threads", options.threads);
  app.add_option("--connections", options.connections);
  app.add_option("--seconds", options.seconds);
  Clients::Job job = nullptr;
  const auto add = [&](const char* name, Clients::Job chosen, const char* help) {
    return app.add_subcommand(name, help)->callback([&job, chosen] { job = chosen; });
  };
  add("load", &Clients::Load, "Writes the keys");
  add("checkpoint", &Clients::Checkpoint, "Moves them out of the node's memory");
  add("scan", &Clients::Scan, "One scan on each connection");
  CLI::App* read = add("read", &Clients::Read, "Reads of keys that are drawn evenly");
  read->add_option("--depth", options.depth, "Unanswered reads on each connection");
  read->add_option("--rate", options.rate, "In place of a depth: reads a second, in all");
  read->add_option("--surge", options.surge, "What the rate is multiplied by for --seconds");
  read->add_option("--seconds-after", options.seconds_after, "At the plain rate");
  CLI11_PARSE(app, count, arguments);
  const Status done = Measure(options, job);
  if (!done.ok()) fmt::print(stderr, "{}\n", done.error());
  return done.ok() ? 0 : 1;
}

}  // namespace
}  // namespace varve::bench

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int count, char** arguments) { return varve::bench::Main(count, arguments); }
