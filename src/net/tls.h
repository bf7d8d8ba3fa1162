#pragma once

#include <openssl/types.h>

#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/write_queue.h"

namespace varve {

// PEM files. An end that accepts connections needs the first two.
struct TlsOptions {
  std::string certificate_file;
  std::string key_file;
  // Who may sign the certificate of the other end. Empty for the system's authorities.
  std::string authority_file;
};

// Certificates and keys, for both ends of a connection. Any thread may use it.
class TlsContext {
 public:
  static Result<std::shared_ptr<const TlsContext>> Load(const TlsOptions& options);

  enum class Trust : uint8_t { kServerChecked, kOnlyItself, kCertifiedPeer, kAnyPeer };

  // What a context shares with those that are made from it.
  struct Current {
    std::mutex mutex;
    std::shared_ptr<SSL_CTX> context;
    // Kept, since OpenSSL counts its sessions' references in a way that TSan cannot see.
    std::vector<std::shared_ptr<SSL_CTX>> replaced;
  };

  explicit TlsContext(std::shared_ptr<SSL_CTX> context, Trust trust = Trust::kServerChecked)
      : TlsContext(std::make_shared<Current>(), trust) {
    current_->context = std::move(context);
  }
  TlsContext(std::shared_ptr<Current> current, Trust trust)
      : current_(std::move(current)), trust_(trust) {}

  // For links between nodes, whose ends prove a secret over the ChannelBinding. With `certified`,
  // both ends demand a trusted certificate too. If that is null, a new key stands in for one.
  static std::shared_ptr<const TlsContext> ForPeers(
      const std::shared_ptr<const TlsContext>& certified);
  // Like this one, but an end that dials accepts just its own certificate, whatever that names.
  std::shared_ptr<const TlsContext> TrustingOnlyItself() const;
  // Fails unless an end with this context would accept its certificate from `host`: with kNotFound
  // if no trusted authority signed it.
  Status CheckOwnCertificate(const std::string& host) const {
    return CheckCertificateOf(*this, host);
  }
  Status CheckCertificateOf(const TlsContext& other, const std::string& host) const;
  bool expired() const;
  bool premature() const;
  // New sessions of this context, and of those made from it, use the other's certificates and key.
  void ReplaceWith(const TlsContext& renewed) const;

 private:
  friend class TlsSession;

  std::shared_ptr<SSL_CTX> current() const;

  std::shared_ptr<Current> current_;
  Trust trust_;
};

// Null for plain TCP.
using TlsContextPtr = std::shared_ptr<const TlsContext>;

// One connection's encryption. It turns bytes into bytes, and touches no socket.
class TlsSession {
 public:
  // With a `dialled_host`, this end is the client and checks that host's certificate.
  TlsSession(const TlsContext& context, const std::string& dialled_host);
  TlsSession(TlsSession&&) = delete;

  // Appends to `plain` what the bytes from the wire complete. It keeps at most one record's worth,
  // and ignores what follows the other end's goodbye.
  Status Decrypt(std::string_view wire, std::string& plain);
  // Appends to `wire` what the handshake has to say or, after it, a bounded part of `plain`.
  Status Encrypt(WriteQueue& plain, WriteQueue& wire);
  // Appends to `wire` that this end will send nothing more, unless it has said so already.
  void SayGoodbye(WriteQueue& wire);
  // Appends to `wire` the alert that a failed Decrypt has left.
  void SayWhy(WriteQueue& wire) { wire.Splice(output_); }

  bool established() const;
  bool heard_goodbye() const;
  // A value that both ends of this connection derive, and those of no other. Needs established().
  std::string ChannelBinding() const;

 private:
  // What OpenSSL has in place of a socket: it reads `input_`, and appends to `output_`.
  BIO* NewPipe();
  Status Check(int result) const;

  std::string_view input_;  // Only during Decrypt.
  WriteQueue output_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace varve
