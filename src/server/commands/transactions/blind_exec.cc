#include "server/commands/transactions/blind_exec.h"

#include <algorithm>
#include <bit>
#include <map>

#include "server/commands/command.h"
#include "server/commands/permission.h"
#include "server/commands/transactions/transact.h"

namespace varve::resp {
namespace {

constexpr int kNumberBits = 63;

// Its keys are copied with no wait for memory, so they must be few.
bool HasOnlyAFewPlanners(const Multi& multi) {
  if (multi.steps.empty() || multi.steps.size() > kStepsPerTurn) return false;
  size_t words = 0;
  size_t key_bytes = 0;
  for (const Step& step : multi.steps) {
    if (!std::holds_alternative<Planner>(step.spec->handler)) return false;
    words += step.request.size();
    step.spec->keys.ForEach(step.request, [&](std::string_view key) { key_bytes += key.size(); });
  }
  return words <= kWordsPerTurn && key_bytes <= MemoryBudget::kSmallBytes;
}

struct Planned {
  Op op;
  std::optional<Expiry> expiry;
};

// False if an earlier step named the key, unless both set it and the second keeps nothing of it.
bool Merge(Op op, const Expiry* expiry, std::map<std::string, Planned>& ops) {
  const auto [place, is_new] = ops.try_emplace(op.key);
  const bool replaces = op.kind == OpKind::kPut && (expiry == nullptr || expiry->names_a_time());
  if (!is_new && (!replaces || place->second.op.kind != OpKind::kPut)) return false;
  place->second = {std::move(op), expiry != nullptr ? std::optional(*expiry) : std::nullopt};
  return true;
}

// False if the step needs a read, or the receipt has too few bits left for it.
bool AddStep(Commit step, int& used_bits, std::map<std::string, Planned>& ops,
             BlindReplies& replies) {
  // A plain command's ops are all of one kind.
  const OpKind kind = step.ops.front().kind;
  if (kind != OpKind::kPut && kind != OpKind::kDel && kind != OpKind::kIncrement) return false;
  const int bits = kind == OpKind::kPut ? 0 : static_cast<int>(std::bit_width(step.ops.size()));
  if (used_bits + bits > kNumberBits) return false;
  replies.steps.push_back({bits});
  for (Op& op : step.ops) {
    if (kind == OpKind::kDel) op.delta = int64_t{1} << used_bits;
    if (kind == OpKind::kIncrement) {
      LetFailAlone(op, used_bits);
      replies.steps.back().counter = op.key;
      if (!replies.sums) replies.sums = std::make_shared<WrittenNumbers>();
    }
    const Expiry* expiry = ExpiryOf(step, op);
    if (!Merge(std::move(op), expiry, ops)) return false;
  }
  used_bits += bits;
  return true;
}

void TellSum(const std::string& key, const WrittenNumbers& sums, bool overflowed, Reply& reply) {
  if (const auto sum = sums.find(key); sum != sums.end()) return reply.Integer(sum->second);
  reply.Fail(Incremented(true, overflowed ? std::optional(INT64_MAX) : std::nullopt, 1).error());
}

}  // namespace

std::optional<BlindExec> PlanBlindExec(const Client& client) {
  const Multi& multi = client.multi.value();
  const bool doomed = multi.failed || client.watches.failed || HasLostWatch(client, client.watches);
  if (doomed || !HasOnlyAFewPlanners(multi)) return {};
  BlindExec exec;
  std::map<std::string, Planned> ops;
  int used_bits = 0;
  for (const Step& step : multi.steps) {
    Result<Write> write =
        PlanAllowed(client.user(), std::get<Planner>(step.spec->handler), step.request);
    if (!write.ok() || !AddStep(std::move(write->commit), used_bits, ops, exec.replies)) return {};
  }
  for (const auto& [key, since] : client.watches.since) {
    ops.try_emplace(key, Op{.kind = OpKind::kCheck, .key = key}).first->second.op.read_at = since;
  }
  for (auto& [key, planned] : ops) AddOp(exec.commit, std::move(planned.op), planned.expiry);
  // A leader of release 0.4.0 would refuse the whole commit for one increment.
  if (exec.replies.sums &&
      !CheckFormatAllows(exec.commit, client.service.node.view()->state->format).ok())
    return {};
  return exec;
}

void TellBlindExec(const BlindReplies& replies, const Result<Receipt>& verdict, Reply& reply) {
  if (IsBroken(verdict)) return reply.NilArray();
  if (!verdict.ok()) return reply.Fail(verdict.error());
  reply.Array(replies.steps.size());
  int64_t counts = verdict->number;
  for (const BlindReplies::Step& step : replies.steps) {
    const int64_t own = counts & ((int64_t{1} << step.bits) - 1);
    counts >>= step.bits;
    if (!step.counter.empty()) {
      TellSum(step.counter, *replies.sums, own != 0, reply);
    } else {
      step.bits == 0 ? reply.Ok() : reply.Integer(own);
    }
  }
}

}  // namespace varve::resp
