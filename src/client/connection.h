#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/future.h"
#include "client/resp.h"
#include "net/stream.h"

namespace varve::client {

using Request = std::vector<std::string>;

// Nodes answer within 4 s, so one that is silent for this long is paused or cut off.
inline constexpr Duration kReplyTimeout = 6s;

struct Account {
  bool operator==(const Account&) const = default;

  std::string user;
  std::string password;
};

struct Credentials {
  // The user and the password, and then the spares.
  std::vector<Account> accounts() const;

  std::string password;  // Empty if the cluster has none. It is proved, and never sent.
  TlsContextPtr tls;
  std::string cluster_id;  // If not empty, no request is sent to a node of another cluster.
  // Addresses that nodes have given as their own. No other node takes a login at one of them.
  std::set<std::string> advertised;
  std::string user;             // Empty for the default user.
  std::vector<Account> spares;  // Each is tried if the one before gets WRONGPASS.
};

// Pipelined requests to one node, answered in order. It dials and logs in when it is first used,
// and again after a failure. An error reply becomes an Error with that word's code. If the
// connection breaks or falls silent, each request on it fails: with kUnavailable if it never left,
// and otherwise with kUnknown. What the network has not yet taken is then dropped, so that a write
// which was given up cannot arrive minutes later.
//
// It belongs to one event loop. Destroying it leaves its requests unanswered.
class Connection : private Stream::Handler {
 public:
  // The reply's bytes are valid only during the call, which must not destroy the connection.
  using ReplyHandler = absl::AnyInvocable<void(const Result<std::string_view>&)>;

  // More than a page of a scan has before its rows.
  static constexpr size_t kHeadBytes = 8 * kKiB;

  Connection(std::string address, Credentials credentials)
      : address_(std::move(address)), credentials_(std::move(credentials)) {}

  // `timeout` limits the node's silence once it is this request's turn, and the network has
  // stopped taking its bytes. `handler` runs later.
  void Send(std::span<const std::string_view> words, ReplyHandler handler,
            Duration timeout = kReplyTimeout);
  Future<Result<Bytes>> Call(const Request& request, Duration timeout = kReplyTimeout);
  // Gives `head` the first kHeadBytes of the reply to the latest request, if they come before the
  // rest of it.
  void Preview(Promise<Bytes> head) { waiting_.back().head = std::move(head); }
  // Lets the node be silent over the latest request for this much longer, as long as it answers on
  // another connection. If a balancer leads that to another node, a copy of `read` goes there.
  void AllowWork(Duration time, const Request& read = {});

  // Fails its requests, as if it had broken, so that the next is sent on a new link.
  void HangUp() { Drop({ErrorCode::kUnavailable, "its node is out of touch"}); }

  // Starts to bring what Send and the replies touch into the processor's cache.
  void Prefetch() const;

  const std::string& address() const { return address_; }
  size_t unanswered() const { return waiting_.size(); }

  // The address that the node advertises in place of this one, if it has proved that in a refusal.
  const std::optional<std::string>& referral() const { return referral_; }

 private:
  struct Copy {
    Request read;
    std::unique_ptr<Connection> connection;
    std::optional<Future<Result<Bytes>>> reply;
  };

  struct Waiting {
    ReplyHandler handler;
    Duration timeout;
    uint64_t end;  // Of its bytes, among all that were queued.
    std::optional<Promise<Bytes>> head;
    Duration work_time{};
    std::unique_ptr<Copy> copy;
  };

  void Dial();
  // Sends a request ahead of those that are held, which all fail if its handler does.
  void Greet(const Request& request, absl::AnyInvocable<Status(std::string_view)> on_reply,
             absl::AnyInvocable<Status(const Error&)> on_error = nullptr);
  // With the account of that number.
  void LogIn(size_t turn);
  Status Prove(std::string_view challenge_reply, size_t turn);
  void CheckCluster();
  void SendHeld();
  Task<> Watch();
  Status CheckProgress();
  Task<> Ping(Duration timeout);
  void TakeReplyToCopy();
  // Hands over the whole replies at the start of `bytes`, and gives their size.
  Result<size_t> Deliver(std::string_view bytes);
  void Drop(const Error& reason);

  void OnOpen() override;
  void OnReadable() const override { Prefetch(); }
  void OnData(std::string_view bytes) override;
  void OnClose(const Error& reason) override;

  const std::string address_;
  Credentials credentials_;
  std::string node_name_;  // Known once its cluster has been checked.
  std::deque<Waiting> waiting_;
  Instant silent_since_;
  Instant alive_at_ = kLongAgo;  // When the node last answered on another connection.
  uint64_t queued_bytes_ = 0;
  uint64_t arrived_bytes_ = 0;    // Of those, as far as is known.
  std::optional<Error> refusal_;  // Why this connection can never work.
  std::optional<std::string> referral_;
  std::optional<std::string> held_;  // Requests that wait for the login, and the cluster's check.
  ReplyFramer framer_;
  std::string partial_reply_;
  bool open_ = false;
  std::unique_ptr<Stream> stream_;
  TaskScope pinging_;
  TaskScope watching_;
};

}  // namespace varve::client
