#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/transport.h"
#include "net/congestion_control.h"
#include "net/peer_handshake.h"
#include "net/peer_passwords.h"
#include "net/stream.h"

namespace varve {

struct PeerSecurity {
  std::string secret;
  // If set, each end must also have a certificate that the other trusts.
  TlsContextPtr tls;
  // How long the other end has to prove itself.
  Duration patience = 5s;
  PeerVersions versions = OwnPeerVersions();
  // The two ends must have one of these in common.
  std::shared_ptr<const PeerPasswords> passwords = std::make_shared<PeerPasswords>();
};

// A link over one TLS stream, which ends at the first byte that the other end did not send in just
// that place. After the PeerHandshake, each message follows its size, as four bytes with the lowest
// first. `security.tls` must come from TlsContext::ForPeers.
class TcpLink final : public Link, private Stream::Handler {
 public:
  // Called once, when the other end has proved itself or failed to. It may destroy the link.
  using Verdict = std::function<void(TcpLink& link, const Status& proven)>;

  TcpLink(const Address& address, PeerService service, const PeerSecurity& security,
          Verdict verdict);
  TcpLink(Descriptor socket, const PeerSecurity& security, Verdict verdict);
  ~TcpLink() override { shared_->destroyed = true; }

  void Start(Handlers handlers) override { shared_->handlers = std::move(handlers); }
  void Send(Bytes message) override;
  void Flush() override;
  size_t queued_bytes() const override;
  bool backed_up() const override { return stream_ && stream_->backed_up(); }

  // For an accepted link, inside its verdict: takes it off its loop. Once that call has returned,
  // Join puts it on the current one.
  void Leave() { moving_socket_ = stream_->Leave(); }
  void Join() { stream_->Join(std::exchange(moving_socket_, {})); }

  const std::string& peer() const { return peer_; }
  // Both are known once the other end has proved itself.
  PeerService service() const { return service_; }
  uint8_t version() const { return version_; }

 private:
  // Outlives the link while a handler runs.
  struct Shared {
    Handlers handlers;
    bool destroyed = false;
  };

  void OnConnect() override { ReportStep(); }
  void OnOpen() override;
  void OnData(std::string_view bytes) override;
  void OnDamage() override;
  void OnClose(const Error& reason) override;

  void Close(const Error& reason);
  void LimitHandshake();
  void ReportStep() const;
  PeerHandshake handshake() const;
  // An acceptor finds out which password the other end has used, and then uses that.
  Result<Introduction> ReadIntroduction(std::string_view bytes);
  void Introduce() { stream_->Write(handshake().Write({service_, security_.versions})); }
  // Moves the front of `bytes` to `incoming_`, and says whether that now has `size` bytes.
  bool Fill(std::string_view& bytes, size_t size);
  // Each consumes from the front of `bytes`, and may leave the link closed or destroyed.
  void ReceiveHandshake(std::string_view& bytes);
  void ReceiveMessage(std::string_view& bytes);

  const PeerRole role_;
  PeerService service_ = {};
  uint8_t version_ = 0;
  const PeerSecurity security_;
  std::vector<std::string> passwords_ = security_.passwords->all();  // The first is in use.
  Address dialled_;
  bool introduced_ = false;  // As the dialler, on this stream.
  Verdict verdict_;          // Empty once it is given.
  std::shared_ptr<Done> unproven_ =
      std::make_shared<Done>();  // Its timer runs only while this lives.
  std::string peer_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::vector<Bytes> held_;  // Until the handshake is done.
  size_t held_bytes_ = 0;
  std::string incoming_;  // Part of an introduction, a size or a message.
  std::optional<size_t> incoming_size_;
  CongestionControl congestion_;
  Descriptor moving_socket_;
  std::unique_ptr<Stream> stream_;  // Null once closed.
};

}  // namespace varve
