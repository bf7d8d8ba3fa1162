#include "net/peer_handshake.h"

#include "net/signature.h"

namespace varve {
namespace {

constexpr std::string_view kMagic = "VARVE/5\n";
constexpr size_t kChallengeBytes = 1 + kSignatureBytes;
constexpr size_t kGreetingBytes = kMagic.size() + kChallengeBytes;
constexpr size_t kHandshakeBytes = kGreetingBytes + kSignatureBytes;

}  // namespace

PeerHandshake::PeerHandshake(Role role, std::string secret, std::string channel_binding,
                             PeerService asked)
    : role_(role),
      secret_(std::move(secret)),
      channel_binding_(std::move(channel_binding)),
      challenge_(static_cast<char>(asked) + NewSecret()) {}

std::string PeerHandshake::Greeting() const { return std::string(kMagic) + challenge_; }

Result<std::string> PeerHandshake::Receive(std::string_view& input) {
  const size_t before = received_.size();
  received_.append(input.substr(0, kHandshakeBytes - before));
  input.remove_prefix(received_.size() - before);
  if (!kMagic.starts_with(received_.substr(0, kMagic.size())) ||
      (received_.size() > kMagic.size() && static_cast<size_t>(service()) >= kPeerServices)) {
    return Error{ErrorCode::kInvalid, "it does not speak this version of the peer protocol"};
  }

  std::string reply;
  const bool dialler = role_ == Role::kDialler;
  if (dialler && before < kGreetingBytes && received_.size() >= kGreetingBytes) {
    reply = Sign(secret_, Statement(role_));
  }
  if (received_.size() < kHandshakeBytes) return reply;
  proven_ = IsSignature(received_.substr(kGreetingBytes), secret_,
                        Statement(dialler ? Role::kAcceptor : Role::kDialler));
  if (!proven_) return Error{ErrorCode::kInvalid, "it does not know this cluster's secret"};
  return dialler ? reply : Sign(secret_, Statement(role_));
}

PeerService PeerHandshake::service() const {
  return static_cast<PeerService>(received_[kMagic.size()]);
}

std::string PeerHandshake::Statement(Role prover) const {
  const std::string other = received_.substr(kMagic.size(), kChallengeBytes);
  return (prover == Role::kDialler ? "dial" : "accept") +
         (prover == role_ ? challenge_ + other : other + challenge_) + channel_binding_;
}

}  // namespace varve
