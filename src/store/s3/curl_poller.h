#pragma once

#include <curl/curl.h>

#include <absl/container/flat_hash_set.h>

#include "base/types.h"

namespace varve {

// Waits on the sockets of libcurl's transfers, and moves those that are ready. curl_multi_perform
// would ask the kernel about every transfer at every turn.
class CurlPoller {
 public:
  // It must outlive the handle.
  CurlPoller();
  CurlPoller(const CurlPoller&) = delete;
  CurlPoller& operator=(const CurlPoller&) = delete;
  ~CurlPoller();

  void Serve(CURLM* multi);
  // Waits until something has happened, but not past `until`, and has libcurl deal with it.
  void Poll(Instant until);
  // Ends the present wait, or else the next. Any thread may call.
  void Wake() const;

 private:
  static int OnSocket(CURL* easy, curl_socket_t socket, int what, CurlPoller* poller, void* mark);
  static int OnTimer(CURLM* multi, long milliseconds, CurlPoller* poller);  // NOLINT(*-runtime-int)

  int poller_;
  int waker_;
  // libcurl may give up a socket after closing it, when its number may be another thread's. So one
  // that it gives up stays in the poller until it is closed, or has an event and so is still ours.
  absl::flat_hash_set<curl_socket_t> wanted_;
  CURLM* multi_ = nullptr;
  Instant timer_ = Instant::max();
};

}  // namespace varve
