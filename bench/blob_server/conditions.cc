#include "bench/blob_server/conditions.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include <absl/strings/numbers.h>

namespace varve::blob_server {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kDeviationsTo99thPercentile = 2.326;
constexpr Duration kBurst = 100ms;

}  // namespace

Status Conditions::Set(const std::string& name, const std::string& value) {
  const std::scoped_lock lock(mutex_);
  nlohmann::json all = settings_;
  if (!all.contains(name)) return MakeError(ErrorCode::kInvalid, "no setting is named {}", name);
  const double most = name.ends_with("_share") ? 1 : 1e9;
  double number = 0;
  if (!absl::SimpleAtod(value, &number) || std::isnan(number) || number < 0 || number > most) {
    return MakeError(ErrorCode::kInvalid, "{} must be from 0 to {}", name, most);
  }
  all[name] = number;
  settings_ = all;
  get_ended_.notify_all();
  return kOk;
}

Settings Conditions::settings() {
  const std::scoped_lock lock(mutex_);
  return settings_;
}

bool Conditions::Throttles() {
  if (settings_.most_gets_s == 0) return false;
  const Clock::time_point now = Clock::now();
  if (spent_until_ > now + kBurst) return true;
  spent_until_ = std::max(spent_until_, now) +
                 std::chrono::round<Clock::duration>(Seconds(1 / settings_.most_gets_s));
  return false;
}

Conditions::Fate Conditions::Undergo(bool is_get) {
  std::unique_lock lock(mutex_);
  Fate fate = Fate::kServed;
  if (Chance(settings_.error_share)) fate = Chance(0.5) ? Fate::kFailed : Fate::kFailedLate;
  if (is_get && Throttles()) fate = Fate::kThrottled;
  const double spread = std::log(std::max(settings_.tail, 1.0)) / kDeviationsTo99thPercentile;
  Seconds wait(settings_.delay_ms / 1e3 * std::exp(spread * std::normal_distribution()(random_)));
  if (Chance(settings_.stall_share)) {
    wait += Seconds(
        std::lerp(1.0, settings_.longest_stall_s, std::uniform_real_distribution()(random_)));
  }
  if (is_get) {
    get_ended_.wait(lock, [this] {
      const double most = settings_.most_gets_at_once;
      return most == 0 || static_cast<double>(gets_under_way_) < most;
    });
    ++gets_under_way_;
  }
  lock.unlock();
  std::this_thread::sleep_for(wait);
  if (is_get) {
    lock.lock();
    --gets_under_way_;
    get_ended_.notify_one();
  }
  return fate;
}

void Conditions::Carry(uint64_t bytes) {
  const double rate = settings().connection_mb_s * 1e6;
  if (rate > 0) std::this_thread::sleep_for(Seconds(static_cast<double>(bytes) / rate));
}

}  // namespace varve::blob_server
