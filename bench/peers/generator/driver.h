// A driver turns requests into one protocol's bytes, and its bytes into answers. It does no I/O,
// so every system is reached by the same system calls and judged by the same checks.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace varve::peers {

enum class Job : uint8_t { kLoad, kWrite, kRead, kScan, kScanKeys };

enum class When : uint8_t {
  kRecent,  // Whatever the node has.
  kLatest,  // Must show every acknowledged write.
  kPast,    // Must show the rows as they were loaded.
};

// What one connection does, over and over.
struct Duty {
  bool writes() const { return job == Job::kLoad || job == Job::kWrite; }
  bool scans() const { return job == Job::kScan || job == Job::kScanKeys; }

  Job job;
  When when;
  int64_t past;  // The timestamp or revision that kPast stands for.
};

struct Item {
  uint32_t number = 0;
  uint32_t writes_before = 0;  // Acknowledged before it was sent.
  std::string key;
  std::string value;    // Of a write.
  int64_t version = 0;  // That a write replaces.
};

class Driver {
 public:
  class Host {
   public:
    virtual void Send(std::string_view bytes) = 0;

    // These two answer the batch's items in order. `version` is 0 if the system has none.
    virtual void OnValue(std::string_view value) = 0;
    virtual void OnWritten(int64_t version) = 0;
    virtual void OnRow(std::string_view key, std::string_view value) = 0;
    virtual void OnError(std::string_view message) = 0;
    // Ends what Open or Ask began.
    virtual void OnDone() = 0;

   protected:
    ~Host() = default;
  };

  Driver(Host& host, const Duty& duty) : host_(host), duty_(duty) {}
  virtual ~Driver() = default;

  virtual void Open() { host_.OnDone(); }
  // The batch is sorted, has no key twice, and stays valid until OnDone. A scan's is empty.
  virtual void Ask(std::span<const Item> batch) = 0;
  // Handles the message that `bytes` starts with and gives its size, or 0 if it is not all there.
  virtual size_t Take(std::string_view bytes) = 0;

  virtual bool scans_in_order() const { return true; }

 protected:
  Host& host_;
  const Duty duty_;
};

using MakeDriver = std::unique_ptr<Driver>(Driver::Host& host, const Duty& duty);
MakeDriver MakeVarveDriver, MakeValkeyDriver, MakeKvrocksDriver, MakePostgresDriver,
    MakeMongoDriver, MakeEtcdDriver;

}  // namespace varve::peers
