// Simulated time stands still between two readings, and a machine's does not.
#include "log/epochs.h"
#include "log/log_writer.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

TEST(OnARealClock, ALateHandoverIsNotConfirmedBesideALaterEpoch) {
  const TemporaryDirectory directory;
  EventLoop loop;
  const Executor::Enter enter(loop);
  const std::unique_ptr<Store> store = *OpenStore({.url = directory.path(), .delay = 200ms});
  const std::string successors = ClaimName(ClusterId{1}, 2);
  ASSERT_TRUE(loop.Run(AsTask(store->Create(successors, Bytes("."), Lane::kLog))).ok());

  const Promise<bool> confirmed;
  LogWriter writer(*store, ClusterId{1}, {Epoch{1, 10}, Slot{1}},
                   {.record_bytes = kMiB,
                    .records_in_flight = 1,
                    .look_at_gate = std::bind_front(LookAtGate, std::ref(*store), ClusterId{1},
                                                    GateId{Epoch{1, 10}}),
                    .on_confirmed = [&](const Confirmation&) { confirmed.Set(true); },
                    .on_deposed = [&](const Error&) { confirmed.Set(false); }});
  writer.HandOver(Bytes("a client's write"), {});
  EXPECT_FALSE(loop.Run(AsTask(confirmed.future())));
}

}  // namespace
}  // namespace varve
