#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "base/async.h"
#include "base/transport.h"
#include "cache/peers/messages.h"
#include "cache/peers/ring.h"
#include "flow/copy_tuning.h"

namespace varve {

// The bytes that were asked for, unchecked, or nothing.
using PeerAnswer = std::optional<Bytes>;

// Asks one peer for pieces, and keeps it in the ring only while it answers. A peer that has failed
// is tried again with pings, so that no reader waits for it twice. For the cache's executor.
class PeerClient {
 public:
  PeerClient(Transport& transport, Ring& ring, const std::atomic<bool>& congested,
             std::string address, const CopyTuning& tuning);
  ~PeerClient() { Fail(); }

  void Ask(const Question& question, const Promise<PeerAnswer>& answer);

 private:
  struct Awaited {
    Promise<PeerAnswer> answer;
    Question question;
    Instant since;
  };

  void Send(const Question& question, const Promise<PeerAnswer>& answer);
  void OnReply(const Bytes& message);
  // Leaves the ring, closes the links, and answers all that is awaited with nothing.
  void Fail();

  Task<> Run();
  Task<> WatchUntilFailure();
  // False once the peer has been silent for `patience`. Its other replies put that off a little.
  Task<bool> AnswersPing(Duration patience);
  Task<Status> Ping();

  Transport& transport_;
  Ring& ring_;
  const std::atomic<bool>& congested_;
  const std::string address_;
  const CopyTuning& tuning_;
  bool up_ = false;
  // Each is dialled at its first use. Copies and large replies have the second, so that blocks
  // never wait for them.
  std::array<std::unique_ptr<Link>, 2> links_;
  uint64_t requests_ = 0;
  Instant heard_at_ = kLongAgo;
  std::map<uint64_t, Awaited> awaited_;
  uint64_t awaited_bytes_ = 0;
  Signal stirred_;
  TaskScope tasks_;
};

}  // namespace varve
