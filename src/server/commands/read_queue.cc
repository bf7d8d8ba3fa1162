#include "server/commands/read_queue.h"

#include <algorithm>

namespace varve::resp {
namespace {

constexpr size_t kMaxBytesBehindWrites = 16 * kKiB;

}  // namespace

bool ReadQueue::TryAdd(const PointRead& read) { return keys_.size() < width_ && AddIfLike(read); }

bool ReadQueue::TryAddBehindWrites(const PointRead& read) {
  return read.when == When::Latest() && bytes() < kMaxBytesBehindWrites && AddIfLike(read);
}

bool ReadQueue::AddIfLike(const PointRead& read) {
  if (!empty() && (read.when != when_ || read.tell != tell_)) return false;
  when_ = read.when;
  tell_ = read.tell;
  keys_.emplace_back(read.key);
  key_bytes_ += read.key.size();
  return true;
}

void ReadQueue::RefuseAll(const Error& error, Reply& reply) const {
  for (size_t i = 0; i < keys_.size(); ++i) reply.Fail(error);
}

Task<Result<Entries>> ReadQueue::ReadSome(Session& session) const {
  return session.GetSome(when_, std::span(keys_).first(std::min(width_, keys_.size())));
}

Task<Result<Entries>> ReadQueue::ReadFirst(Session& session) const {
  return session.reservation().Run(
      [this, &session] { return session.GetSome(when_, std::span(keys_).first(1)); });
}

void ReadQueue::Answer(const Result<Entries>& found, Reply& reply) {
  size_t answered = 1;
  if (found.ok()) {
    for (const Entry& entry : found->entries) tell_(found->ts, {&entry, 1}, reply);
    answered = found->entries.size();
  } else {
    reply.Fail(found.error());
  }
  const bool stopped_short = answered < std::min(width_, keys_.size());
  width_ = stopped_short ? answered : std::min(2 * width_, Search::kGroupSize);
  for (size_t i = 0; i < answered; ++i) key_bytes_ -= keys_[i].size();
  keys_.erase(keys_.begin(), keys_.begin() + static_cast<ptrdiff_t>(answered));
}

}  // namespace varve::resp
