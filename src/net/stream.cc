#include "net/stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

#include "base/quick_resends.h"
#include "net/tcp_state.h"

namespace varve {
namespace {

constexpr size_t kReceiveBytes = 256 * kKiB;
// A large value gives way to other connections after this much.
constexpr size_t kSendBytesPerTurn = 1 * kMiB;
constexpr size_t kPartsPerSend = 64;
// TLS's goodbye is smaller than this with every cipher.
constexpr size_t kMostGoodbyeBytes = 128;

Error Broken(std::string cause) { return {ErrorCode::kUnavailable, std::move(cause)}; }

void SetOption(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.number(), level, name, &value, sizeof(value));
}

int PendingError(const Descriptor& socket) {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket.number(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

// Sends from the front of `queue`, with one system call.
ssize_t SendSome(const Descriptor& socket, const WriteQueue& queue) {
  std::array<iovec, kPartsPerSend> room;  // NOLINT(*-member-init)
  const std::span<iovec> parts = queue.Peek(room);
  if (parts.size() == 1) {
    return send(socket.number(), parts[0].iov_base, parts[0].iov_len, MSG_NOSIGNAL);
  }
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return sendmsg(socket.number(), &message, MSG_NOSIGNAL);
}

}  // namespace

Stream::Stream(Handler& handler, Descriptor socket, const TlsContextPtr& tls)
    : handler_(handler),
      tls_(tls ? std::make_unique<TlsSession>(*tls, "") : nullptr),
      state_(State::kConnected) {
  Adopt(std::move(socket), EPOLLIN);
  DeferToTurnEnd();
}

Stream::Stream(Handler& handler, const Address& address, const TlsContextPtr& tls)
    : handler_(handler), tls_(tls ? std::make_unique<TlsSession>(*tls, address.host) : nullptr) {
  dialling_.Spawn(Dial(address));
}

Stream::~Stream() {
  if (destroyed_ != nullptr) *destroyed_ = true;
}

Task<> Stream::Dial(Address address) {
  const Result<Endpoint> endpoint = co_await ResolveAsync(address);
  if (!endpoint.ok()) co_return Fail(endpoint.error());
  Descriptor dialler(
      socket(endpoint->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!dialler.valid() ||
      (connect(dialler.number(), endpoint->raw(), endpoint->size) != 0 && errno != EINPROGRESS)) {
    co_return Fail(Broken(SystemMessage()));
  }
  Adopt(std::move(dialler), EPOLLOUT);
}

void Stream::Adopt(Descriptor socket, uint32_t events) {
  SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  ResendQuickly(socket.number());
  // A machine that vanished must not hold a connection for ever.
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPCNT, 9);
  if (const Status watched = TryAttach(std::move(socket), events); !watched.ok())
    Fail(watched.error());
}

void Stream::Write(std::string_view bytes) {
  if (state_ == State::kClosed) return;
  output().Append(bytes);
  written_ = true;
  DeferToTurnEnd();
}

void Stream::Write(const Bytes& bytes) {
  if (state_ == State::kClosed) return;
  output().Append(bytes);
  written_ = true;
  DeferToTurnEnd();
}

void Stream::Write(WriteQueue& bytes) {
  if (state_ == State::kClosed) return bytes.Consume(bytes.size());
  output().Splice(bytes);
  written_ = true;
  DeferToTurnEnd();
}

void Stream::Flush() {
  if (state_ != State::kOpen) return;
  if (const Status sent = Send(); !sent.ok()) Fail(sent.error());
}

void Stream::EndOutput() {
  ending_output_ = true;
  DeferToTurnEnd();
}

void Stream::Close() {
  closing_ = true;
  DeferToTurnEnd();
}

void Stream::ResetOnClose() {
  const linger none{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor().number(), SOL_SOCKET, SO_LINGER, &none, sizeof(none));
}

void Stream::WatchOtherEnd(Duration silence) {
  watches_other_end_ = true;
  ResetWhenSilent(socket_number(), silence);
  Await(awaited() | EPOLLRDHUP);
}

void Stream::Join(Descriptor socket) {
  if (const Status watched = TryAttach(std::move(socket), awaited()); !watched.ok())
    Fail(watched.error());
  DeferToTurnEnd();
}

void Stream::ResumeReading() {
  paused_ = false;
  if (reading() && (state_ == State::kConnected || state_ == State::kOpen)) {
    Await((awaited() | EPOLLIN) & ~EPOLLET);
    if (heard_goodbye()) DeferToTurnEnd();
  }
}

size_t Stream::UnreadBytes() const {
  int count = 0;
  ioctl(descriptor().number(), FIONREAD, &count);
  return count;
}

size_t Stream::UndeliveredBytes() const {
  return queued_bytes() + UnacknowledgedBytes(socket_number());
}

bool Stream::backed_up() const {
  int unsent = 0;
  return ioctl(descriptor().number(), SIOCOUTQNSD, &unsent) == 0 && unsent > 0;
}

std::string Stream::RemoteAddress() const {
  Endpoint endpoint;
  if (getpeername(descriptor().number(), endpoint.raw(), &endpoint.size) != 0) return "";
  return endpoint.ToAddress().ToString();
}

template <typename Function>
bool Stream::Survives(Function notify) {
  bool destroyed = false;
  destroyed_ = &destroyed;
  notify();
  if (!destroyed) destroyed_ = nullptr;
  return !destroyed;  // NOLINT(clang-analyzer-core.StackAddressEscape)
}

bool Stream::AnnounceIfOpen() {
  if (state_ != State::kConnected || (tls_ && !tls_->established())) return true;
  state_ = State::kOpen;
  return Survives([this] { handler_.OnOpen(); });
}

void Stream::OnReady(uint32_t events) {
  const bool broken = (events & (EPOLLERR | EPOLLHUP)) != 0;
  if (state_ == State::kDialling && !broken) {
    state_ = State::kConnected;
    Await(EPOLLIN);
    DeferToTurnEnd();
    return handler_.OnConnect();
  }
  if ((events & EPOLLOUT) != 0) {
    Await(awaited() & ~EPOLLOUT);
    DeferToTurnEnd();
  }
  const bool times_arrivals = tls_ && watches_other_end_ && paused_;
  if (times_arrivals) NoteArrival();
  if ((events & EPOLLRDHUP) != 0) NoteClose();
  // The kernel would still hand over what came before a reset.
  if (watches_other_end_ && (events & EPOLLERR) != 0) events &= ~EPOLLIN;
  // The TLS handshake goes on even if the handler wants no input.
  const bool handshaking = tls_ && state_ == State::kConnected;
  if ((events & EPOLLIN) != 0 && (reading() || handshaking)) {
    Receive();
  } else if (broken) {
    const int error = PendingError(descriptor());
    Fail(Broken(SystemMessage(error != 0 ? error : ECONNRESET)));
  } else if ((events & EPOLLIN) != 0) {
    Await(times_arrivals ? awaited() | EPOLLET : awaited() & ~EPOLLIN);
  }
}

// Requests that are left unread are traffic too. A small arrival may be the goodbye, until more
// follows it.
void Stream::NoteArrival() {
  const size_t unread = UnreadBytes();
  const size_t before = std::exchange(unread_bytes_, unread);
  if (unread <= before) return;
  const Instant last = std::exchange(arrived_at_, Now());
  traffic_at_ = std::max(traffic_at_, unread - before > kMostGoodbyeBytes ? arrived_at_ : last);
}

// With TLS, only reading can tell whether a request came with the close, or just the goodbye.
void Stream::NoteClose() {
  Await(awaited() & ~EPOLLRDHUP);
  heard_close_ = true;
  if (!tls_ || !reading()) TellHangUp();
}

// The close is the last packet, so the kernel knows the quiet before it even if this process was
// paused. But it takes TLS's goodbye for data. There the quiet runs from the last request or
// write, and the time for which the goodbye has lain unseen counts too.
void Stream::TellHangUp() {
  if (!watches_other_end_ || std::exchange(told_hang_up_, true)) return;
  const Quiet quiet = QuietOf(socket_number());
  handler_.OnHangUp(tls_ ? std::max(quiet.since_data, Elapsed(traffic_at_, Now()))
                         : quiet.since_data - quiet.since_packet);
}

void Stream::Receive() {
  thread_local std::string buffer(kReceiveBytes, '\0');
  handler_.OnReadable();
  const ssize_t count = recv(descriptor().number(), buffer.data(), buffer.size(), 0);
  if (count < 0) {
    if (errno != EAGAIN) Fail(Broken(SystemMessage()));
    return;
  }
  std::string_view bytes(buffer.data(), count);
  if (tls_ && count > 0) {
    unread_bytes_ -= std::min<size_t>(unread_bytes_, count);
    thread_local std::string decrypted;
    decrypted.clear();
    if (const Status read = tls_->Decrypt(bytes, decrypted); !read.ok()) {
      if (state_ == State::kOpen) {
        handler_.OnDamage();
      } else {
        // The other end may have finished its part, and could not tell a refusal from a close.
        tls_->SayWhy(wire_);
        if (!wire_.empty()) SendSome(descriptor(), wire_);
      }
      return Fail(read.error());
    }
    bytes = decrypted;
    if (!bytes.empty()) traffic_at_ = Now();
    DeferToTurnEnd();  // The handshake may have an answer to send, or a goodbye have come.
  }
  if (heard_close_ || heard_goodbye()) TellHangUp();
  if (!AnnounceIfOpen()) return;
  if (!bytes.empty()) return handler_.OnData(bytes);
  if (count == 0) EndInput();
}

bool Stream::EndInput() {
  input_ended_ = true;
  bool stay_open = false;
  if (state_ == State::kOpen && !Survives([&] { stay_open = handler_.OnEndOfInput(); })) {
    return false;
  }
  if (!stay_open) Fail(Broken("the other end closed the connection"));
  return true;
}

Status Stream::Send() {
  if ((awaited() & EPOLLOUT) != 0) return kOk;
  for (size_t sent = 0; sent < kSendBytesPerTurn;) {
    if (tls_ && wire_.empty()) RETURN_IF_ERROR(tls_->Encrypt(plain_, wire_));
    if (tls_ && plain_.empty() && (closing_ || ending_output_)) tls_->SayGoodbye(wire_);
    if (wire_.empty()) return kOk;
    const ssize_t count = SendSome(descriptor(), wire_);
    if (count < 0 && errno != EAGAIN) return Broken(SystemMessage());
    if (count < 0) break;
    wire_.Consume(count);
    sent += count;
    if (tls_) traffic_at_ = Now();
  }
  if (queued_bytes() > 0) Await(awaited() | EPOLLOUT);
  return kOk;
}

void Stream::OnTurnEnd() {
  if (failure_) {
    const Error reason = *std::exchange(failure_, std::nullopt);
    return handler_.OnClose(reason);
  }
  if (state_ == State::kDialling || !AnnounceIfOpen() || state_ == State::kClosed) return;
  if (heard_goodbye() && reading() && (!EndInput() || state_ == State::kClosed)) return;
  if (const Status sent = Send(); !sent.ok()) return Fail(sent.error());
  if (queued_bytes() > 0) return;
  if (closing_) return Fail(Broken("this end closed the connection"));
  if (std::exchange(ending_output_, false)) shutdown(descriptor().number(), SHUT_WR);
  if (std::exchange(written_, false)) handler_.OnDrained();
}

void Stream::Fail(Error reason) {
  if (state_ == State::kClosed) return;
  state_ = State::kClosed;
  failure_ = std::move(reason);
  plain_ = {};
  wire_ = {};
  Detach();
  DeferToTurnEnd();
}

}  // namespace varve
