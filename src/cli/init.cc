#include <memory>

#include "admin/claim.h"
#include "base/quantities.h"
#include "catalog/identity.h"
#include "cli/options.h"
#include "cli/store_wait.h"
#include "cli/subcommands.h"
#include "custody/confirmed_note.h"
#include "net/event_loop.h"
#include "net/signature.h"
#include "store/open_store.h"

namespace varve {
namespace {

struct InitOptions {
  StoreOptions store;
  Settings settings;
  std::string cache_directory;
  bool durable = false;
  bool if_needed = false;
  bool for_trial = false;
  bool wait = false;

  // Whoever gives --if-needed does not know whether the store is new. And a directory on a volume
  // that is not mounted looks new, while a missing bucket does not.
  bool may_make() const { return !if_needed || for_trial || store.url.starts_with("s3://"); }
};

Error NoneIsMade(std::string_view finding) {
  return MakeError(ErrorCode::kUnavailable,
                   "{}, and --if-needed makes no cluster in a directory. Check that its volume is "
                   "mounted. If the store is new, run `varve init` once without --if-needed",
                   finding);
}

Task<Status> KeepCluster(Store& store, std::string url) {
  CO_RETURN_IF_ERROR(co_await AwaitFirstRoot(store));
  fmt::print("{} already holds a cluster, which keeps its settings.\n", url);
  co_return kOk;
}

Task<Status> Init(Store& store, InitOptions options) {
  const auto load = [&store] { return LoadIdentity(store); };
  const Result<Identity> found =
      co_await (options.wait ? OutwaitOutage<Identity>(store, load) : load());
  if (found.ok() && options.if_needed) co_return co_await KeepCluster(store, options.store.url);
  // The trial writes, so it must not run in a store that holds something else.
  if (!found.Is(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(found);
  if (found.ok()) co_return co_await CheckUnclaimed(store);
  if (!options.may_make()) co_return NoneIsMade(Quoted(options.store.url) + " is empty");
  // The node would refuse a new cluster, but one with a fresh disk would serve it.
  if (options.if_needed && ConfirmedNote::IsIn(options.cache_directory)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} is empty, but a node here has served a cluster before, so none was "
                        "made. Check --store, "
                        "and that its volume is mounted. To start afresh, delete {}, and the same "
                        "file of every other node",
                        options.store.url, ConfirmedNote::PathIn(options.cache_directory));
  }
  CO_RETURN_IF_ERROR(co_await TryOutStore(store));
  const Identity identity{
      .id = {Executor::Current().Random()}, .secret = NewSecret(), .no_old_peers = Done{}};
  const Settings& settings = options.settings;
  const Status made = co_await ClaimFor(Purpose::kCluster, identity.id, store,
                                        InitCluster(store, identity, settings, options.store.url));
  if (made.Is(ErrorCode::kInvalid) && options.if_needed && (co_await load()).ok()) {
    co_return co_await KeepCluster(store, options.store.url);
  }
  CO_RETURN_IF_ERROR(made);
  fmt::print("Made cluster {:016x} in {}: retention {}, checkpoint interval {}, lease {}{}{}.\n",
             identity.id.value, options.store.url, FormatDuration(settings.retention),
             FormatDuration(settings.checkpoint_interval), FormatDuration(settings.lease),
             settings.deputies > 0 ? fmt::format(", deputies {}", settings.deputies) : "",
             IsDurable(settings) ? ", durability deputies" : "");
  co_return kOk;
}

}  // namespace

Action DefineInit(CLI::App& command) {
  auto options = std::make_shared<InitOptions>();
  AddStoreOption(command, options->store.url)->required();
  AddSettingOptions(command, options->settings);
  FromEnvironment(AddDurabilityOption(command, options->durable));
  command.add_flag("--if-needed", options->if_needed,
                   "Succeed if the store holds a cluster. Make one only in a bucket");
  // For `varve up` and the benchmarks, which make their own directories. --help leaves it out.
  command.add_flag("--for-trial", options->for_trial)->group("");
  FromEnvironment(
      command.add_option("--cache-dir", options->cache_directory,
                         "With --if-needed, make no cluster if a node has used this directory"))
      ->type_name("DIR");
  command.add_flag("--wait", options->wait, "Wait for a store that is down, as serve does");
  return [options, &command]() -> Status {
    if (command.count("--deputies") == 0)
      options->settings.deputies = DefaultDeputies(options->store.url, options->durable);
    if (options->durable) options->settings.durability = Durability::kDeputies;
    options->store.create_directory = options->may_make();
    options->store.may_be_unmounted = !options->may_make();
    const auto store = OpenStore(options->store);
    if (store.Is(ErrorCode::kUnavailable) && !options->may_make()) {
      return NoneIsMade(store.error().message);
    }
    RETURN_IF_ERROR(store);
    return BlameSettings(**store, RunTask(Init(**store, *options)));
  };
}

}  // namespace varve
