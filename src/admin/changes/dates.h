// A cluster's timestamps can stray from the date, and only its log knows by how much. So a followed
// backup asks it for the timestamp of four dates in each second, and saves those.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/client.h"

namespace varve {

struct SavedDate {
  Timestamp date;
  Timestamp ts;
};

inline constexpr Duration kDateStep = 250ms;

// The last date at or before this one that is asked for.
inline Timestamp DateStepAt(Timestamp date) { return date - (date - Timestamp{}) % kDateStep; }

// A timestamp with no write that was sent after `date`. Unset if the saved dates lack one of its
// two neighbours, as where the cluster refused it.
std::optional<Timestamp> TimestampOfDate(std::span<const SavedDate> saved, Timestamp date);

class DateRecorder {
 public:
  // It goes on after `dated_until`. `lead` is about how far the timestamps are ahead of the date.
  DateRecorder(Timestamp dated_until, Duration lead) : dated_until_(dated_until), lead_(lead) {}

  // The next dates, up to about that of `ts`. It leaves for the next call those that the node in
  // use fails to give, or that would take long.
  Task<std::vector<SavedDate>> Record(client::Client& client, Timestamp ts);

  Timestamp dated_until() const { return dated_until_; }
  // About where the history begins that the next dates need.
  Timestamp needed_ts() const { return dated_until_ + lead_; }

 private:
  Timestamp dated_until_;
  Duration lead_;
};

}  // namespace varve
