// What the tests of stores and caches share.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <random>
#include <string>
#include <thread>

#include <gmock/gmock.h>

#include "base/counter.h"
#include "net/event_loop.h"
#include "store/open_store.h"

namespace varve {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    INVARIANT(mkdtemp(path_.data()) != nullptr, "tests can make directories");
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& path() const { return path_; }
  std::string operator/(std::string_view name) const { return fmt::format("{}/{}", path_, name); }

 private:
  std::string path_ = testing::TempDir() + "varve-XXXXXX";
};

// Lowers one of the process's limits while it lives.
class Limit {
 public:
  Limit(int resource, rlim_t value) : resource_(resource) {
    std::ignore = std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(resource_, &previous_);
    const rlimit lower{value, previous_.rlim_max};
    setrlimit(resource_, &lower);
  }
  ~Limit() { setrlimit(resource_, &previous_); }

 private:
  int resource_;
  rlimit previous_{};
};

template <typename T>
Task<T> AsTask(Future<T> future) {
  co_return co_await future;
}

// False if `condition` does not hold within a minute.
inline bool Eventually(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

inline std::string RandomText(size_t size, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::string text(size, 0);
  for (char& c : text) c = static_cast<char>(random());
  return text;
}

inline uint64_t CounterTotal(std::string_view name) {
  const auto& all = Counter::All();
  return (*std::ranges::find(all, name, &Counter::name))->total();
}

// "OK", or the error's message.
template <typename T>
std::string Message(const Result<T>& result) {
  return result.ok() ? "OK" : result.error().message;
}

// A store whose calls wait for their answers.
class BlockingStore {
 public:
  explicit BlockingStore(const StoreOptions& options) : store_(*OpenStore(options)) {}

  Store& async() { return *store_; }

  template <typename T>
  T Wait(Future<T> future) {
    return loop_.Run(AsTask(std::move(future)));
  }

  template <typename T>
  auto Run(Task<T> task) {
    return loop_.Run(std::move(task));
  }

  Status TryOut() { return loop_.Run(TryOutStore(*store_)); }
  Status Create(const std::string& name, std::string_view bytes, Lane lane = Lane::kLog) {
    return Wait(store_->Create(name, Bytes::Copy(bytes), lane));
  }
  Status CreateOnce(const std::string& name, std::string_view bytes) {
    return Wait(store_->CreateOnce(name, Bytes::Copy(bytes)));
  }
  // "present", "absent", or the error's message.
  std::string Look(const std::string& name, Lane lane = Lane::kLog) {
    const Result<bool> exists = Wait(store_->Exists(name, lane));
    if (!exists.ok()) return Message(exists);
    return *exists ? "present" : "absent";
  }
  Result<Bytes> Get(const std::string& name, GetOptions options = {}) {
    return Wait(store_->Get(name, options));
  }
  Status Delete(const std::vector<std::string>& names) { return Wait(store_->Delete(names)); }
  Result<std::vector<ObjectInfo>> List(const std::string& prefix, const NameRange& range = "") {
    return Wait(store_->List(prefix, range, Lane::kLog));
  }

  // The bytes, or the error's message.
  std::string Text(const std::string& name, GetOptions options = {}) {
    const Result<Bytes> bytes = Get(name, options);
    return bytes.ok() ? std::string(bytes->view()) : Message(bytes);
  }
  std::vector<std::string> Names(const std::string& prefix, const NameRange& range = "") {
    const auto objects = List(prefix, range);
    std::vector<std::string> names;
    for (const ObjectInfo& object : *objects) names.push_back(object.name);
    return names;
  }

 private:
  EventLoop loop_;
  std::unique_ptr<Store> store_;
};

}  // namespace varve
