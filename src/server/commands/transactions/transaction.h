#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "server/commands/client.h"

namespace varve::resp {

// Whether an op of that kind may apply to a key that is present, or absent.
inline bool Allows(OpKind kind, bool present) {
  if (kind == OpKind::kInsert) return !present;
  return present || (kind != OpKind::kUpdate && kind != OpKind::kDelete);
}

// What a transaction's writes depend on, of a key as it was read.
enum class Reliance : uint8_t { kNothing, kPresence, kValue };

// One attempt at some commands: reads at one timestamp, under the writes that they have made so
// far. Nothing leaves the node until the caller submits a commit.
class Transaction {
 public:
  Transaction(Session& session, When when)
      : session_(session), when_(when), clock_(session.EstimateClock()) {}
  // Finds what a commit at `ts` found.
  Transaction(Session& session, Timestamp ts)
      : session_(session), when_(When::At(ts - 1us)), clock_(ts), judged_ts_(ts) {}

  // What its commands count lifetimes from, until the leader counts them from the commit.
  Timestamp now() const { return std::max(clock_, when_.ts); }

  Task<Result<Entries>> Get(std::vector<std::string> keys, ValueRange part = {});
  // Brings the keys' rows into memory side by side, for calls that will read them one by one.
  Task<Status> Prefetch(std::vector<std::string> keys);
  // To keep the key's expiry, it must have been read.
  Status Put(std::string_view key, Bytes value, Expiry expiry);
  // Unless it `changes` what was read, it needs no commit of its own.
  Status Delete(std::string_view key, bool changes = true) {
    return Set(key, std::nullopt, Expiry{}, changes);
  }
  // `old` is what Get has just given for the key. False if it is absent, or a condition is false.
  Result<bool> ChangeExpiry(std::string_view key, const Entry& old, Expiry expiry);
  // Says that what is written depends on what Get has just given for the key.
  void Rely(std::string_view key, Reliance reliance);
  // Judges a plain command's ops as the leader would, and keeps their effect.
  Task<Result<Receipt>> Apply(Commit commit);

  // Whether a call has failed for a reason that Redis would not have, such as a limit. That is no
  // error of one command: nothing may be committed.
  bool failed() const { return failed_; }
  // Whether BlindCommit could succeed where CheckedCommit does not.
  bool reads_more_than_it_relies_on() const;
  // The size of the stored values whose expiries it changes, which its commit may have to copy.
  uint64_t bytes_to_copy() const;

  // The writes, on condition that no key that was read or is watched has changed. Reads with no
  // write need no check, since they all saw one timestamp.
  Commit CheckedCommit(const Watches& watches) const { return ToCommit(watches, true); }
  // The writes, with the increments left to the leader, on condition only of the watches and of
  // what they rely on. It has the effect of running the commands at its own timestamp.
  Commit BlindCommit(const Watches& watches) const { return ToCommit(watches, false); }

 private:
  struct Touch {
    std::optional<Timestamp> read_version;
    Reliance reliance = Reliance::kNothing;
    bool written = false;
    std::optional<Bytes> value;
    std::optional<int64_t> added;    // If `value` is the stored number plus this.
    Timestamp stored_expiry;         // As it was read.
    uint64_t stored_bytes = 0;       // The same.
    Expiry expiry = Expiry::Keep();  // What becomes of that. It has no conditions.
    // One change of the stored expiry, with its conditions, which the leader can judge by itself.
    std::optional<Expiry> asked;

    // Whether what it has done to the key so far depends on the stored expiry.
    bool rests_on_expiry() const { return expiry.kind == Expiry::Kind::kKeep || asked; }
    // Has the commit require the version that was read, so that `expiry` is certain.
    void SettleExpiry();
    // Makes a check of the key into its write, if it has one, and gives that write's expiry.
    std::optional<Expiry> Fill(Op& op, bool checked) const;
  };

  static std::optional<Timestamp> VersionReliedOn(const Touch& touch);
  Status Set(std::string_view key, std::optional<Bytes> value, Expiry expiry, bool changes);
  Status CheckKeyCount();
  Result<int64_t> Increment(const std::string& key, const Entry& old, int64_t delta);
  Commit ToCommit(const Watches& watches, bool checked) const;

  Session& session_;
  When when_;
  Timestamp clock_;
  Timestamp judged_ts_;  // A key that expires then is absent, though it was present when read.
  std::map<std::string, Touch, std::less<>> touched_;
  bool wrote_ = false;
  bool failed_ = false;
};

}  // namespace varve::resp
