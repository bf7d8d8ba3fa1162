#pragma once

#include <coroutine>

#include <boost/intrusive/list.hpp>

#include "layers/search.h"

namespace varve {

// Gathers the searches of one thread's connections, so that they go through memory in step. A lone
// search spends most of its time on one miss of the processor's cache after another.
class SearchBatch {
 public:
  class [[nodiscard]] Member : public boost::intrusive::list_base_hook<
                                   boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Member(SearchBatch& batch, Search& search) : batch_(batch), search_(search) {}

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> task) {
      task_ = task;
      batch_.members_.push_back(*this);
    }
    void await_resume() const {}

   private:
    friend class SearchBatch;

    SearchBatch& batch_;
    Search& search_;
    std::coroutine_handle<> task_;
  };

  // Await the result at once. The task is resumed inside Run.
  Member Join(Search& search) { return {*this, search}; }

  // Advances every search until it ends or needs something that is not in memory.
  void Run();

 private:
  using Members = boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>>;

  Members members_;
};

}  // namespace varve
