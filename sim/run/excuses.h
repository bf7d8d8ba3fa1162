#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include <boost/icl/interval_set.hpp>

#include "sim/run/error_rules.h"
#include "sim/run/history.h"
#include "sim/run/plan.h"

namespace varve::sim {

// Stretches of a run, in nanoseconds of WorldTime.
using Spans = boost::icl::interval_set<int64_t>;

// Both ends are in it.
Spans Between(WorldTime from, WorldTime to);
WorldTime Length(const Spans& spans);

// When each excuse held for each node: a run's troubles, as they bear on that node's clients, each
// with the time that it takes to get over it.
class Excuses {
 public:
  Excuses(const History& history, const Plan& plan);

  // When any of these held for the node, from `from` to `to`.
  Spans During(const std::string& node, const std::vector<Excuse>& any, WorldTime from = 0s,
               WorldTime to = kForever) const;
  // Time enough for a request when nothing is wrong.
  Duration usual_time() const { return usual_time_; }

 private:
  Spans& At(const std::string& node, Excuse excuse) {
    return spans_.at(node).at(static_cast<size_t>(excuse));
  }

  void AddOwn(const std::string& node, const Trouble& trouble);
  void AddFills();
  // When the node reached no member of the last panel, and so was forbidden to take over (D3).
  Spans Barred(const std::string& node, const History& history) const;
  void AddElections(const History& history, const Plan& plan);
  void AddLinks();
  void AddPeers(const History& history, const Plan& plan);
  void AddLeaders();
  void AddRecoveries(const std::string& node, const History& history, const Plan& plan);
  void AddQueues(const History& history, const Plan& plan);
  void AddToAll(Excuse excuse, const Spans& spans);

  Duration redial_time_;
  Duration passed_over_time_;
  Duration store_latency_;
  Duration usual_time_;
  std::map<std::string, std::array<Spans, kExcuses>> spans_;
  // From a node's winning claim until its successor's start.
  std::map<std::string, Spans> reigns_;
  // From its start until the next. A claim alone does not keep its verdicts out of the log.
  std::map<std::string, Spans> judging_;
  std::vector<Trouble> link_cuts_;
};

}  // namespace varve::sim
