#include "cli/certificate.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "cli/file_stamp.h"

namespace varve {
namespace {

constexpr Duration kRenewalCheckInterval = 1s;

// Peers that have not renewed yet are taken to have files like this node's old ones.
Status CheckLinksWithOld(const TlsContext& old, const TlsContext& renewed,
                         const std::string& host) {
  if (!old.CheckOwnCertificate(host).ok() ||
      (old.CheckCertificateOf(renewed, host).ok() && renewed.CheckCertificateOf(old, host).ok())) {
    return kOk;
  }
  return Error{ErrorCode::kInvalid,
               "the new files would cut it off from peers that still have the old ones. First give "
               "every node a --tls-ca with both authorities, and then its new certificate"};
}

Status Renew(const TlsContext& tls, const TlsOptions& files, const std::string& host,
             bool has_peers) {
  ASSIGN_OR_RETURN(const TlsContextPtr renewed, TlsContext::Load(files));
  if (renewed->expired() || renewed->premature()) {
    return Error{ErrorCode::kInvalid, "the new one has expired, or is not yet valid"};
  }
  // A node whose certificate is trusted may have peers, whatever a lone one could do without.
  if (tls.CheckOwnCertificate(host).ok() && files.authority_file.empty()) {
    RETURN_IF_ERROR(renewed->CheckOwnCertificate(host));
  }
  RETURN_IF_ERROR(CheckCertificate(*renewed, files, host));
  if (has_peers) RETURN_IF_ERROR(CheckLinksWithOld(tls, *renewed, host));
  tls.ReplaceWith(*renewed);
  spdlog::info("new connections use the renewed TLS certificate {}",
               Quoted(files.certificate_file));
  return kOk;
}

}  // namespace

Status CheckCertificate(const TlsContext& tls, const TlsOptions& files, const std::string& host) {
  const Status checked = tls.CheckOwnCertificate(host);
  if (checked.ok()) return kOk;
  const Error refusal = MakeError(
      ErrorCode::kInvalid,
      "other nodes would refuse the TLS certificate {}: {}. It must be signed by --tls-ca, and "
      "name {}, which --advertise can change",
      Quoted(files.certificate_file), checked.error().message, host);
  if (!checked.Is(ErrorCode::kNotFound) || !files.authority_file.empty()) return refusal;
  spdlog::warn("{}", refusal.message);
  return kOk;
}

std::string StampOf(const TlsOptions& files) {
  return StampOfFiles({files.certificate_file, files.key_file, files.authority_file});
}

Task<> KeepRenewed(TlsContextPtr tls, TlsOptions files, std::string stamp, std::string host,
                   std::function<bool()> has_peers) {
  for (std::string refused;; co_await Sleep(kRenewalCheckInterval)) {
    const std::string newest = StampOf(files);
    if (newest == stamp) continue;
    // A refused one is tried again, since it may only be valid from a moment ahead.
    if (const Status renewed = Renew(*tls, files, host, has_peers()); renewed.ok()) {
      stamp = newest;
    } else if (std::exchange(refused, newest) != newest) {
      spdlog::warn("this node keeps its old certificate: {}", renewed.error().message);
    }
  }
}

}  // namespace varve
