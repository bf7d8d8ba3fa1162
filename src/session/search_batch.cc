#include "session/search_batch.h"

namespace varve {

// A task that is resumed here may add members, and cancel others.
void SearchBatch::Run() {
  while (!members_.empty()) {
    Members group;
    Search::Group searches;
    while (!members_.empty() && searches.size() < searches.capacity()) {
      searches.push_back(&members_.front().search_);
      group.splice(group.end(), members_, members_.begin());
    }
    Search::Advance(searches);
    while (!group.empty()) {
      const std::coroutine_handle<> task = group.front().task_;
      group.pop_front();
      task.resume();
    }
  }
}

}  // namespace varve
