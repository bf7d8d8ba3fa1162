// A follower that still runs 0.3.0, which does not say what its clock shows.
#include "base/codec.h"
#include "cluster/deputies/deputy_link.h"
#include "cluster/messages/deputies.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// Lets the test speak for whoever was dialled last.
struct Puppet : Transport {
  struct End : Link {
    explicit End(Handlers& started) : started(started) {}
    void Start(Handlers handlers) override { started = std::move(handlers); }
    void Send(Bytes /*message*/) override {}
    void Flush() override {}
    size_t queued_bytes() const override { return 0; }
    bool backed_up() const override { return false; }

    Handlers& started;
  };

  std::unique_ptr<Link> Dial(const std::string& /*address*/, PeerService /*service*/) override {
    return std::make_unique<End>(dialler);
  }
  void OnAccept(PeerService /*service*/, AcceptHandler /*handler*/) override {}

  Link::Handlers dialler;
};

TEST(OldDeputy, GetsNoSeat) {
  const TestCluster cluster({.nodes = 1});
  for (const Duration age : {0s, 1s}) {
    Puppet follower;
    const DeputyLink link(follower, {}, [] {});
    follower.dialler.on_message(Encode(DeputyAnswer{.yes = true, .process = 1, .age = age}));
    EXPECT_EQ(link.seat().has_value(), age > 0s);
  }
}

}  // namespace
}  // namespace varve::sim
