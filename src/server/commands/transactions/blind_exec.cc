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
    if (!write.ok()) return {};
    // A plain command's ops are all of one kind.
    const OpKind kind = write->commit.ops.front().kind;
    if (kind != OpKind::kPut && kind != OpKind::kDel) return {};
    const auto bits = kind == OpKind::kDel ? std::bit_width(write->commit.ops.size()) : 0;
    if (used_bits + bits > kNumberBits) return {};
    for (Op& op : write->commit.ops) {
      if (kind == OpKind::kDel) op.delta = int64_t{1} << used_bits;
      const Expiry* expiry = ExpiryOf(write->commit, op);
      if (!Merge(std::move(op), expiry, ops)) return {};
    }
    exec.count_bits.push_back(static_cast<uint8_t>(bits));
    used_bits += bits;
  }
  for (const auto& [key, since] : client.watches.since) {
    ops.try_emplace(key, Op{.kind = OpKind::kCheck, .key = key}).first->second.op.read_at = since;
  }
  for (auto& [key, planned] : ops) AddOp(exec.commit, std::move(planned.op), planned.expiry);
  return exec;
}

void TellBlindExec(const BlindExec::CountBits& count_bits, const Result<Receipt>& verdict,
                   Reply& reply) {
  if (IsBroken(verdict)) return reply.NilArray();
  if (!verdict.ok()) return reply.Fail(verdict.error());
  reply.Array(count_bits.size());
  int64_t counts = verdict->number;
  for (const uint8_t bits : count_bits) {
    bits == 0 ? reply.Ok() : reply.Integer(counts & ((int64_t{1} << bits) - 1));
    counts >>= bits;
  }
}

}  // namespace varve::resp
