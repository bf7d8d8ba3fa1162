#pragma once

#include <nghttp2/nghttp2.h>

#include <optional>
#include <string>
#include <string_view>

#include "generator/driver.h"

namespace varve::peers {

// Unary gRPC calls, one at a time, on a host's connection.
class GrpcChannel {
 public:
  explicit GrpcChannel(Driver::Host& host);
  GrpcChannel(const GrpcChannel&) = delete;
  GrpcChannel& operator=(const GrpcChannel&) = delete;
  ~GrpcChannel() { nghttp2_session_del(session_); }

  void Call(std::string_view method, std::string_view message);
  // Takes all of `bytes`, and gives the reply if they end the call. A failed call's reply is empty,
  // and the host is told why.
  std::optional<std::string> Take(std::string_view bytes);

 private:
  static nghttp2_session_callbacks* Callbacks();
  void Flush();

  Driver::Host& host_;
  nghttp2_session* session_ = nullptr;
  std::string request_;
  std::string_view unsent_;
  std::string reply_;
  bool replied_ = false;
  std::string out_;
};

}  // namespace varve::peers
