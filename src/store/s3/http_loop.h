#pragma once

#include <curl/curl.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/executor.h"
#include "base/result.h"
#include "base/task.h"
#include "store/s3/curl_poller.h"
#include "store/s3/endpoint.h"

namespace varve {

// Waits until more of a body may be sent, and says how many of the bytes that are left.
using BodyPace = std::function<Task<size_t>(size_t left)>;

struct HttpRequest {
  std::string method;
  std::string url;
  std::vector<std::string> headers;  // Each "name: value".
  Bytes body;
  BodyPace pace;      // Optional.
  bool once = false;  // It must not reach the server twice.
};

struct HttpResponse {
  int status = 0;
  Bytes body;
  Timestamp date;               // The server's, or zero.
  std::string modified;         // When the object was written.
  std::string server;           // Its name for itself, if it gives one.
  bool has_request_id = false;  // S3 servers give one, and a proxy's own answer has none.
  // An empty 200 that has the server's own headers, as a proxy may not pass, but no ETag.
  bool lacks_etag = false;
  std::string error_code;  // MinIO names its error in a header, for want of a body, after a HEAD.
  std::string expiration;  // When a lifecycle rule will delete the object, if one will.
  std::string region;      // The bucket's, which Amazon gives with a redirect.
  std::string version;     // Empty unless the bucket will keep these bytes once they are replaced.
  // Of a health check of MinIO's, or zero. Unlike `quorum`, it may be that of the default parity.
  int unsettled_quorum = 0;
  int quorum = 0;            // What a health check of MinIO's gives, or zero.
  Duration to_first_byte{};  // From when the request was sent.
  bool resent = false;       // libcurl sent it again, since its connection had died.
};

// A thread that runs coroutines and their HTTP requests, over its own pool of connections.
class HttpLoop final : public Executor {
 public:
  // If it is `urgent`, it goes ahead of other threads, and TCP sends a lost packet again sooner.
  HttpLoop(Endpoint& endpoint, size_t pooled_connections, std::string ca_file, bool urgent);
  ~HttpLoop() override;

  // Call on this executor. Fails with kUnavailable if no whole response comes. If it is cancelled,
  // a small response is still read, so that the connection can be used again.
  Task<Result<HttpResponse>> Send(HttpRequest request);
  // Call on this executor. Counts the cancelled requests that opened a connection, on which
  // nothing has been answered yet.
  size_t unanswered_connections() const;
  // Call on this executor. Later requests use none of the connections made so far.
  void DropConnections();
  // Ends the thread and cancels its tasks.
  void Stop();

  void Post(Callback callback) override;
  void PostAt(Instant when, Callback callback) override;
  Instant Now() const override { return std::chrono::steady_clock::now(); }
  Timestamp WallTime() const override;
  uint64_t Random() override { return random_(); }

 private:
  class Transfer;

  void KeepIfWorthFinishing(std::unique_ptr<Transfer> transfer);
  void Run(const std::stop_token& stop);
  void RunCallbacks();
  void FinishTransfers();
  Instant PrepareToSleep();

  Endpoint& endpoint_;
  const std::string ca_file_;
  const bool urgent_;
  const size_t pooled_connections_;
  CurlPoller poller_;
  CURLM* multi_;
  // The connections of one route. Transfers keep an earlier route's alive until they end.
  std::shared_ptr<CURLSH> pool_;
  uint64_t pool_route_ = 0;
  size_t awaited_ = 0;  // Transfers that have a caller.
  // Those that have none any more, oldest first.
  std::vector<std::shared_ptr<Transfer>> abandoned_;
  std::mt19937_64 random_{std::random_device()()};
  std::multimap<Instant, Callback> timers_;
  std::mutex mutex_;
  std::vector<Callback> posted_;
  std::atomic<bool> sleeping_ = false;
  std::jthread thread_;
};

}  // namespace varve
