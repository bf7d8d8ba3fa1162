#include "store/s3/expiry.h"

#include <algorithm>

#include <pugixml.hpp>

#include "store/top_names.h"

namespace varve {
namespace {

// Longer than the time between a leader's trials of its store.
constexpr Duration kMemory = 1min;

Error Endangered(std::string_view action, std::string_view objects, std::string_view rule) {
  return MakeError(ErrorCode::kInvalid,
                   "a lifecycle rule of the bucket would {} {} ({}), and with it data that is "
                   "still in use. Remove the rule at once, or make it leave this store's prefix "
                   "alone: Varve deletes what it no longer needs",
                   action, objects, rule);
}

}  // namespace

Status CheckLifecycle(std::string_view xml, const std::string& prefix) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  for (const pugi::xml_node rule : document.child("LifecycleConfiguration").children("Rule")) {
    const auto text = [rule](const char* path) -> std::string {
      return rule.select_node(path).node().child_value();
    };
    const bool deletes = !text("Expiration/Days | Expiration/Date").empty();
    const bool archives = !text("Transition/StorageClass[.='GLACIER' or .='DEEP_ARCHIVE']").empty();
    // Varve's objects have no tags, and are of every size.
    if (text("Status") != "Enabled" || !text(".//Tag/Key").empty()) continue;
    const std::string filter = text(".//Prefix[text()]");
    const auto covers = [&](std::string_view name) {
      const std::string top = prefix + std::string(name);
      return top.starts_with(filter) || IsAtOrUnder(filter, top);
    };
    if ((deletes || archives) && std::ranges::any_of(kTopNames, covers)) {
      return Endangered(deletes ? "delete" : "archive", std::max(filter, prefix) + "*",
                        Quoted(text("ID")));
    }
  }
  return kOk;
}

void ExpirySighting::Note(std::string_view key, std::string_view header, Instant now) {
  if (header.find("expiry-date") == std::string_view::npos) return;
  const std::lock_guard lock(mutex_);
  key_ = key;
  header_ = header;
  seen_at_ = now;
}

Status ExpirySighting::Check(Instant now) const {
  const std::lock_guard lock(mutex_);
  if (now > seen_at_ + kMemory) return kOk;
  return Endangered("delete", key_, header_);
}

}  // namespace varve
