#include <algorithm>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

constexpr Duration kAnswerPromise = 4s;

bool MayBeSlow(const Operation& operation) {
  return operation.As<HashCall>() != nullptr || operation.As<CheckpointCall>() != nullptr ||
         operation.As<StepDownCall>() != nullptr || operation.As<ChangesCall>() != nullptr;
}

}  // namespace

void CheckAnswers(History& history) {
  std::map<size_t, WorldTime> last_answers;
  for (const Operation& operation : history.operations) {
    WorldTime& last_answer = last_answers[operation.connection];
    const WorldTime turn = std::max({operation.sent, last_answer, operation.restarted});
    last_answer = std::max(last_answer, operation.answered);
    if (operation.answered - turn <= kAnswerPromise || MayBeSlow(operation)) continue;
    WorldTime stalled{};
    for (const auto& [harm, node, subject, from, to] : history.troubles) {
      if (harm != Harm::kFrozen && harm != Harm::kTaskHeld) continue;
      if (node == operation.node && from < operation.answered && to > turn) stalled += to - from;
    }
    history.Expect(operation.answered - turn - stalled <= kAnswerPromise, operation,
                   "a request is answered within 4 s of its turn");
  }
}

}  // namespace varve::sim
