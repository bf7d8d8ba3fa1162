#include "sim/cluster/deployment.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "catalog/identity.h"

namespace varve::sim {
namespace {

// Says when and where in the world a line was logged.
class Whereabouts : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& out) override {
    const Process& process = Process::Current();
    fmt::format_to(std::back_inserter(out), "{:11.6f} {:8}",
                   std::chrono::duration<double>(process.world().now()).count(), process.name());
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<Whereabouts>();
  }
};

void LogInSimulatedTime() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<Whereabouts>('*').set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

}  // namespace

Deployment::Deployment(uint64_t seed, Settings settings, bool like_minio) : world_(seed) {
  LogInSimulatedTime();
  store_.conditions().may_misplace = like_minio;
  const std::unique_ptr<Store> store = store_.Connect(outside_);
  TaskScope scope;
  auto made = Start(scope, InitCluster(*store, {cluster_id_, "secret"}, settings));
  INVARIANT(world_.RunUntil([&] { return made.ready(); }) && made.Take().ok(), "init succeeds");
}

Deployment::~Deployment() {
  outside_.Crash();
  spdlog::set_pattern("%+");
}

}  // namespace varve::sim
