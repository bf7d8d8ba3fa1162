#include <gmock/gmock.h>

#include "sim/world/sandbox.h"
#include "sim/world/sim_network.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Status Create(Sandbox& box, const std::string& name) {
  return box.Run(box.store().Create(name, Bytes::Copy(name), Lane::kLog));
}

uint64_t TraceOfFaultyCreates(uint64_t seed) {
  Sandbox box(seed);
  box.objects().conditions().fault_rate = 0.5;
  for (int i = 0; i < 100; ++i) std::ignore = Create(box, std::to_string(i));
  return box.world().trace();
}

TEST(World, SeedDecidesTheWholeRun) {
  EXPECT_EQ(TraceOfFaultyCreates(1), TraceOfFaultyCreates(1));
  EXPECT_NE(TraceOfFaultyCreates(1), TraceOfFaultyCreates(2));
}

TEST(World, AStreamDependsOnlyOnTheSeedAndItsOwnName) {
  World quiet(1);
  World busy(1);
  busy.random().Next();
  busy.Stream("other").Next();
  busy.AddProcess("node").executor().Random();
  const uint64_t first = quiet.Stream("mine").Next();
  EXPECT_EQ(busy.Stream("mine").Next(), first);
  EXPECT_NE(busy.Stream("mine").Next(), first);
  EXPECT_NE(quiet.Stream("other").Next(), first);
  EXPECT_NE(World(2).Stream("mine").Next(), first);
}

TEST(World, TimersFollowTheDriftingClockAndWaitOutAPause) {
  World world;
  Process& slow = world.AddProcess("slow", {.drift_ppm = -10'000});
  int fired = 0;
  slow.executor().PostAt(slow.Now() + 99s, [&] { ++fired; });
  slow.executor().PostAt(slow.Now() + 200s, [&] { ++fired; });
  world.RunFor(99'999ms);
  EXPECT_EQ(fired, 0);
  world.RunFor(2ms);
  EXPECT_EQ(fired, 1);
  slow.Pause();
  world.RunFor(1h);
  EXPECT_EQ(fired, 1);
  slow.Resume();
  world.RunFor(1ms);
  EXPECT_EQ(fired, 2);
}

TEST(SimStore, LateCreateLandsAfterItsFailure) {
  Sandbox box;
  SimStore::Trap trap(box.objects(), {.prefix = "a"}, Fate::kLandLate);
  EXPECT_TRUE(Create(box, "a").Is(ErrorCode::kUnavailable));
  box.RunFor(1min);
  EXPECT_THAT(box.objects().Names(), IsEmpty());
  trap.Release();
  box.RunFor(1s);
  EXPECT_TRUE(Create(box, "a").Is(ErrorCode::kExists));
}

TEST(SimStore, PowerCutDropsUnsyncedObjectsAndUndoesDeletes) {
  Sandbox box;
  ASSERT_TRUE(Create(box, "deleted").ok());
  ASSERT_TRUE(box.Run(box.store().Delete({"deleted"})).ok());
  const SimStore::Trap trap(box.objects(), {.op = StoreOp::kCreate}, Fate::kHoldSync);
  std::ignore = box.store().Create("seen", {}, Lane::kLog);
  std::ignore = box.store().Create("synced", {}, Lane::kLog);
  box.RunFor(1s);
  EXPECT_TRUE(box.Run(box.store().Get("seen", {})).ok());
  EXPECT_TRUE(box.Run(box.store().Get("synced", {.durable = true})).ok());
  box.objects().CutPower();
  EXPECT_THAT(box.objects().Names(), ElementsAre("deleted", "synced"));
}

TEST(SimNetwork, PartitionStallsMessagesInOrderAndBreakClosesBothEnds) {
  World world;
  SimNetwork network(world);
  const auto a = network.Listen(world.AddProcess("a"));
  const auto b = network.Listen(world.AddProcess("b"));
  std::vector<std::string> heard;
  const Link::Handlers handlers{[&](const Bytes& message) { heard.emplace_back(message.view()); },
                                [&] { heard.emplace_back("close"); }};
  std::unique_ptr<Link> accepted;
  b->OnAccept(PeerService::kLeader, [&](std::unique_ptr<Link> link) {
    accepted = std::move(link);
    accepted->Start(handlers);
  });
  const auto dialled = a->Dial("b", PeerService::kLeader);
  dialled->Start(handlers);
  dialled->Send(Bytes::Copy("1"));
  world.RunFor(1s);

  network.Block("a", "b");
  dialled->Send(Bytes::Copy("2"));
  dialled->Send(Bytes::Copy("3"));
  accepted->Send(Bytes::Copy("back"));
  world.RunFor(1s);
  network.Heal();
  world.RunFor(1s);
  network.BreakLinks("a");
  world.RunFor(1s);
  EXPECT_THAT(heard, ElementsAre("1", "back", "2", "3", "close", "close"));
}

}  // namespace
}  // namespace varve::sim
