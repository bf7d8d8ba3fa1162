#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/types.h"
#include "net/descriptor.h"

namespace varve {
namespace {

constexpr size_t kRecordBytes = 16 * kKiB;
constexpr size_t kEncryptAheadBytes = 256 * kKiB;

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

}  // namespace

Result<TlsContextPtr> TlsContext::Load(const TlsOptions& options) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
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
  return std::make_shared<const TlsContext>(std::move(owner));
}

TlsSession::TlsSession(const TlsContext& context, const std::string& dialled_host)
    : ssl_(SSL_new(context.context_.get()), SSL_free) {
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (dialled_host.empty()) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set1_host(ssl_.get(), dialled_host.c_str());
}

bool TlsSession::established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

Status TlsSession::Decrypt(std::string_view wire, std::string& plain) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(ssl_.get()), wire.data(), static_cast<int>(wire.size()));
  std::array<char, kRecordBytes> record;  // NOLINT(*-member-init)
  while (true) {
    const int count = SSL_read(ssl_.get(), record.data(), record.size());
    if (count <= 0) return Check(count);
    plain.append(record.data(), count);
  }
}

Status TlsSession::Encrypt(WriteQueue& plain, WriteQueue& wire) {
  ERR_clear_error();
  BIO* output = SSL_get_wbio(ssl_.get());
  if (!established()) RETURN_IF_ERROR(Check(SSL_do_handshake(ssl_.get())));
  do {
    if (established() && !plain.empty()) {
      std::array<iovec, 1> part{};
      plain.Peek(part);
      const int count = SSL_write(ssl_.get(), part[0].iov_base,
                                  static_cast<int>(std::min(part[0].iov_len, kRecordBytes)));
      if (count <= 0) return Check(count);
      plain.Consume(count);
    }
    char* bytes = nullptr;
    const size_t size = BIO_get_mem_data(output, &bytes);
    wire.Append(std::string_view(bytes, size));
    std::ignore = BIO_reset(output);
  } while (established() && !plain.empty() && wire.size() < kEncryptAheadBytes);
  return kOk;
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
  // After the other end's goodbye, the socket's own end closes the stream.
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) {
    return kOk;
  }
  const auto verdict = SSL_get_verify_result(ssl_.get());
  return MakeError(ErrorCode::kUnavailable, "TLS failed: {}",
                   verdict == X509_V_OK ? TakeCause() : X509_verify_cert_error_string(verdict));
}

}  // namespace varve
