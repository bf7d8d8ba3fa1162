#include "net/peer_handshake.h"

#include <algorithm>

namespace varve {
namespace {

constexpr size_t kFieldBytes = kIntroductionBytes - kSignatureBytes;
constexpr uint8_t kVersionOf030 = 6;

std::string Statement(bool by_dialler, std::string_view fields, std::string_view channel_binding) {
  return fmt::format("{}{}{}", by_dialler ? "dial" : "accept", fields, channel_binding);
}

}  // namespace

std::string PeerHandshake::Write(Introduction own) const {
  const std::string fields = {static_cast<char>(own.service),
                              static_cast<char>(own.versions.oldest),
                              static_cast<char>(own.versions.newest)};
  return fields + Sign(secret, Statement(role == PeerRole::kDialler, fields, channel_binding));
}

Result<Introduction> PeerHandshake::Read(std::string_view bytes) const {
  const std::string_view fields = bytes.substr(0, kFieldBytes);
  const auto field = [fields](size_t index) { return static_cast<uint8_t>(fields[index]); };
  // That release signs without the password, which must not be mistaken for a wrong one.
  if (field(2) == kVersionOf030) {
    return Error{ErrorCode::kInvalid,
                 "it runs release 0.3.0. Upgrade every node to 0.4.0 first, or stop them all "
                 "before you start this release"};
  }
  if (!IsSignature(bytes.substr(fields.size()), secret,
                   Statement(role != PeerRole::kDialler, fields, channel_binding))) {
    return Error{ErrorCode::kInvalid,
                 "it does not know this cluster's secret, or has another password or peer secret"};
  }
  if (field(0) >= kPeerServices) {
    return Error{ErrorCode::kInvalid, "it asks for a service that this release does not have"};
  }
  return Introduction{static_cast<PeerService>(field(0)), {field(1), field(2)}};
}

Result<uint8_t> AgreeOnVersion(PeerVersions own, PeerVersions other) {
  const uint8_t newest = std::min(own.newest, other.newest);
  if (newest >= std::max(own.oldest, other.oldest)) return newest;
  return MakeError(ErrorCode::kInvalid,
                   "it speaks versions {} to {} of the peer protocol, and this node {} to {}. "
                   "Upgrade {} first, and skip no release",
                   other.oldest, other.newest, own.oldest, own.newest,
                   newest == own.newest ? "this node" : "that node");
}

}  // namespace varve
