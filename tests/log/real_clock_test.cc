// Simulated time stands still between two readings, and a machine's does not.
#include "log/log_writer.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

// Its create takes it past the lease, as one that has replaced a fence did.
TEST(OnARealClock, ALateHandoverIsNotConfirmedBesideALaterEpoch) {
  const TemporaryDirectory directory;
  EventLoop loop;
  const Executor::Enter enter(loop);
  const std::unique_ptr<Store> store = *OpenStore({.url = directory.path(), .delay = 200ms});
  const std::string successors = RecordName({Epoch{2, 20}, Slot{2}});
  ASSERT_TRUE(loop.Run(AsTask(store->Create(successors, Bytes("."), Lane::kLog))).ok());

  const Promise<bool> confirmed;
  LogWriter writer(*store, ClusterId{1}, {Epoch{1, 10}, Slot{1}},
                   {.record_bytes = kMiB,
                    .records_in_flight = 1,
                    .leased_until = Now() + 100ms,
                    .on_confirmed = [&](const Confirmation&) { confirmed.Set(true); },
                    .on_deposed = [&](const Error&) { confirmed.Set(false); }});
  writer.HandOver(Bytes("a client's write"), {});
  EXPECT_FALSE(loop.Run(AsTask(confirmed.future())));
}

}  // namespace
}  // namespace varve
