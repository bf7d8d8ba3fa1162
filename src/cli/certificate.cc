#include "cli/certificate.h"

#include <sys/stat.h>

#include <spdlog/spdlog.h>

#include "base/async.h"

namespace varve {
namespace {

constexpr Duration kRenewalCheckInterval = 1s;

Status Renew(const TlsContext& tls, const TlsOptions& files, const std::string& host) {
  ASSIGN_OR_RETURN(const TlsContextPtr renewed, TlsContext::Load(files));
  // A node whose certificate is trusted may have peers, whatever a lone one could do without.
  if (tls.CheckOwnCertificate(host).ok() && files.authority_file.empty()) {
    RETURN_IF_ERROR(renewed->CheckOwnCertificate(host));
  }
  RETURN_IF_ERROR(CheckCertificate(*renewed, files, host));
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
  std::string stamp;
  for (const std::string& file : {files.certificate_file, files.key_file, files.authority_file}) {
    struct stat state{};
    if (stat(file.c_str(), &state) != 0) continue;
    // A pipe cannot be read again.
    if (!S_ISREG(state.st_mode)) return {};
    stamp += fmt::format("{} {} {}.{};", state.st_ino, state.st_size, state.st_ctim.tv_sec,
                         state.st_ctim.tv_nsec);
  }
  return stamp;
}

Task<> KeepRenewed(TlsContextPtr tls, TlsOptions files, std::string stamp, std::string host) {
  for (std::string refused;; co_await Sleep(kRenewalCheckInterval)) {
    const std::string newest = StampOf(files);
    if (newest == stamp) continue;
    // A refused one is tried again, since it may only be valid from a moment ahead.
    if (const Status renewed = Renew(*tls, files, host); renewed.ok()) {
      stamp = newest;
    } else if (std::exchange(refused, newest) != newest) {
      spdlog::warn("this node keeps its old certificate: {}", renewed.error().message);
    }
  }
}

}  // namespace varve
