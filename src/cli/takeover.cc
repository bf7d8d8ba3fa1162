#include "cluster/takeover.h"

#include <memory>

#include "catalog/identity.h"
#include "cli/options.h"
#include "cli/store_wait.h"
#include "cli/subcommands.h"
#include "custody/owned_store.h"
#include "log/deputation.h"
#include "net/event_loop.h"
#include "store/open_store.h"
#include "store/place.h"

namespace varve {
namespace {

// A day in 2001. Any log reaches a smaller number, such as a time in seconds, so it proves nothing.
constexpr Timestamp kLeastTimestamp{1'000'000'000'000'000};

struct TakeoverOptions {
  StoreOptions store;
  Assurances given;
};

Task<Status> TakeOverAndReport(Store& store, TakeoverOptions options) {
  const Result<Identity> identity = co_await LoadIdentity(store);
  if (identity.Is(ErrorCode::kNotFound)) {
    co_return MakeError(ErrorCode::kInvalid, "the store {} holds no cluster",
                        Quoted(options.store.url));
  }
  CO_RETURN_IF_ERROR(identity);
  OwnedStore owned(store, kIdentityName, identity->id);
  CO_ASSIGN_OR_RETURN(const Site site,
                      co_await Locate(store, options.store.url, std::string(kIdentityName)));
  CO_ASSIGN_OR_RETURN(const std::optional<PassedOver> gone,
                      co_await TakeOver(owned, identity->id, options.given, site));
  if (gone && gone->lost) {
    fmt::print(
        "Any write with a timestamp from {} to {} is lost, and those timestamps are refused from "
        "now on.\n",
        gone->lost->from, gone->lost->until - 1us);
  }
  if (const auto through = options.given.stopped_through) {
    fmt::print("The log reaches {}. Start the nodes of this release.\n", *through);
  } else if (gone) {
    fmt::print("The cluster no longer waits for {}. Any node may now lead.\n",
               NamesOf(gone->seats));
  } else if (options.given.store_is_whole || options.given.store_has_moved) {
    fmt::print("The log now ends where the store shows it to. Any node may lead.\n");
  } else {
    fmt::print("The log names no deputies, so the nodes need no takeover.\n");
  }
  co_return kOk;
}

Action ActionOf(const std::shared_ptr<TakeoverOptions>& options) {
  return [options]() -> Status {
    if (const auto through = options->given.stopped_through; through && through < kLeastTimestamp) {
      return MakeError(ErrorCode::kInvalid,
                       "--through {} is no timestamp. Give what NOW gave, which is in microseconds",
                       *through);
    }
    ASSIGN_OR_RETURN(const auto store, OpenStore(options->store));
    return BlameSettings(*store, RunTask(TakeOverAndReport(*store, *options)));
  };
}

}  // namespace

Action DefineTakeover(CLI::App& command) {
  auto options = std::make_shared<TakeoverOptions>();
  AddStoreOption(command, options->store.url)->required();
  command.add_flag("--store-is-whole", options->given.store_is_whole,
                   "Every drive of the store is there, so give up whatever it does not show");
  command.add_flag(
      "--store-has-moved", options->given.store_has_moved,
      "This copy replaces the store that it was made from, which no node will use again");
  command.add_flag("--accept-loss", options->given.accepts_loss,
                   "Give up the last writes, if the seats' disks that held them are gone");
  return ActionOf(options);
}

Action DefineUpgrade(CLI::App& command) {
  auto options = std::make_shared<TakeoverOptions>();
  AddStoreOption(command, options->store.url)->required();
  command
      .add_option("--through", options->given.stopped_through.emplace().value,
                  "What NOW gave after the last write. Every old node must be stopped since")
      ->type_name("TS")
      ->required();
  return ActionOf(options);
}

}  // namespace varve
