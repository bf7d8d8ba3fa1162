#include "store/workers.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

namespace varve {

Workers::Workers(size_t threads) : pool_(std::make_unique<boost::asio::thread_pool>(threads)) {}

Workers::~Workers() {
  pool_->stop();
  pool_->join();
}

void Workers::Post(Callback job) {
  ++waiting_;
  boost::asio::post(*pool_, [this, job = std::move(job)]() mutable {
    --waiting_;
    job();
  });
}

void Workers::PostAfter(Duration delay, Callback job) {
  const auto timer = std::make_shared<boost::asio::steady_timer>(*pool_, delay);
  timer->async_wait([timer, job = std::move(job)](auto /*error*/) mutable { job(); });
}

}  // namespace varve
