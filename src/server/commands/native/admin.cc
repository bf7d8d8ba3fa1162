// Pins, settings and the running of the cluster.
#include <algorithm>
#include <array>
#include <utility>

#include <absl/strings/ascii.h>

#include "base/quantities.h"
#include "server/access/ownership.h"
#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/deadline.h"
#include "server/commands/native/info.h"
#include "server/commands/native/owners.h"
#include "server/commands/redis/glob.h"
#include "server/commands/redis/inspection.h"

namespace varve::resp {
namespace {

Result<Duration> ParseLifetime(std::string_view text) {
  ASSIGN_OR_RETURN(const int64_t seconds, ParseNumber(text));
  if (seconds < 1 || seconds > kMaxPinLifetime / 1s) {
    return Invalid("a pin lasts from 1 to {} seconds at a time, not {}", kMaxPinLifetime / 1s,
                   seconds);
  }
  return seconds * 1s;
}

Task<Status> SubmitForOk(Call call, Command command) {
  CO_RETURN_IF_ERROR(co_await call.client.session.Submit(std::move(command)));
  call.reply.Ok();
  co_return kOk;
}

// Empty if it has none.
Result<std::string> ParsePinToken(const Request& request, Ending ending) {
  Arguments arguments(request, 3);
  std::string token;
  if (arguments.Take("token")) {
    ASSIGN_OR_RETURN(token, arguments.Token());
  }
  if (arguments.left() != request.size() - ending.words) return arguments.Unexpected();
  return token;
}

Result<int64_t> ParseOwnPin(const Call& call) {
  ASSIGN_OR_RETURN(const int64_t id, ParseNumber(call.request[1]));
  RETURN_IF_ERROR(CheckOwnsPin(call.client.user(), id));
  return id;
}

Task<Status> RunPin(Call call) {
  Session& session = call.client.session;
  CO_ASSIGN_OR_RETURN(const When when, ParseWhen(call.request[1]));
  CO_ASSIGN_OR_RETURN(const Duration lifetime, ParseLifetime(call.request[2]));
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 3, SIZE_MAX));
  CO_ASSIGN_OR_RETURN(std::string token, ParsePinToken(call.request, ending));
  const int64_t id = NewPinId(call.client.user(), std::move(token));
  const Instant deadline = Now() + kAnswerTimeout;
  Timestamp ts = AddPin::kNow;
  if (when != When::Latest() && when != When::Recent()) {
    CO_ASSIGN_OR_RETURN(ts, co_await session.Resolve(when));
  }
  const AddPin pin = WithDeadline(AddPin{ts, lifetime, id}, ending.deadline);
  CO_ASSIGN_OR_RETURN(const Receipt receipt, co_await SubmitBy(deadline, session, pin));
  call.reply.Array(2);
  call.reply.Integer(receipt.number);
  call.reply.Integer(ts == AddPin::kNow ? receipt.ts : ts);
  co_return kOk;
}

Task<Status> RunRepin(Call call) {
  CO_ASSIGN_OR_RETURN(const int64_t id, ParseOwnPin(call));
  CO_ASSIGN_OR_RETURN(const Duration lifetime, ParseLifetime(call.request[2]));
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 3, 3));
  co_return co_await SubmitForOk(call, WithDeadline(RenewPin{id, lifetime}, ending.deadline));
}

Task<Status> RunUnpin(Call call) {
  CO_ASSIGN_OR_RETURN(const int64_t id, ParseOwnPin(call));
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 2, 2));
  co_return co_await SubmitForOk(call, WithDeadline(RemovePin{id}, ending.deadline));
}

Task<Status> RunPins(Call call) {
  CO_ASSIGN_OR_RETURN(auto pins, co_await call.client.session.Pins());
  std::erase_if(pins, [&](const PinStatus& pin) { return !OwnsPin(call.client.user(), pin.id); });
  call.reply.Array(pins.size());
  for (const PinStatus& pin : pins) {
    call.reply.Array(3);
    call.reply.Integer(pin.id);
    call.reply.Integer(pin.ts);
    call.reply.Integer(std::chrono::ceil<std::chrono::seconds>(pin.left).count());
  }
  co_return kOk;
}

Task<Status> RunCheckpoint(Call call) {
  CO_ASSIGN_OR_RETURN(const CheckpointId id, co_await call.client.session.Checkpoint());
  call.reply.Integer(id.value);
  co_return kOk;
}

Task<Status> RunPurge(Call call) {
  KeyRange range;
  for (Arguments arguments(call.request, 1); !arguments.done();) {
    CO_RETURN_IF_ERROR(TakeRangeBound(arguments, range));
  }
  CO_RETURN_IF_ERROR(co_await call.client.session.Purge(std::move(range)));
  call.reply.Ok();
  co_return kOk;
}

Task<Status> RunStepDown(Call call) {
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 1, 2));
  std::string successor;
  if (ending.words == 2) {
    CO_RETURN_IF_ERROR(ValidateNodeName(call.request[1]));
    successor = call.request[1];
  }
  CO_RETURN_IF_ERROR(co_await call.client.session.StepDown(std::move(successor), ending.deadline));
  call.reply.Ok();
  co_return kOk;
}

Task<Status> RunUpgrade(Call call) {
  CO_ASSIGN_OR_RETURN(const int64_t format, ParseNumber(call.request[1]));
  if (format < 1 || !std::in_range<FormatNumber>(format)) {
    co_return Invalid("a format is a number from 1 to 255, not {}", format);
  }
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 2, 2));
  CO_RETURN_IF_ERROR(
      co_await call.client.session.Upgrade(static_cast<FormatNumber>(format), ending.deadline));
  call.reply.Ok();
  co_return kOk;
}

std::string Lowered(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

Task<Status> RunConfigGet(Call call) {
  constexpr size_t kMaxPatterns = 64;
  if (call.request.size() < 3 || call.request.size() > 2 + kMaxPatterns) {
    co_return WrongArity("config|get");
  }
  std::vector<std::string> patterns;
  for (size_t i = 2; i < call.request.size(); ++i) {
    CO_RETURN_IF_ERROR(CheckPattern(call.request[i]));
    patterns.push_back(Lowered(call.request[i]));
  }
  CO_ASSIGN_OR_RETURN(const Settings settings, co_await call.client.session.GetSettings());
  std::vector<std::pair<std::string_view, std::string>> wanted;
  const auto offer = [&](std::string_view name, std::string value) {
    if (std::ranges::any_of(patterns, [&](auto& text) { return MatchesGlob(text, name); })) {
      wanted.emplace_back(name, std::move(value));
    }
  };
  for (const SettingSpec& spec : kSettingSpecs)
    offer(spec.name, FormatDuration(settings.*spec.field));
  offer(kDeputiesSetting, std::to_string(settings.deputies));
  offer(kDurabilitySetting, std::string(DurabilityOf(settings)));
  call.reply.Map(wanted.size());
  for (const auto& [name, value] : wanted) {
    call.reply.Bulk(name);
    call.reply.Bulk(value);
  }
  co_return kOk;
}

Result<Configure> ParseChanges(const Request& request) {
  constexpr size_t kLongestWord = 64;
  ASSIGN_OR_RETURN(const Ending ending, ParseEnding(request, 4, SIZE_MAX));
  if (ending.words < 4 || ending.words % 2 != 0 ||
      ending.words > 2 + 2 * (kSettingSpecs.size() + 2)) {
    return WrongArity("config|set");
  }
  Configure configure = WithDeadline(Configure{}, ending.deadline);
  for (size_t i = 2; i < ending.words; i += 2) {
    if (IsWord(request[i], kDeputiesSetting)) {
      ASSIGN_OR_RETURN(configure.deputies, ParseDeputies(request[i + 1]));
      continue;
    }
    if (IsWord(request[i], kDurabilitySetting)) {
      ASSIGN_OR_RETURN(configure.durability, ParseDurability(request[i + 1]));
      continue;
    }
    SetSetting& change =
        configure.changes.emplace_back(Lowered(request[i].substr(0, kLongestWord)));
    if (std::ranges::count(kSettingSpecs, change.name, &SettingSpec::name) > 0) {
      ASSIGN_OR_RETURN(change.value, ParseDuration(request[i + 1]));
    }
  }
  return configure;
}

Task<Status> RunConfigSet(Call call) {
  CO_ASSIGN_OR_RETURN(Configure configure, ParseChanges(call.request));
  // A leader of release 0.4.0 would drop the link over the first of these, and skip the second.
  if (std::ranges::count(configure.changes, kCursorRetentionSetting, &SetSetting::name) > 0) {
    CO_RETURN_IF_ERROR(co_await call.client.session.RequireFormat4(kCursorRetentionSetting));
  }
  if (configure.durability == Durability::kDeputies) {
    CO_RETURN_IF_ERROR(co_await call.client.session.RequireFormat4("durability deputies"));
  }
  co_return co_await SubmitForOk(call, std::move(configure));
}

Task<Status> RunConfig(Call call) {
  if (IsWord(call.request[1], "get")) co_return co_await RunConfigGet(call);
  co_return Invalid("unknown subcommand {}: CONFIG has GET and SET", Quoted(call.request[1]));
}

constexpr CommandSpec kConfigSet{"config", -2, UserRole::kAdmin, RunConfigSet, kChanges};

const CommandSpec* RefineConfig(const Request& request) {
  if (const CommandSpec* spec = RefineNodeConfig(request)) return spec;
  return IsWord(request[1], "set") ? &kConfigSet : nullptr;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"pin", -3, UserRole::kRead, RunPin, kChanges | kKeyless},
    {"repin", -3, UserRole::kRead, RunRepin, kChanges | kKeyless},
    {"unpin", -2, UserRole::kRead, RunUnpin, kChanges | kKeyless},
    {"pins", 1, UserRole::kRead, RunPins, kKeyless},
    {"checkpoint", 1, UserRole::kAdmin, RunCheckpoint},
    {"purge", -1, UserRole::kAdmin, RunPurge},
    {"stepdown", -1, UserRole::kAdmin, RunStepDown, kChanges},
    {"upgrade", -2, UserRole::kAdmin, RunUpgrade, kChanges},
    {"nodes", 1, UserRole::kRead, RunNodes, kKeyless},
    {"owners", 1, UserRole::kRead, RunOwners, kChecksPrefixes},
    {"info", -1, UserRole::kRead, RunInfo, kQueues | kKeyless},
    {"config", -2, UserRole::kRead, RunConfig, kKeyless, {}, RefineConfig},
});

}  // namespace

std::span<const CommandSpec> AdminCommands() { return kCommands; }

}  // namespace varve::resp
