#include "net/tcp_link.h"

#include <array>

#include <boost/endian/conversion.hpp>

#include "base/counter.h"

namespace varve {
namespace {

constexpr size_t kSizeBytes = 4;

Counter sent_bytes("link_sent_bytes", "Bytes of messages sent to other nodes");
Counter received_bytes("link_received_bytes", "Bytes of messages received from other nodes");
Counter damaged_links("peer_links_damaged",
                      "Links to or from peers that ended at bytes that the peer did not send");

}  // namespace

TcpLink::TcpLink(const Address& address, PeerService service, const PeerSecurity& security,
                 Verdict verdict)
    : role_(PeerRole::kDialler),
      service_(service),
      security_(security),
      dialled_(address),
      verdict_(std::move(verdict)),
      peer_(address.ToString()),
      stream_(std::make_unique<Stream>(static_cast<Handler&>(*this), address, security.tls)) {
  LimitHandshake();
}

TcpLink::TcpLink(Descriptor socket, const PeerSecurity& security, Verdict verdict)
    : role_(PeerRole::kAcceptor),
      security_(security),
      verdict_(std::move(verdict)),
      stream_(
          std::make_unique<Stream>(static_cast<Handler&>(*this), std::move(socket), security.tls)) {
  peer_ = stream_->RemoteAddress();
  LimitHandshake();
}

void TcpLink::LimitHandshake() {
  Executor::Current().PostAt(Now() + security_.patience,
                             [this, unproven = std::weak_ptr(unproven_)] {
                               if (unproven.expired()) return;
                               Close({ErrorCode::kUnavailable, "it did not prove itself in time"});
                             });
}

void TcpLink::Send(Bytes message) {
  INVARIANT_LE(message.size(), kMaxPeerMessageBytes, "a message fits in a frame");
  if (!stream_) return;
  if (verdict_) {
    held_bytes_ += message.size();
    held_.push_back(std::move(message));
    return;
  }
  // The cache's links stay as they are, and so give way to records and probes.
  if (service() != PeerService::kCache) congestion_.Review(stream_->socket_number(), Now());
  std::array<unsigned char, kSizeBytes> size{};
  boost::endian::store_little_u32(size.data(), message.size());
  sent_bytes.Add(message.size());
  stream_->Write(std::string_view(reinterpret_cast<const char*>(size.data()), size.size()));
  stream_->Write(message);
}

void TcpLink::Flush() {
  if (stream_) stream_->Flush();
}

size_t TcpLink::queued_bytes() const { return stream_ ? held_bytes_ + stream_->queued_bytes() : 0; }

void TcpLink::ReportStep() const {
  if (shared_->handlers.on_opening) shared_->handlers.on_opening();
}

PeerHandshake TcpLink::handshake() const {
  const std::string& password = passwords_.front();
  return {role_, password.empty() ? security_.secret : Sign(security_.secret, "peer" + password),
          stream_->ChannelBinding()};
}

Result<Introduction> TcpLink::ReadIntroduction(std::string_view bytes) {
  while (true) {
    Result<Introduction> other = handshake().Read(bytes);
    if (other.ok() || role_ == PeerRole::kDialler || passwords_.size() == 1) return other;
    passwords_.erase(passwords_.begin());
  }
}

// An acceptor that does not know the password closes without a word. It may know the one before.
void TcpLink::OnClose(const Error& reason) {
  if (!verdict_ || !std::exchange(introduced_, false) || passwords_.size() == 1) {
    return Close(reason);
  }
  passwords_.erase(passwords_.begin());
  incoming_.clear();
  stream_ = std::make_unique<Stream>(static_cast<Handler&>(*this), dialled_, security_.tls);
}

void TcpLink::OnOpen() {
  introduced_ = role_ == PeerRole::kDialler;
  if (introduced_) Introduce();
  ReportStep();
}

void TcpLink::OnData(std::string_view bytes) {
  const std::shared_ptr<Shared> shared = shared_;
  while (!shared->destroyed && stream_ && !moving_socket_.valid() && !bytes.empty()) {
    verdict_ ? ReceiveHandshake(bytes) : ReceiveMessage(bytes);
  }
}

bool TcpLink::Fill(std::string_view& bytes, size_t size) {
  const std::string_view part = bytes.substr(0, size - incoming_.size());
  incoming_.append(part);
  bytes.remove_prefix(part.size());
  return incoming_.size() == size;
}

void TcpLink::ReceiveHandshake(std::string_view& bytes) {
  if (!Fill(bytes, kIntroductionBytes)) return;
  const Result<Introduction> other = ReadIntroduction(std::exchange(incoming_, {}));
  if (!other.ok()) return Close(other.error());
  if (role_ == PeerRole::kAcceptor) {
    service_ = other->service;
    Introduce();
  }
  const Result<uint8_t> version = AgreeOnVersion(security_.versions, other->versions);
  if (!version.ok()) {
    Flush();  // So that the dialler can give the reason too.
    return Close(version.error());
  }
  version_ = *version;
  ReportStep();
  const Verdict verdict = std::exchange(verdict_, nullptr);
  unproven_.reset();
  held_bytes_ = 0;
  for (Bytes& message : std::exchange(held_, {})) Send(std::move(message));
  verdict(*this, kOk);
}

void TcpLink::ReceiveMessage(std::string_view& bytes) {
  if (!incoming_size_) {
    if (!Fill(bytes, kSizeBytes)) return;
    const size_t size =
        boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(incoming_.data()));
    if (size > kMaxPeerMessageBytes) return Close({ErrorCode::kInvalid, "a message is too long"});
    incoming_size_ = size;
    incoming_.clear();
    incoming_.reserve(size);
  }
  if (!Fill(bytes, *incoming_size_)) return;
  incoming_size_.reset();
  received_bytes.Add(incoming_.size());
  shared_->handlers.on_message(Bytes(std::exchange(incoming_, {})));
}

void TcpLink::OnDamage() {
  if (!verdict_) damaged_links.Add();
}

void TcpLink::Close(const Error& reason) {
  const std::shared_ptr<Shared> shared = shared_;
  stream_.reset();
  unproven_.reset();
  held_.clear();
  if (verdict_) std::exchange(verdict_, nullptr)(*this, reason);
  if (!shared->destroyed && shared->handlers.on_close) shared->handlers.on_close();
}

}  // namespace varve
