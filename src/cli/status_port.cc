#include "cli/status_port.h"

#include "server/http/metrics.h"
#include "server/http/status_page.h"

namespace varve {
namespace {

// However many pages are open, the other nodes are asked at most this often.
constexpr Duration kSurveySpacing = 200ms;

HttpReply Verdict(const Status& status) {
  if (status.ok()) return {200, "ok\n"};
  return {503, status.error().message + "\n"};
}

}  // namespace

StatusPort::StatusPort(NodeProcess& process, std::unique_ptr<Listener> listener,
                       const Secrets& secrets, const Tls& tls)
    : process_(process),
      secrets_(secrets),
      surveyor_({.tls = tls.dialled}),
      server_(std::move(listener), Routes(), secrets.accounts(), tls.served) {}

HttpRoutes StatusPort::Routes() {
  return {
      {"/", {[this] { return Page(); }}},
      {"/status.json", {[this] { return ClusterStatus(); }}},
      {"/metrics", {[this] { return Metrics(); }, /*is_public=*/true}},
      {"/livez", {[this] { return Live(); }, /*is_public=*/true}},
      {"/readyz", {[this] { return Ready(); }, /*is_public=*/true}},
      {"/readyz/follower", {[this] { return ReadyFollower(); }, /*is_public=*/true}},
  };
}

Task<HttpReply> StatusPort::Page() {
  co_return HttpReply{200, std::string(StatusPage()), "text/html; charset=utf-8"};
}

Task<HttpReply> StatusPort::ClusterStatus() {
  Future<Done> surveyed = surveyed_.Wait();
  if (surveying_.empty()) surveying_.Spawn(Survey());
  co_await surveyed;
  co_return HttpReply{200, report_, "application/json"};
}

Task<> StatusPort::Survey() {
  co_await SleepUntil(surveyed_at_ + kSurveySpacing);
  std::vector<client::NodeEntry> nodes;
  for (const Member& member : process_.Members()) {
    // A node that has left may have been replaced at its address.
    if (std::ranges::count(nodes, member.client_address, &client::NodeEntry::address) > 0) continue;
    nodes.push_back({member.name, member.client_address});
  }
  std::string cluster_id;
  for (const InfoField& field : process_.Info()) {
    if (field.name == "varve_cluster_id") cluster_id = std::get<std::string>(field.value);
  }
  surveyor_.LogInAs(secrets_.own_login());
  report_ = ToJson(co_await surveyor_.Survey(cluster_id, std::move(nodes)));
  surveyed_at_ = Now();
  surveyed_.Notify();
}

Task<HttpReply> StatusPort::Metrics() {
  std::string text = FormatMetrics(process_.Info()) + FormatStoreWaits();
  if (const RequestStats* stats = process_.request_stats()) text += FormatRequests(*stats);
  co_return HttpReply{200, std::move(text), "text/plain; version=0.0.4"};
}

Task<HttpReply> StatusPort::Live() { co_return Verdict(co_await process_.CheckLive()); }

Task<HttpReply> StatusPort::Ready() { co_return Verdict(process_.CheckReady()); }

Task<HttpReply> StatusPort::ReadyFollower() { co_return Verdict(process_.CheckReadyFollower()); }

}  // namespace varve
