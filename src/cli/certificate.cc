#include "cli/certificate.h"

#include <list>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "cli/file_stamp.h"
#include "net/stream.h"

namespace varve {
namespace {

constexpr Duration kRenewalCheckInterval = 1s;
constexpr Duration kTrialPatience = 10s;
// Well within the time that a peer gives a link to prove itself.
constexpr Duration kWaitBeforeGoodbye = 2s;

// Shows a peer a certificate, waits, and says goodbye. A peer that accepts it then closes in good
// order. One that refuses it sends an alert, or closes before the goodbye.
class Trial final : private Stream::Handler {
 public:
  Trial(const Address& peer, const TlsContextPtr& tls) : peer_(peer), stream_(*this, peer, tls) {}

  // A peer that does not answer has no say, or one dead node would let every certificate expire.
  Future<Status> Verdict(Instant by) { return verdict_.future().OrAt(by, kOk); }

 private:
  void OnOpen() override {
    shown_ = true;
    leaving_.Spawn(SayGoodbyeLater());
  }
  Task<> SayGoodbyeLater() {
    co_await Sleep(kWaitBeforeGoodbye);
    said_goodbye_ = true;
    stream_.EndOutput();
  }
  void OnData(std::string_view /*bytes*/) override {}
  bool OnEndOfInput() override {
    accepted_ = said_goodbye_;
    return false;
  }
  void OnClose(const Error& reason) override {
    if (accepted_ || !shown_) return verdict_.Set(kOk);
    verdict_.Set(MakeError(ErrorCode::kInvalid,
                           "the peer at {} refuses the new one: {}. First give every node a "
                           "--tls-ca with its authority",
                           peer_.ToString(), reason.message));
  }

  const Address peer_;
  Promise<Status> verdict_;
  bool shown_ = false;
  bool said_goodbye_ = false;
  bool accepted_ = false;
  Stream stream_;
  TaskScope leaving_;
};

Task<Status> TryWithPeers(TlsContextPtr renewed, std::vector<Address> peers) {
  const Instant deadline = Now() + kTrialPatience;
  std::list<Trial> trials;
  for (const Address& peer : peers) trials.emplace_back(peer, TlsContext::ForPeers(renewed));
  for (Trial& trial : trials) CO_RETURN_IF_ERROR(co_await trial.Verdict(deadline));
  co_return kOk;
}

// Peers that have not renewed yet are taken to have files like this node's old ones.
Status CheckLinksWithOld(const TlsContext& old, const TlsContext& renewed,
                         const std::string& host) {
  if (old.CheckCertificateOf(renewed, host).ok() && renewed.CheckCertificateOf(old, host).ok()) {
    return kOk;
  }
  return Error{ErrorCode::kInvalid,
               "the new files would cut it off from peers that still have the old ones. First give "
               "every node a --tls-ca with both authorities, and then its new certificate"};
}

Task<Status> Renew(const TlsContext& tls, const TlsOptions& files, const std::string& host,
                   std::vector<Address> peers) {
  CO_ASSIGN_OR_RETURN(const TlsContextPtr renewed, TlsContext::Load(files));
  if (renewed->expired() || renewed->premature()) {
    co_return Error{ErrorCode::kInvalid, "the new one has expired, or is not yet valid"};
  }
  // A node whose certificate is trusted may have peers, whatever a lone one could do without.
  if (tls.CheckOwnCertificate(host).ok() && files.authority_file.empty()) {
    CO_RETURN_IF_ERROR(renewed->CheckOwnCertificate(host));
  }
  CO_RETURN_IF_ERROR(CheckCertificate(*renewed, files, host));
  if (!peers.empty() && tls.CheckOwnCertificate(host).ok()) {
    CO_RETURN_IF_ERROR(CheckLinksWithOld(tls, *renewed, host));
    CO_RETURN_IF_ERROR(co_await TryWithPeers(renewed, std::move(peers)));
  }
  tls.ReplaceWith(*renewed);
  spdlog::info("new connections use the renewed TLS certificate {}",
               Quoted(files.certificate_file));
  co_return kOk;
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
                   std::function<std::vector<Address>()> peers) {
  for (std::string refused;; co_await Sleep(kRenewalCheckInterval)) {
    const std::string newest = StampOf(files);
    if (newest == stamp) continue;
    // A refused one is tried again, since it may only be valid from a moment ahead.
    if (const Status renewed = co_await Renew(*tls, files, host, peers()); renewed.ok()) {
      stamp = newest;
    } else if (std::exchange(refused, newest) != newest) {
      spdlog::warn("this node keeps its old certificate: {}", renewed.error().message);
    }
  }
}

}  // namespace varve
