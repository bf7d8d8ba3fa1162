#include "sequencer/administration.h"

#include <algorithm>

#include "layers/check_format.h"

namespace varve {

Administration::Outcome Administration::Run(const Commit& /*commit*/, ClusterTime /*now*/) {
  return {Error{ErrorCode::kInvalid, "a commit is for the judge to decide"}};
}

Administration::Outcome Administration::Run(const PurgeRange& /*purge*/, ClusterTime /*now*/) {
  return {Error{ErrorCode::kInvalid, "a purge is for the purger to decide"}};
}

Administration::Outcome Administration::Run(const CutNow& /*command*/, ClusterTime now) {
  return {.receipt = Receipt{now.ts}, .wants_cut = true};
}

Administration::Outcome Administration::Run(const HandOver& command, ClusterTime now) {
  if (command.successor == leader_) return {Receipt{now.ts}};
  Result<std::string> successor = census_.ChooseSuccessor(command.successor);
  if (!successor.ok()) return {successor.error()};
  return {.receipt = Receipt{now.ts, epoch_number_}, .successor = *std::move(successor)};
}

// Jobs go by the indexes of a cut, so each change asks for one. A copy of either changes nothing.
Administration::Outcome Administration::Run(const CreateIndex& command, ClusterTime now) {
  IndexDefinition index = command.index;
  for (const Status& check : {RequireFormat4(state_.format, "an index"), CheckDefinition(index)}) {
    if (!check.ok()) return {check.error()};
  }
  std::vector<IndexDefinition>& indexes = state_.indexes;
  if (const auto named = std::ranges::find(indexes, index.name, &IndexDefinition::name);
      named != indexes.end()) {
    if (named->prefix == index.prefix && named->fields == index.fields) return {Receipt{now.ts}};
    return {MakeError(ErrorCode::kInvalid,
                      "index {} exists, with another prefix or other fields. INDEX DROP it first",
                      Quoted(index.name))};
  }
  if (indexes.size() == kMaxIndexes) {
    return {MakeError(ErrorCode::kInvalid,
                      "the cluster already has {} indexes, which is the limit. INDEX DROP one",
                      kMaxIndexes)};
  }
  index.id = static_cast<IndexId>(now.ts.value);
  indexes.push_back(std::move(index));
  return {.receipt = Receipt{now.ts}, .changes_state = true, .wants_cut = true};
}

Administration::Outcome Administration::Run(const DropIndex& command, ClusterTime now) {
  const auto is_named = [&](const IndexDefinition& index) { return index.name == command.name; };
  const bool dropped = std::erase_if(state_.indexes, is_named) > 0;
  return {.receipt = Receipt{now.ts}, .changes_state = dropped, .wants_cut = dropped};
}

Administration::Outcome Administration::Run(const auto& command, ClusterTime now) {
  standstills_.DiscountUntil(now, state_);
  return {.receipt = Change(command, now), .changes_state = true};
}

Administration::Outcome Administration::Decide(const Command& command, ClusterTime now) {
  return std::visit([this, now](const auto& kind) { return this->Run(kind, now); }, command);
}

Result<Receipt> Administration::Change(const AddPin& command, ClusterTime now) {
  RETURN_IF_ERROR(Apply(command, now, state_));
  return Receipt{now.ts, state_.pins.back().id};
}

Result<Receipt> Administration::Change(const RenewPin& command, ClusterTime now) {
  RETURN_IF_ERROR(Apply(command, now, state_));
  return Receipt{now.ts};
}

Result<Receipt> Administration::Change(const RemovePin& command, ClusterTime now) {
  RETURN_IF_ERROR(Apply(command, now, state_));
  return Receipt{now.ts};
}

Result<Receipt> Administration::Change(const MoveCursor& command, ClusterTime now) {
  RETURN_IF_ERROR(Apply(command, now, state_));
  return Receipt{now.ts};
}

Result<Receipt> Administration::Change(const Configure& command, ClusterTime now) {
  if (std::ranges::count(command.changes, kCursorRetentionSetting, &SetSetting::name) > 0) {
    RETURN_IF_ERROR(RequireFormat4(state_.format, kCursorRetentionSetting));
  }
  if (command.durability == Durability::kDeputies) {
    RETURN_IF_ERROR(RequireFormat4(state_.format, "durability deputies"));
  }
  ASSIGN_OR_RETURN(state_.settings, Changed(state_.settings, command));
  return Receipt{now.ts};
}

Result<Receipt> Administration::Change(const RaiseFormat& command, ClusterTime now) {
  if (command.format < state_.format) {
    return MakeError(ErrorCode::kInvalid, "the cluster is in format {}, and cannot go back",
                     state_.format);
  }
  if (command.format > state_.format) RETURN_IF_ERROR(census_.CheckAllRead(command.format));
  state_.format = command.format;
  return Receipt{now.ts};
}

}  // namespace varve
