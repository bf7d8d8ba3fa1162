#include "net/tls.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "base/types.h"
#include "net/descriptor.h"

namespace varve {
namespace {

constexpr size_t kRecordBytes = 16 * kKiB;
constexpr size_t kEncryptAheadBytes = 256 * kKiB;
// What the other end may make this one say, in handshakes and alerts, and leave unread.
constexpr size_t kMostUnsentBytes = 64 * kKiB;

// The first cause in this thread's queue of OpenSSL errors, which it empties.
std::string TakeCause() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return SystemMessage(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown cause";
}

Error CannotLoad(std::string_view what, const std::string& file) {
  return MakeError(ErrorCode::kInvalid, "cannot load the TLS {} {}: {}", what, Quoted(file),
                   TakeCause());
}

// OpenSSL decodes a certificate's extensions at its first use, on any thread, and publishes them in
// a way that TSan cannot see. This uses each authority before there are other threads to do so.
void DecodeAuthorities(SSL_CTX* context) {
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int i = 0; i < sk_X509_OBJECT_num(objects); ++i) {
    X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, i));
    if (authority != nullptr) X509_check_purpose(authority, -1, 0);
  }
  ERR_clear_error();
}

// Its verdict replaces OpenSSL's, at each step of the check.
int IsOwnCertificate(int /*verdict*/, X509_STORE_CTX* check) {
  const auto* ssl = static_cast<const SSL*>(
      X509_STORE_CTX_get_ex_data(check, SSL_get_ex_data_X509_STORE_CTX_idx()));
  return X509_cmp(X509_STORE_CTX_get0_cert(check), SSL_get_certificate(ssl)) == 0 ? 1 : 0;
}

std::shared_ptr<SSL_CTX> NewContext() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  return context;
}

// Only from TLS 1.3 on is a channel binding always unique to its session. The cipher is its
// fastest, and no peer resumes a session.
void SetUpForPeer(SSL* ssl) {
  SSL_set_min_proto_version(ssl, TLS1_3_VERSION);
  SSL_set_ciphersuites(ssl, "TLS_AES_128_GCM_SHA256");
  SSL_set_num_tickets(ssl, 0);
  SSL_clear_mode(ssl, SSL_MODE_RELEASE_BUFFERS);  // Peers are few, and their links never idle.
}

// As much of the front of `plain` as a record holds. Short pieces are gathered in `room`, since
// a record costs far more than a copy.
std::string_view NextRecord(const WriteQueue& plain, std::span<char> room) {
  const auto text = [](iovec part) {
    return std::string_view(static_cast<const char*>(part.iov_base), part.iov_len);
  };
  std::array<iovec, 16> peeked;  // NOLINT(*-member-init)
  const std::span<iovec> parts = plain.Peek(peeked);
  if (parts.size() == 1 || parts[0].iov_len >= room.size())
    return text(parts[0]).substr(0, room.size());
  size_t size = 0;
  for (const iovec part : parts) size += text(part).copy(room.data() + size, room.size() - size);
  return {room.data(), size};
}

bool IsIpAddress(const std::string& host) {
  in6_addr bytes{};
  return inet_pton(AF_INET, host.c_str(), &bytes) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &bytes) == 1;
}

// What `judge` makes of the certificates of `context`, as an X509_V_ code. `host` may be empty.
int Verify(SSL_CTX* judge, SSL_CTX* context, const std::string& host) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(judge), SSL_CTX_get0_certificate(context),
                      chain);
  X509_STORE_CTX_set_default(check.get(), "ssl_server");
  X509_VERIFY_PARAM* wanted = X509_STORE_CTX_get0_param(check.get());
  if (IsIpAddress(host)) {
    X509_VERIFY_PARAM_set1_ip_asc(wanted, host.c_str());
  } else {
    X509_VERIFY_PARAM_set1_host(wanted, host.data(), host.size());
  }
  return X509_verify_cert(check.get()) == 1 ? X509_V_OK : X509_STORE_CTX_get_error(check.get());
}

}  // namespace

Result<TlsContextPtr> TlsContext::Load(const TlsOptions& options) {
  std::shared_ptr<SSL_CTX> owner = NewContext();
  SSL_CTX* context = owner.get();
  // OpenSSL would stop the thread to ask the terminal for a key's passphrase.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  if (!options.certificate_file.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()) != 1) {
      return CannotLoad("certificate", options.certificate_file);
    }
    if (SSL_CTX_use_PrivateKey_file(context, options.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context) != 1) {
      return CannotLoad("key", options.key_file);
    }
  }
  if (options.authority_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else if (SSL_CTX_load_verify_file(context, options.authority_file.c_str()) != 1) {
    return CannotLoad("authority", options.authority_file);
  }
  DecodeAuthorities(context);
  return std::make_shared<const TlsContext>(std::move(owner));
}

TlsContextPtr TlsContext::ForPeers(const TlsContextPtr& certified) {
  if (certified)
    return std::make_shared<const TlsContext>(certified->current_, Trust::kCertifiedPeer);
  std::shared_ptr<SSL_CTX> context = NewContext();
  // TLS 1.3 has no session without a certificate, though nobody will check this one.
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                      EVP_PKEY_free);
  const std::shared_ptr<X509> blank(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(blank.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(blank.get()), 0);
  X509_set_pubkey(blank.get(), key.get());
  X509_sign(blank.get(), key.get(), nullptr);
  const int used = SSL_CTX_use_cert_and_key(context.get(), blank.get(), key.get(), nullptr, 0);
  INVARIANT_EQ(used, 1, "OpenSSL has Ed25519");
  return std::make_shared<const TlsContext>(std::move(context), Trust::kAnyPeer);
}

TlsContextPtr TlsContext::TrustingOnlyItself() const {
  return std::make_shared<const TlsContext>(current_, Trust::kOnlyItself);
}

std::shared_ptr<SSL_CTX> TlsContext::current() const {
  const std::lock_guard lock(current_->mutex);
  return current_->context;
}

bool TlsContext::expired() const {
  const std::shared_ptr<SSL_CTX> context = current();
  return X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(context.get()))) < 0 ||
         Verify(context.get(), context.get(), "") == X509_V_ERR_CERT_HAS_EXPIRED;
}

bool TlsContext::premature() const {
  return X509_cmp_current_time(X509_get0_notBefore(SSL_CTX_get0_certificate(current().get()))) > 0;
}

void TlsContext::ReplaceWith(const TlsContext& renewed) const {
  std::shared_ptr<SSL_CTX> context = renewed.current();
  const std::lock_guard lock(current_->mutex);
  current_->replaced.push_back(std::exchange(current_->context, std::move(context)));
}

Status TlsContext::CheckCertificateOf(const TlsContext& other, const std::string& host) const {
  const int verdict = Verify(current().get(), other.current().get(), host);
  if (verdict == X509_V_OK) return kOk;
  const bool untrusted = verdict == X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT ||
                         verdict == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN ||
                         verdict == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
  return Error{untrusted ? ErrorCode::kNotFound : ErrorCode::kInvalid,
               X509_verify_cert_error_string(verdict)};
}

TlsSession::TlsSession(const TlsContext& context, const std::string& dialled_host)
    : ssl_(SSL_new(context.current().get()), SSL_free) {
  BIO* pipe = NewPipe();
  SSL_set_bio(ssl_.get(), pipe, pipe);
  using enum TlsContext::Trust;
  if (context.trust_ == kCertifiedPeer || context.trust_ == kAnyPeer) SetUpForPeer(ssl_.get());
  if (dialled_host.empty()) {
    SSL_set_accept_state(ssl_.get());
    if (context.trust_ != kCertifiedPeer) return;
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    // A node has one certificate, which need only be fit for a server.
    SSL_set_purpose(ssl_.get(), X509_PURPOSE_SSL_SERVER);
    SSL_set_trust(ssl_.get(), X509_TRUST_SSL_SERVER);
    return;
  }
  SSL_set_connect_state(ssl_.get());
  // A balancer may choose its certificate or its route by this name, which must not be a number.
  if (!IsIpAddress(dialled_host)) SSL_set_tlsext_host_name(ssl_.get(), dialled_host.c_str());
  if (context.trust_ == kAnyPeer) return;
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER,
                 context.trust_ == kOnlyItself ? IsOwnCertificate : nullptr);
  SSL_set1_host(ssl_.get(), dialled_host.c_str());
}

BIO* TlsSession::NewPipe() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "varve");
    BIO_meth_set_read(method, [](BIO* pipe, char* out, int most) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(pipe))->input_;
      if (input.empty()) return -1;
      const size_t count = input.copy(out, most);
      input.remove_prefix(count);
      return static_cast<int>(count);
    });
    BIO_meth_set_write(method, [](BIO* pipe, const char* bytes, int count) {
      WriteQueue& output = static_cast<TlsSession*>(BIO_get_data(pipe))->output_;
      output.Append(Bytes::Copy(std::string_view(bytes, count)));
      return count;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  BIO* pipe = BIO_new(shared_method);
  BIO_set_data(pipe, this);
  BIO_set_retry_read(pipe);  // A read that fails only means that the input has run out for now.
  return pipe;
}

bool TlsSession::established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

bool TlsSession::heard_goodbye() const {
  return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

// Each read takes a whole record. OpenSSL stops short of the end only if it will never read again.
Status TlsSession::Decrypt(std::string_view wire, std::string& plain) {
  ERR_clear_error();
  input_ = wire;
  std::array<char, kRecordBytes> record;  // NOLINT(*-member-init)
  int count = 1;
  while (!input_.empty() && (count = SSL_read(ssl_.get(), record.data(), record.size())) > 0) {
    plain.append(record.data(), count);
  }
  input_ = {};
  RETURN_IF_ERROR(Check(count));
  // A hello fits in a record. For one that goes on, OpenSSL would hold 170 KiB.
  if (SSL_get_state(ssl_.get()) == TLS_ST_SR_CLNT_HELLO || output_.size() > kMostUnsentBytes) {
    return Error{ErrorCode::kUnavailable, "TLS failed: the handshake is too long"};
  }
  return kOk;
}

Status TlsSession::Encrypt(WriteQueue& plain, WriteQueue& wire) {
  if (!established() || !plain.empty()) ERR_clear_error();
  if (!established()) RETURN_IF_ERROR(Check(SSL_do_handshake(ssl_.get())));
  std::array<char, kRecordBytes> room;  // NOLINT(*-member-init)
  while (established() && !plain.empty() && output_.size() < kEncryptAheadBytes) {
    const std::string_view record = NextRecord(plain, room);
    const int count = SSL_write(ssl_.get(), record.data(), static_cast<int>(record.size()));
    if (count <= 0) return Check(count);
    plain.Consume(count);
  }
  wire.Splice(output_);
  return kOk;
}

void TlsSession::SayGoodbye(WriteQueue& wire) {
  if (!established() || (SSL_get_shutdown(ssl_.get()) & SSL_SENT_SHUTDOWN) != 0) return;
  SSL_shutdown(ssl_.get());
  wire.Splice(output_);
}

std::string TlsSession::ChannelBinding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266.
  std::string binding(32, '\0');
  const int result =
      SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(binding.data()),
                                 binding.size(), kLabel.data(), kLabel.size(), nullptr, 0, 0);
  INVARIANT_EQ(result, 1, "an established session has keys");
  return binding;
}

Status TlsSession::Check(int result) const {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) {
    return kOk;
  }
  const auto verdict = SSL_get_verify_result(ssl_.get());
  return MakeError(ErrorCode::kUnavailable, "TLS failed: {}",
                   verdict == X509_V_OK ? TakeCause() : X509_verify_cert_error_string(verdict));
}

}  // namespace varve
