#include "server/commands/command.h"

#include <algorithm>
#include <array>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include "server/commands/arguments.h"
#include "server/commands/redis/unsupported.h"

namespace varve::resp {
namespace {

constexpr size_t kLongestName = 16;

Status CheckKeys(const Request& request, KeyPlaces places) {
  Status status = kOk;
  places.ForEach(request, [&status](std::string_view key) {
    if ((key.empty() || key.size() > kMaxKeyBytes) && status.ok()) {
      status =
          Invalid("a key must have 1 to {} bytes, and this one has {}", kMaxKeyBytes, key.size());
    }
  });
  return status;
}

}  // namespace

void Tell(Answer answer, const Result<Receipt>& verdict, Reply& reply) {
  const bool declined = verdict.Is(ErrorCode::kConflict);
  if (answer == Answer::kOkOrNil && declined) {
    reply.Nil();
  } else if (answer == Answer::kOneOrZero && (declined || verdict.ok())) {
    reply.Integer(declined ? 0 : 1);
  } else if (!verdict.ok()) {
    reply.Fail(verdict.error());
  } else if (answer == Answer::kOkOrNil) {
    reply.Ok();
  } else {
    reply.Integer(answer == Answer::kNumber ? verdict->number : verdict->ts.value);
  }
}

const std::vector<const CommandSpec*>& AllCommands() {
  static const auto all = [] {
    std::vector<const CommandSpec*> specs;
    for (const auto group :
         {ReadCommands(), WriteCommands(), AdminCommands(), FeedCommands(), IndexCommands(),
          PlainReadCommands(), PlainWriteCommands(), LifetimeCommands(), MultiCommands(),
          ConnectionCommands(), InspectionCommands()}) {
      for (const CommandSpec& spec : group) specs.push_back(&spec);
    }
    std::ranges::sort(specs, {}, &CommandSpec::name);
    return specs;
  }();
  return all;
}

const CommandSpec* FindCommand(std::string_view name) {
  static const auto by_name = [] {
    absl::flat_hash_map<std::string_view, const CommandSpec*> specs;
    for (const CommandSpec* spec : AllCommands()) specs[spec->name] = spec;
    return specs;
  }();
  if (name.size() > kLongestName) return nullptr;
  std::array<char, kLongestName> lower{};
  std::ranges::transform(name, lower.begin(), absl::ascii_tolower);
  const auto found = by_name.find(std::string_view(lower.data(), name.size()));
  return found == by_name.end() ? nullptr : found->second;
}

Result<const CommandSpec*> Recognize(const Request& request) {
  const CommandSpec* spec = FindCommand(request[0]);
  if (spec == nullptr) return UnknownCommand(request[0]);
  const auto words = static_cast<int>(request.size());
  if (spec->arity > 0 ? words != spec->arity : words < -spec->arity) return WrongArity(spec->name);
  RETURN_IF_ERROR(CheckKeys(request, spec->keys));
  const CommandSpec* refined = spec->refine != nullptr ? spec->refine(request) : nullptr;
  return refined != nullptr ? refined : spec;
}

}  // namespace varve::resp
