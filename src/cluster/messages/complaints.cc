#include "cluster/messages/complaints.h"

#include <vector>

#include "store/object_id.h"

namespace varve {
namespace {

constexpr std::string_view kPrefix = "complaints/";
constexpr size_t kFieldBytes = 17;  // 16 hexadecimal digits and a dash.
constexpr size_t kNameOffset = kPrefix.size() + 3 * kFieldBytes;
// A complaint is dated by a log that may be two heartbeats old, and must last until it is read.
constexpr Duration kLifetime = 4 * kComplaintInterval;

}  // namespace

Task<> Complain(Store& store, Member self, Epoch epoch, Timestamp now) {
  // A failure does no harm, since the node soon complains again.
  std::ignore = co_await store.Create(fmt::format("{}{:016x}-{:016x}-{:016x}-{}", kPrefix, now,
                                                  epoch.number, self.may_lead ? 1 : 0, self.name),
                                      {}, Lane::kClient);
}

Task<> WithdrawComplaints(Store& store, std::string name) {
  // A failure does no harm, since complaints expire.
  auto objects = co_await store.List(std::string(kPrefix), "", Lane::kClient);
  if (!objects.ok()) co_return;
  std::vector<std::string> own;
  for (ObjectInfo& object : *objects) {
    if (object.name.size() == kNameOffset + name.size() && object.name.ends_with(name)) {
      own.push_back(std::move(object.name));
    }
  }
  if (!own.empty()) std::ignore = store.Delete(std::move(own));
}

Task<Result<std::map<std::string, bool>>> ReadComplaints(Store& store, Epoch epoch, Timestamp now) {
  CO_ASSIGN_OR_RETURN(auto objects, co_await store.List(std::string(kPrefix), "", Lane::kClient));
  std::map<std::string, bool> complainers;
  std::vector<std::string> outdated;
  for (ObjectInfo& object : objects) {
    const auto field = [&](size_t index) {
      return static_cast<int64_t>(
          HexField(object.name, kPrefix.size() + index * kFieldBytes).value_or(0));
    };
    if (Timestamp{field(0)} < now - kLifetime) {
      outdated.push_back(std::move(object.name));
    } else if (field(1) == epoch.number && object.name.size() > kNameOffset) {
      complainers[object.name.substr(kNameOffset)] = field(2) == 1;
    }
  }
  if (!outdated.empty()) std::ignore = store.Delete(std::move(outdated));
  co_return complainers;
}

}  // namespace varve
