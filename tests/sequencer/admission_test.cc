#include "sequencer/admission.h"

#include <gmock/gmock.h>

#include "sequencer/reaper.h"
#include "tests/base/manual_executor.h"

namespace varve {
namespace {

class MockStore : public Store {
 public:
  MOCK_METHOD(Future<Status>, Create, (std::string, Bytes, Lane), (override));
  MOCK_METHOD(Future<Status>, CreateOnce, (std::string, Bytes), (override));
  MOCK_METHOD(Future<Result<Copies>>, Overwrite, (std::string, Bytes), (override));
  MOCK_METHOD(Future<Result<bool>>, Exists, (std::string, Lane), (override));
  MOCK_METHOD(Future<Result<Bytes>>, Get, (std::string, GetOptions), (override));
  MOCK_METHOD(Future<Result<std::vector<ObjectInfo>>>, List, (std::string, NameRange, Lane),
              (override));
  MOCK_METHOD(Future<Status>, Delete, (std::vector<std::string>), (override));
};

TEST(Admission, AsksForEachDateAtOnceThoughTheLastNeededNoWait) {
  ManualExecutor executor;
  const Executor::Enter enter(executor);
  MockStore store;
  EXPECT_CALL(store, Exists).Times(3).WillRepeatedly([] {
    return Future<Result<bool>>::Ready(true);
  });
  const ViewCell views;
  Admission admission(store, views, kMiB, {.on_ready = [] {}});
  for (int i = 0; i < 3; ++i) {
    executor.PostAt(Now() + i * 1ms, [&] { admission.Add({}, Admission::Witness::kStore); });
  }
  executor.RunAll();
}

TEST(Admission, RefusesNoClientForTheReapersProposals) {
  ManualExecutor executor;
  const Executor::Enter enter(executor);
  MockStore store;
  const ViewCell views;
  std::vector<uint64_t> refused;
  Admission admission(store, views, /*limit_bytes=*/1,
                      {.refuse = [&](WriteId id, const Error&) { refused.push_back(id.origin); }});
  for (const uint64_t origin : {Reaper::kOwnOrigin, uint64_t{7}, uint64_t{8}}) {
    admission.Add({.id = {origin}}, Admission::Witness::kNone);
  }
  EXPECT_THAT(refused, testing::ElementsAre(8));
}

}  // namespace
}  // namespace varve
