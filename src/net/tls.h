#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "net/write_queue.h"

namespace varve {

// PEM files. An end that accepts connections needs the first two.
struct TlsOptions {
  std::string certificate_file;
  std::string key_file;
  // Who may sign the certificate of a host that is dialled. Empty for the system's authorities.
  std::string authority_file;
};

// Certificates and keys, for both ends of a connection. Any thread may use it.
class TlsContext {
 public:
  static Result<std::shared_ptr<const TlsContext>> Load(const TlsOptions& options);

  explicit TlsContext(std::shared_ptr<SSL_CTX> context) : context_(std::move(context)) {}

 private:
  friend class TlsSession;

  std::shared_ptr<SSL_CTX> context_;
};

// Null for plain TCP.
using TlsContextPtr = std::shared_ptr<const TlsContext>;

// One connection's encryption. It turns bytes into bytes, and touches no socket.
class TlsSession {
 public:
  // With a `dialled_host`, this end is the client and checks that host's certificate.
  TlsSession(const TlsContext& context, const std::string& dialled_host);

  // Appends to `plain` what the bytes from the wire complete.
  Status Decrypt(std::string_view wire, std::string& plain);
  // Appends to `wire` what the handshake has to say or, after it, a bounded part of `plain`.
  Status Encrypt(WriteQueue& plain, WriteQueue& wire);

  bool established() const;
  // A value that both ends of this connection derive, and those of no other. Needs established().
  std::string ChannelBinding() const;

 private:
  Status Check(int result) const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace varve
