#pragma once

#include <memory>
#include <sstream>
#include <string>

#include <absl/cleanup/cleanup.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

namespace varve::sim {

// Gives what the nodes log during `story`.
template <typename Story>
std::string CaptureLog(Story story) {
  std::ostringstream log;
  const absl::Cleanup restore = [usual = spdlog::default_logger()] {
    spdlog::set_default_logger(usual);
  };
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  story();
  return log.str();
}

}  // namespace varve::sim
