#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/async.h"
#include "cluster/context/context.h"
#include "compaction/jobs.h"

namespace varve {

// The leader's end of handing parts of compactions to the owners of their ranges. It gives up on an
// owner that is silent, slow or wrong, and then passes it over for a while. It lives on the
// protocol executor.
class PartOrders {
 public:
  explicit PartOrders(const NodeShared& node) : node_(node) {}

  // For jobs, which may call it on any executor and may outlive this.
  Job::Delegate delegate() const;

 private:
  using Answer = Promise<std::optional<WrittenPart>>;

  Task<> Place(std::string owner, PartOrder order, std::shared_ptr<const Steering> steering,
               Answer answer);
  Task<Result<WrittenPart>> Await(std::string owner, const PartOrder& order,
                                  const Steering& steering) const;

  const NodeShared& node_;
  std::map<std::string, Instant> passed_over_until_;
  const std::shared_ptr<PartOrders*> self_ = std::make_shared<PartOrders*>(this);
  TaskScope tasks_;
};

}  // namespace varve
