#include "net/resolver.h"

#include <atomic>
#include <future>

#include <gtest/gtest.h>

#include "tests/net/test_network.h"

namespace varve {
namespace {

// The nth lookup gives 127.0.0.n. All but the first hang until they are released.
class SlowLookups : public NetworkTest {
 protected:
  Future<Result<Endpoint>> Find() { return resolver_->Find({"peer.test", 1}); }

  std::string HostOf(Future<Result<Endpoint>> answer) {
    if (!RunUntil([&] { return answer.ready(); })) return "none";
    return answer.Take()->ToAddress().host;
  }

  std::shared_ptr<std::atomic<int>> lookups_ = std::make_shared<std::atomic<int>>();
  std::promise<void> release_;
  std::shared_ptr<Resolver> resolver_ = std::make_shared<Resolver>(
      [lookups = lookups_, released = release_.get_future().share()](const Address&) {
        const int number = ++*lookups;
        if (number > 1) released.wait();
        return Resolve({fmt::format("127.0.0.{}", number), 1});
      });
};

TEST_F(SlowLookups, GiveTheLastAnswerAndShareOneThreadUntilTheNextAnswerComes) {
  EXPECT_EQ(HostOf(Find()), "127.0.0.1");
  for (int dial = 0; dial < 5; ++dial) EXPECT_EQ(HostOf(Find()), "127.0.0.1");
  ASSERT_TRUE(RunUntil([&] { return *lookups_ > 1; }));
  EXPECT_EQ(*lookups_, 2);

  release_.set_value();
  while (HostOf(Find()) == "127.0.0.1") ASSERT_LT(*lookups_, 3);
  EXPECT_TRUE(RunUntil([&] { return resolver_.use_count() == 1; }));
}

}  // namespace
}  // namespace varve
