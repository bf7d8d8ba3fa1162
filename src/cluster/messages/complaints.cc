#include "cluster/messages/complaints.h"

#include <algorithm>
#include <vector>

#include <absl/strings/str_split.h>

#include "base/async.h"
#include "cluster/messages/member.h"
#include "store/object_id.h"

namespace varve {
namespace {

constexpr std::string_view kPrefix = "complaints/";
constexpr size_t kFieldBytes = 17;  // 16 hexadecimal digits and a dash.
constexpr size_t kNameOffset = kPrefix.size() + 3 * kFieldBytes;
// A complaint is dated by a log that may be two heartbeats old, and must last until it is read.
constexpr Duration kLifetime = 4 * kComplaintInterval;
// It is older still by this many of the store's round trips, in which its writer read the log.
constexpr int kTripsBehind = 8;

// What a complaint's name says.
struct Label {
  std::string Name() const {
    return fmt::format("{}{:016x}-{:016x}-{:016x}-{}", kPrefix, date, epoch, standing, node);
  }

  Timestamp date;
  int64_t epoch = 0;
  // 0 if the node may not lead, and otherwise 1 more than the milliseconds that its requests take.
  int64_t standing = 0;
  std::string node;
};

// Unset for an object that is no complaint, which is not this cluster's to delete.
std::optional<Label> ParseLabel(const std::string& name) {
  if (name.size() <= kNameOffset) return std::nullopt;
  const auto field = [&](size_t index) {
    return static_cast<int64_t>(HexField(name, kPrefix.size() + index * kFieldBytes).value_or(0));
  };
  Label label{{field(0)}, field(1), field(2), name.substr(kNameOffset)};
  if (label.Name() != name || !ValidateNodeName(label.node).ok()) return std::nullopt;
  return label;
}

Task<Status> ReadReach(Store& store, std::string object, Reach& reach) {
  CO_ASSIGN_OR_RETURN(const Bytes text, co_await store.Get(std::move(object), {}));
  reach = DecodeReach(text);
  co_return kOk;
}

}  // namespace

Bytes EncodeReach(const Reach& reach) {
  std::string lines;
  for (const auto& [name, reached] : reach)
    lines += fmt::format("{}{}\n", reached ? '+' : '-', name);
  return Bytes(std::move(lines));
}

Reach DecodeReach(const Bytes& text) {
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(text.view()), '\n', absl::SkipEmpty());
  Reach reach;
  for (const std::string& line : lines) reach[line.substr(1)] = line.front() == '+';
  return reach;
}

Task<Status> Complain(Store& store, std::string name, Complaint complaint, Epoch epoch,
                      Timestamp now) {
  const int64_t standing = complaint.may_lead ? 1 + complaint.request / 1ms : 0;
  const std::string object = Label{now, epoch.number, standing, std::move(name)}.Name();
  const Status created = co_await store.Create(object, EncodeReach(complaint.reach), Lane::kClient);
  // A full store may still take an empty object.
  if (created.Is(ErrorCode::kFull)) co_return co_await store.Create(object, {}, Lane::kClient);
  co_return created;
}

Task<> WithdrawComplaints(Store& store, std::string name) {
  // A failure does no harm, since complaints expire.
  auto objects = co_await store.List(std::string(kPrefix), "", Lane::kClient);
  if (!objects.ok()) co_return;
  std::vector<std::string> own;
  for (ObjectInfo& object : *objects) {
    const std::optional<Label> label = ParseLabel(object.name);
    if (label && label->node == name) own.push_back(std::move(object.name));
  }
  if (!own.empty()) std::ignore = store.Delete(std::move(own));
}

Task<Result<Complaints>> ReadComplaints(Store& store, Epoch epoch, Timestamp now,
                                        std::function<bool(const Complaints&)> matter) {
  const Instant asked_at = Now();
  CO_ASSIGN_OR_RETURN(auto objects, co_await store.List(std::string(kPrefix), "", Lane::kClient));
  const Timestamp oldest = now - kLifetime - kTripsBehind * Elapsed(asked_at, Now());
  Complaints complaints;
  std::map<std::string, std::string> latest;
  std::vector<std::string> outdated;
  for (ObjectInfo& object : objects) {
    const std::optional<Label> label = ParseLabel(object.name);
    // One against an earlier leader may bear a date that this leader's clock is far from.
    if (label && (label->date < oldest || label->epoch < epoch.number)) {
      outdated.push_back(std::move(object.name));
    } else if (label && label->epoch == epoch.number) {
      const int64_t request_ms = std::clamp<int64_t>(label->standing, 1, kLongestLease / 1ms) - 1;
      complaints[label->node] = {label->standing > 0, request_ms * 1ms};
      latest[label->node] = std::move(object.name);
    }
  }
  if (!outdated.empty()) std::ignore = store.Delete(std::move(outdated));
  if (!matter(complaints)) co_return Complaints();

  TaskScope scope;
  std::vector<Future<Status>> reads;
  for (auto& [node, complaint] : complaints) {
    reads.push_back(Start(scope, ReadReach(store, latest[node], complaint.reach)));
  }
  // A complaint whose text cannot be read counts all the same.
  for (const Future<Status>& read : reads) std::ignore = co_await read;
  co_return complaints;
}

}  // namespace varve
