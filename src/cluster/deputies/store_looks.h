#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/async.h"

namespace varve {

// The looks at the gate that stand in for deputies. Questions share them, and each counts until the
// store has answered it, even if nobody waits any more, so they never crowd out the log's own. Use
// it on one executor.
class StoreLooks : public std::enable_shared_from_this<StoreLooks> {
 public:
  struct Question {
    int64_t number = 0;
    Future<Status> answer;
  };

  // `look` must own what it uses.
  StoreLooks(std::function<Task<Status>()> look, int most_at_once)
      : look_(std::move(look)), room_(most_at_once) {}

  Question Ask();
  // Has a look begin after that question, as soon as there is room.
  void LookFor(int64_t number);
  // What answers a question answers all earlier ones too.
  void Answer(int64_t number, const Status& open);

 private:
  static Task<> KeepLooking(std::shared_ptr<StoreLooks> self);

  std::function<Task<Status>()> look_;
  int room_;
  std::map<int64_t, Promise<Status>> waiting_;
  // The newest questions that were asked, that want a look, and that a look has begun after.
  int64_t asked_ = 0;
  int64_t wanted_ = 0;
  int64_t covered_ = 0;
};

}  // namespace varve
