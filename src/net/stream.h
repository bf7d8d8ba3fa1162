#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "net/tls.h"
#include "net/write_queue.h"

namespace varve {

// A TCP connection, with or without TLS. It belongs to the loop that made it. Input arrives in that
// loop's own buffer, and all that one turn writes leaves in one system call: so a small request
// costs one recv and one send, and an idle connection holds no buffer.
//
// Destroying a stream closes it and drops what is unsent. That is safe at any time on its thread.
class Stream final : private Pollable {
 public:
  // Called from the loop, never from inside a call to the stream. Each may destroy the stream.
  class Handler {
   public:
    virtual ~Handler() = default;

    // Input is about to be read. The system call gives time to prefetch what OnData will touch.
    virtual void OnReadable() const {}
    // `bytes` is valid only during the call.
    virtual void OnData(std::string_view bytes) = 0;
    // The stream is closed and nothing more is called. `reason` is for people.
    virtual void OnClose(const Error& reason) = 0;
    // A dial has reached the other machine. It must not destroy the stream.
    virtual void OnConnect() {}
    // The connection is made, with its TLS handshake. Comes before any OnData.
    virtual void OnOpen() {}
    // TLS has refused bytes of an open stream, so OnClose follows. It must not destroy the stream.
    virtual void OnDamage() {}
    // The network has taken all that was written.
    virtual void OnDrained() {}
    // The other end will send nothing more. To go on writing, return true, and Close later.
    virtual bool OnEndOfInput() { return false; }
    // The other end has closed, or said TLS's goodbye, after this long with no traffic. Comes once,
    // before the input that is still unread, and only after WatchOtherEnd. It must not destroy the
    // stream.
    virtual void OnHangUp(Duration /*quiet*/) {}
  };

  // Takes over a socket from a Listener. `handler` outlives the stream, and usually owns it.
  Stream(Handler& handler, Descriptor socket, const TlsContextPtr& tls = nullptr);
  // Dials `address`. Writes are queued meanwhile, and a failure arrives as OnClose.
  Stream(Handler& handler, const Address& address, const TlsContextPtr& tls = nullptr);
  ~Stream() override;

  // Both queue without limit: watch queued_bytes(). The second shares large bytes, with no copy.
  void Write(std::string_view bytes);
  void Write(const Bytes& bytes);
  // Takes all that `bytes` holds.
  void Write(WriteQueue& bytes);
  // Sends now, not at the end of the turn. For a caller that is about to compute for long.
  void Flush();
  // Sends what is queued, and then tells the other end that nothing follows. Reading goes on.
  void EndOutput();
  // Stops reading, sends what is queued, and then closes and calls OnClose.
  void Close();
  // Makes closing an open stream, or the end of the process, discard what the kernel has not yet
  // delivered. It would otherwise go on trying for minutes.
  void ResetOnClose();
  // For an accepted stream whose input must not be acted on long after it was sent. Asks for
  // OnHangUp, drops unread input at a reset, and ends an idle connection that is silent this long.
  void WatchOtherEnd(Duration silence);
  // For the socket's options. Negative while there is no connection.
  int socket_number() const { return descriptor().number(); }

  // Moves an open stream to another loop: Leave gives its socket, for Join to take there. Nothing
  // else may be called between the two.
  Descriptor Leave() { return Detach(); }
  void Join(Descriptor socket);

  // While paused there is no OnData or OnEndOfInput. Both are free unless input arrives meanwhile.
  void PauseReading() { paused_ = true; }
  void ResumeReading();

  // Bytes written that the network has not yet taken.
  size_t queued_bytes() const { return plain_.size() + wire_.size(); }
  // The memory that those keep alive.
  size_t held_bytes() const { return plain_.held_bytes() + wire_.held_bytes(); }
  // Bytes written that the other machine has not yet acknowledged. It costs a system call.
  size_t UndeliveredBytes() const;
  // Whether the kernel holds bytes that it has not yet been able to send.
  bool backed_up() const;
  // Whether bytes are waiting in the socket. It costs a system call.
  bool HasUnreadInput() const { return descriptor().Readable(); }
  size_t UnreadBytes() const;
  // HOST:PORT of the other end, or empty if there is no connection.
  std::string RemoteAddress() const;
  // See TlsSession. Empty without TLS.
  std::string ChannelBinding() const { return tls_ ? tls_->ChannelBinding() : ""; }

 private:
  enum class State : uint8_t { kDialling, kConnected, kOpen, kClosed };

  Task<> Dial(Address address);
  void Adopt(Descriptor socket, uint32_t events);
  void OnReady(uint32_t events) override;
  void OnTurnEnd() override;
  void NoteArrival();
  void NoteClose();
  void TellHangUp();
  void Receive();
  Status Send();
  void Fail(Error reason);
  // These return false if the handler destroyed the stream.
  bool AnnounceIfOpen();
  bool EndInput();
  template <typename Function>
  bool Survives(Function notify);

  bool reading() const { return !paused_ && !closing_ && !input_ended_; }
  bool heard_goodbye() const { return tls_ && tls_->heard_goodbye(); }
  WriteQueue& output() { return tls_ ? plain_ : wire_; }

  Handler& handler_;
  std::unique_ptr<TlsSession> tls_;
  WriteQueue plain_;  // Only with TLS.
  WriteQueue wire_;
  State state_ = State::kDialling;
  bool watches_other_end_ = false;
  bool heard_close_ = false;
  bool told_hang_up_ = false;
  bool paused_ = false;
  bool ending_output_ = false;
  bool closing_ = false;
  bool input_ended_ = false;
  bool written_ = false;          // Since the last OnDrained.
  std::optional<Error> failure_;  // For OnClose, at the end of the turn.
  bool* destroyed_ = nullptr;     // Set while the handler runs.
  // Only with TLS.
  Instant traffic_at_ = Now();     // When plain bytes last came, or any were sent.
  Instant arrived_at_ = kLongAgo;  // When input last came while reading was paused,
  size_t unread_bytes_ = 0;        // and how much of what was waiting then is still unread.
  TaskScope dialling_;
};

}  // namespace varve
