#include "server/commands/read_queue.h"

#include <algorithm>

#include "server/commands/values.h"

namespace varve::resp {

bool ReadQueue::TryAdd(const PointRead& read) {
  if (!empty() && (keys_.size() >= width_ || read.when != when_ || read.tell != tell_)) {
    return false;
  }
  when_ = read.when;
  tell_ = read.tell;
  keys_.emplace_back(read.key);
  return true;
}

Task<Result<Entries>> ReadQueue::ReadSome(Session& session) const {
  return session.GetSome(when_, std::span(keys_).first(std::min(width_, keys_.size())));
}

void ReadQueue::Answer(const Result<Entries>& found, Client& client) {
  const Status status = found.ok() ? AdmitValues(client, *found) : found.error();
  size_t answered = 1;
  if (status.ok()) {
    for (const Entry& entry : found->entries) tell_(found->ts, {&entry, 1}, client.reply);
    answered = found->entries.size();
  } else {
    client.reply.Fail(status.error());
  }
  const bool stopped_short = answered < std::min(width_, keys_.size());
  width_ = stopped_short ? answered : std::min(2 * width_, Search::kGroupSize);
  keys_.erase(keys_.begin(), keys_.begin() + static_cast<ptrdiff_t>(answered));
}

}  // namespace varve::resp
