// What the log says about the cluster, apart from its rows. Only records change it, and checkpoints
// carry it.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "base/format.h"
#include "base/optional_fields.h"
#include "base/result.h"
#include "base/types.h"
#include "layers/index/definition.h"
#include "store/place.h"
#include "time/evidence/calendar.h"
#include "time/evidence/timeline.h"

namespace varve {

// Where a write is before it is acknowledged.
enum class Durability : uint8_t {
  kStore,
  // Synced on the disks of the leader and of every deputy, or else in the store.
  kDeputies,
  kLast = kDeputies,
};

struct Settings {
  Duration retention = 10min;
  Duration checkpoint_interval = 30s;
  Duration lease = 1s;
  // With deputies, fresh reads wait for two trips between nodes, not for a look at the store, and
  // a takeover needs one of them or an operator. That pays only where the store is far away, so
  // `varve init` gives a cluster some on S3, and none in a directory (journal/seats.md).
  uint32_t deputies = 0;
  OptionalFields optional_fields;
  // Unset means kStore. With kDeputies a commit takes a few ms in place of three requests to the
  // store, and outlasts a stall of it. It is off because the loss of all the panel's disks then
  // loses the last writes. Turn it on where the store is far away (journal/durable-panel.md).
  std::optional<Durability> durability;
  // A cursor that is further behind than this holds the horizon no longer.
  Duration cursor_retention = 24h;
};

inline bool IsDurable(const Settings& settings) {
  return settings.durability == Durability::kDeputies;
}

inline constexpr Duration kLongestLease = 1min;

// A setting as `init` and CONFIG name it.
struct SettingSpec {
  std::string_view name;
  Duration Settings::* field;
  Duration least;
  Duration most;
};

inline constexpr std::string_view kCursorRetentionSetting = "cursor-retention";
inline constexpr std::array<SettingSpec, 4> kSettingSpecs = {{
    {"retention", &Settings::retention, 1s, 24h * 365 * 10},
    {"checkpoint-interval", &Settings::checkpoint_interval, 100ms, 24h},
    {"lease", &Settings::lease, 100ms, kLongestLease},
    {kCursorRetentionSetting, &Settings::cursor_retention, 1s, 24h * 365 * 10},
}};

// Fails with kInvalid for an unknown name or a value out of range.
Status ChangeSetting(Settings& settings, std::string_view name, Duration value);
// The settings that are not durations.
inline constexpr std::string_view kDeputiesSetting = "deputies";
Result<uint32_t> ParseDeputies(std::string_view text);
inline constexpr std::string_view kDurabilitySetting = "durability";
Result<Durability> ParseDurability(std::string_view text);
std::string_view DurabilityOf(const Settings& settings);

struct Pin {
  int64_t id = 0;
  Timestamp ts;
  // On the steady clock, so that a step of the cluster's clock expires nothing.
  Timestamp steady_expiry;
  OptionalFields optional_fields;
};

// A consumer's place in the change feed: it has had every change up to `ts`.
struct FeedCursor {
  std::string name;
  Timestamp ts;
  OptionalFields optional_fields;
};

inline constexpr size_t kMaxCursors = 1'024;
inline constexpr size_t kMaxNameBytes = 128;
// Fails with kInvalid unless it is printable ASCII with no spaces, and neither empty nor too long.
// `what` is the thing that would have it, such as "a cursor".
Status CheckName(std::string_view what, std::string_view name);
inline Status CheckCursorName(std::string_view name) { return CheckName("a cursor", name); }

// The timestamps from `from` up to, but not including, `until`.
struct TimeSpan {
  friend bool operator==(const TimeSpan&, const TimeSpan&) = default;

  bool Contains(Timestamp ts) const { return ts >= from && ts < until; }

  Timestamp from;
  Timestamp until;
};

// A leader's time in office, which lasts until the next one's.
struct Reign {
  friend bool operator==(const Reign&, const Reign&) = default;

  uint64_t nonce = 0;  // Its epoch's.
  Timestamp after_ts;
};

// Where the leader of an epoch had its store. In epoch 0, that is `init` or `restore`.
struct Residence {
  int64_t epoch = 0;
  StorePlace place;
};

inline constexpr size_t kReignsRemembered = 32;
inline constexpr size_t kMostStandstills = 32;

struct ClusterState {
  void Reside(int64_t epoch, const Site& site) {
    residence = {epoch, site.place};
    host = site.host;
    folder = site.folder;
  }

  // Only a node that reads this format may use the store. It rises when the operator says so.
  FormatNumber format = NewestFormat();
  Settings settings;
  // The oldest readable timestamp.
  Timestamp horizon;
  // Tokens committed at or before this are forgotten.
  Timestamp token_horizon;
  // The leader refuses pointers to blobs whose ticket is at or before this.
  Timestamp closed_blob_ticket;
  std::vector<Pin> pins;
  Timeline timeline;
  // The leader takes no write that adds a row.
  bool store_full = false;
  // From a restored cluster's backup to its own start. What was committed then is not known (G3).
  TimeSpan lost_history;
  // The latest, oldest first. They tell a copy of the store from the original, which has its id.
  std::vector<Reign> reigns;
  // A restored cluster's clock starts no earlier than this: the date of its restore (G3).
  Timestamp restored_on;
  OptionalFields optional_fields;
  Calendar calendar;
  // When no leader wrote the log, on the steady clock and oldest first. The retention skips them.
  std::vector<TimeSpan> standstills;
  std::optional<Residence> residence;
  std::optional<StoreHost> host;  // Of that residence.
  // The least lead of the store's clock just after the last step of the cluster's, and any undated
  // one before it. It tells a step that made up for an outage from one that ran ahead (W8).
  std::optional<Duration> lead_at_step;
  // Every row that expired at or before this has been deleted or overwritten in the log.
  Timestamp timer_horizon;
  // From format 4. In order of name.
  std::vector<FeedCursor> cursors;
  // What each takeover that accepted a loss may have lost, oldest first, until the horizon passes
  // it. The clock goes on from the end of the last (H9).
  std::vector<TimeSpan> lost_tails;
  std::optional<StoreFolder> folder;  // Of the residence.
  // From format 4. Oldest first.
  std::vector<IndexDefinition> indexes;
};

// Whether a value from the store or from a peer is one that a node could have written. Sums and
// differences of such times cannot overflow.
bool IsSound(Timestamp ts);
bool IsSound(ClusterTime time);
bool IsSound(const ClusterState& state);
// Whether a clock that goes on from this sound time stays sound for thousands of years.
bool HasTimeLeft(ClusterTime time);

}  // namespace varve
