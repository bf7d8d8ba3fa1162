#include "cluster/owner.h"

#include <algorithm>
#include <list>

#include "base/async.h"
#include "base/codec.h"
#include "base/hooks.h"
#include "compaction/part_messages.h"
#include "compaction/write_part.h"

namespace varve {
namespace {

// A new leader's orders may meet those of the last.
constexpr size_t kMostOrders = 2 * kMostOrdersAtOwner;
// A leader that waits says so far more often.
constexpr Duration kLongestSilence = 5s;

class Owner {
 public:
  explicit Owner(const NodeEnvironment& environment) : environment_(environment) {
    environment_.transport->OnAccept(
        PeerService::kMerge, [this](std::unique_ptr<Link> link) { Accept(std::move(link)); });
  }
  ~Owner() { environment_.transport->OnAccept(PeerService::kMerge, nullptr); }

  void DropAbandoned() {
    orders_.remove_if([](const Order& order) { return Now() > order.heard_at + kLongestSilence; });
  }

 private:
  struct Order {
    ~Order() { steering->cancelled = true; }

    std::unique_ptr<Link> link;
    Instant heard_at = Now();
    bool begun = false;
    std::shared_ptr<Steering> steering = std::make_shared<Steering>();
    TaskScope tasks;
  };
  using Handle = std::list<Order>::iterator;

  void Accept(std::unique_ptr<Link> link) {
    const auto begun_here =
        std::ranges::count_if(orders_, [](const Order& order) { return order.link != nullptr; });
    if (std::cmp_greater_equal(begun_here, kMostOrders) || environment_.compressors.empty()) return;
    const auto order = orders_.emplace(orders_.end());
    order->link = std::move(link);
    order->link->Start({.on_message = [this, order](const Bytes& message) { Hear(order, message); },
                        .on_close = [this, order] { orders_.erase(order); }});
  }

  void Hear(Handle order, const Bytes& message) {
    Result<ToOwner> said = Decode<ToOwner>(message);
    if (!said.ok() || said->bytes_per_second == 0 || said->order.has_value() == order->begun ||
        (said->order && !CheckOrder(*said->order).ok())) {
      orders_.erase(order);
      return;
    }
    order->heard_at = Now();
    const auto rate = static_cast<double>(said->bytes_per_second);
    order->steering->bytes_per_second = rate;
    environment_.storage.store->PaceBulk(rate * static_cast<double>(orders_.size()));
    order->link->Send(Encode(FromOwner{}));
    if (std::optional<PartOrder>& part = said->order) {
      order->begun = true;
      order->tasks.Spawn(Fill(*order, *std::move(part)));
    }
  }

  Task<> Fill(Order& order, PartOrder part) {
    PAUSE_POINT("owner.ordered");
    Executor& thread = *environment_.compressors[turn_++ % environment_.compressors.size()];
    Storage storage = environment_.storage;
    storage.progress = nullptr;  // That is for this node's own jobs.
    auto writing = RunOn(
        thread, std::bind_front(FillOrder, storage, std::move(part), order.steering, LocalTerms()));
    Result<WrittenPart> written = co_await writing;
    PAUSE_POINT("owner.written");
    if (written.ok()) {
      order.link->Send(Encode(FromOwner{*std::move(written)}));
    } else {
      REACHED("owner.part_failed");
      order.link.reset();
    }
  }

  const NodeEnvironment& environment_;
  std::list<Order> orders_;
  size_t turn_ = 0;
};

}  // namespace

Task<> ServeAsOwner(const NodeShared& node) {
  for (Owner owner(node.environment);; owner.DropAbandoned()) co_await Sleep(kLongestSilence);
}

}  // namespace varve
