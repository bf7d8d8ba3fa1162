#include "sim/world/sim_network.h"

#include <algorithm>
#include <array>
#include <deque>

#include "base/envelope.h"

namespace varve::sim {

// One side of a connection, and all that is on its way there.
struct SimNetwork::End {
  struct Packet {
    WorldTime due;
    std::optional<Bytes> message;  // Unset for the close.
  };

  void Handle(std::optional<Bytes> message) {
    if (message) unread_bytes -= message->size();
    if (closed) return;
    closed = !message;
    // A copy, since the handler may destroy the link.
    const Link::Handlers copy = handlers;
    message ? copy.on_message(std::move(*message)) : copy.on_close();
  }

  Random random;
  std::string address;
  std::string peer_address;
  std::weak_ptr<End> peer;
  Executor* executor = nullptr;  // Unset until accepted.
  PeerService service = {};
  std::string dialler;
  Link::Handlers handlers;
  std::deque<Packet> incoming;
  size_t unread_bytes = 0;
  bool pumping = false;
  bool closed = false;
};

class SimNetwork::SimLink : public Link {
 public:
  SimLink(SimNetwork& network, std::shared_ptr<End> end)
      : network_(network), end_(std::move(end)) {}

  ~SimLink() override {
    end_->closed = true;
    end_->handlers = {};
    const std::shared_ptr<End> peer = end_->peer.lock();
    if (!peer) return;
    Random& random = peer->random;
    if (random.Chance(0.5)) peer->incoming.resize(random.Below(peer->incoming.size() + 1));
    network_.Send(peer, std::nullopt);
  }

  void Start(Handlers handlers) override { end_->handlers = std::move(handlers); }

  void Send(Bytes message) override {
    INVARIANT_LE(message.size(), kMaxPeerMessageBytes, "a message fits the transport");
    network_.world_.Note(Checksum(message.view()));
    if (const std::shared_ptr<End> peer = end_->peer.lock()) network_.Send(peer, message);
  }

  // Send has already started it on its way.
  void Flush() override {}

  size_t queued_bytes() const override {
    const std::shared_ptr<End> peer = end_->peer.lock();
    const size_t unread = peer ? peer->unread_bytes : 0;
    return unread - std::min(unread, network_.conditions_.socket_bytes);
  }

  bool backed_up() const override {
    const std::shared_ptr<End> peer = end_->peer.lock();
    return peer && !peer->incoming.empty() &&
           peer->incoming.back().due > network_.world_.now() + network_.conditions_.most_latency;
  }

 private:
  SimNetwork& network_;
  std::shared_ptr<End> end_;
};

class SimNetwork::Listener : public Transport {
 public:
  Listener(SimNetwork& network, Process& process, Executor* proofs)
      : network_(network), process_(process), proofs_(proofs) {
    INVARIANT(network_.listeners_.emplace(process.name(), this).second, "an address has one user");
    for (auto& handler : on_accept_) handler = std::make_shared<AcceptHandler>();
  }
  ~Listener() override { network_.listeners_.erase(process_.name()); }

  std::unique_ptr<Link> Dial(const std::string& address, PeerService service) override {
    network_.ForgetClosedEnds();
    Executor& dialler = service == PeerService::kDeputy ? Executor::Current() : executor();
    Random random = network_.world_.Stream(
        fmt::format("link {} from {} to {}", static_cast<int>(service), process_.name(), address));
    const auto near =
        std::make_shared<End>(End{random.Split(), process_.name(), address, {}, &dialler});
    const auto far = std::make_shared<End>(End{random.Split(), address, process_.name(), near});
    near->peer = far;
    near->service = far->service = service;
    near->dialler = far->dialler = process_.name();
    network_.ends_.insert(network_.ends_.end(), {near, far});
    network_.Pump(far);
    network_.ReportConnection(near);
    return std::make_unique<SimLink>(network_, near);
  }

  void OnAccept(PeerService service, AcceptHandler handler) override {
    *HandlerOf(service) = std::move(handler);
  }

  Executor& executor() const { return process_.executor(); }
  Executor& AcceptorOf(PeerService service) const {
    const bool proves = service == PeerService::kProof || service == PeerService::kDeputy;
    return proves && proofs_ != nullptr ? *proofs_ : executor();
  }

  void Offer(PeerService service, std::unique_ptr<Link> link) {
    AcceptorOf(service).Post(
        [weak = std::weak_ptr(HandlerOf(service)), link = std::move(link)]() mutable {
          if (const auto handler = weak.lock(); handler && *handler) (*handler)(std::move(link));
        });
  }

 private:
  const std::shared_ptr<AcceptHandler>& HandlerOf(PeerService service) {
    return on_accept_[static_cast<size_t>(service)];
  }

  SimNetwork& network_;
  Process& process_;
  Executor* proofs_;
  std::array<std::shared_ptr<AcceptHandler>, kPeerServices> on_accept_;
};

std::unique_ptr<Transport> SimNetwork::Listen(Process& process, Executor* proofs) {
  return std::make_unique<Listener>(*this, process, proofs);
}

void SimNetwork::ForgetClosedEnds() {
  if (ends_.size() < 2 * ends_kept_) return;
  std::erase_if(ends_, [](const auto& end) { return end->closed; });
  ends_kept_ = ends_.size();
}

WorldTime SimNetwork::Bottleneck::Pass(const std::string& other, size_t bytes, WorldTime now) {
  const int64_t rivals = std::ranges::count_if(
      busy_until, [&](const auto& flow) { return flow.first != other && flow.second > now; });
  WorldTime& until = busy_until[other];
  const auto alone = static_cast<int64_t>(bytes * 1'000'000 / bytes_per_second) * 1us;
  until = std::max(until, now) + alone * (rivals + 1);
  return until;
}

Duration SimNetwork::Widen() {
  WorldTime clear = world_.now();
  for (auto* bottlenecks : {&inbound_, &outbound_}) {
    for (const auto& [address, bottleneck] : std::exchange(*bottlenecks, {})) {
      for (const auto& [other, until] : bottleneck.busy_until) clear = std::max(clear, until);
    }
  }
  return std::chrono::ceil<Duration>(clear - world_.now());
}

void SimNetwork::Send(const std::shared_ptr<End>& to, std::optional<Bytes> message) {
  if (to->closed) return;
  if (message && !damaging_.empty() && damaging_.erase({to->peer_address, to->address}) > 0) {
    std::string bytes(message->view());
    bytes.back() ^= 1;
    message = Bytes(std::move(bytes));
  }
  if (message) to->unread_bytes += message->size();
  const Duration latency = to->random.Between(conditions_.least_latency, conditions_.most_latency);
  WorldTime passed = world_.now();
  const size_t bytes = message ? message->size() : 0;
  // TCP gives each connection its share of a bottleneck. Here a peer's links share one queue, which
  // is harsher, except for the one whose purpose is to be a connection of its own.
  const std::string flow = to->service == PeerService::kProof ? "/proof" : "";
  if (const auto out = outbound_.find(to->peer_address); out != outbound_.end()) {
    passed = out->second.Pass(to->address + flow, bytes, world_.now());
  }
  if (const auto in = inbound_.find(to->address); in != inbound_.end()) {
    passed = std::max(passed, in->second.Pass(to->peer_address + flow, bytes, world_.now()));
  }
  if (cache_watcher_ && to->service == PeerService::kCache) {
    cache_watcher_(to->dialler, std::chrono::ceil<Duration>(passed + latency - world_.now()));
  }
  to->incoming.push_back({passed + latency, std::move(message)});
  Pump(to);
}

void SimNetwork::Pump(const std::shared_ptr<End>& end) {
  const bool connecting = end->executor == nullptr;
  if (end->closed || (!connecting && end->incoming.empty())) return;
  if (std::exchange(end->pumping, true)) return;
  world_.At(connecting ? world_.now() + 3 * conditions_.most_latency : end->incoming.front().due,
            [this, end] { Arrive(end); });
}

void SimNetwork::Arrive(const std::shared_ptr<End>& end) {
  end->pumping = false;
  if (!blocked_.empty() && blocked_.contains({end->peer_address, end->address})) return;
  if (end->executor == nullptr) {
    if (blocked_.contains({end->address, end->peer_address})) return;
    Accept(end);
  }
  for (; !end->closed && !end->incoming.empty() && end->incoming.front().due <= world_.now();
       end->incoming.pop_front()) {
    end->executor->Post([end, message = std::move(end->incoming.front().message)]() mutable {
      end->Handle(std::move(message));
    });
  }
  Pump(end);
}

// As with TCP, the first round trip needs only the peer's kernel, and not its process.
void SimNetwork::ReportConnection(const std::shared_ptr<End>& dialler) {
  world_.At(world_.now() + 2 * conditions_.most_latency, [this, end = dialler] {
    if (!listeners_.contains(end->peer_address) ||
        blocked_.contains({end->address, end->peer_address}) ||
        blocked_.contains({end->peer_address, end->address})) {
      return;
    }
    end->executor->Post([end] {
      if (!end->closed && end->handlers.on_opening) end->handlers.on_opening();
    });
  });
}

void SimNetwork::Accept(const std::shared_ptr<End>& end) {
  // With no listener the link is destroyed here, which refuses the dial.
  auto link = std::make_unique<SimLink>(*this, end);
  const auto listener = listeners_.find(end->address);
  if (listener == listeners_.end()) return;
  end->executor = &listener->second->AcceptorOf(end->service);
  listener->second->Offer(end->service, std::move(link));
}

void SimNetwork::Unblock(const std::vector<std::pair<std::string, std::string>>& blocks) {
  for (const auto& block : blocks) blocked_.erase(block);
  PumpAll();
}

void SimNetwork::Heal() {
  blocked_.clear();
  PumpAll();
}

void SimNetwork::PumpAll() {
  for (const std::shared_ptr<End>& end : ends_) Pump(end);
}

void SimNetwork::BreakLinks(const std::string& address) {
  for (const std::shared_ptr<End>& end : ends_) {
    if (end->address != address && end->peer_address != address) continue;
    end->incoming.clear();
    Send(end, std::nullopt);
  }
}

}  // namespace varve::sim
