#include "client/pin.h"

#include "base/async.h"

namespace varve::client {

Task<Result<Timestamp>> Pin::Take(std::string when) {
  const Instant asked = Now();
  CO_ASSIGN_OR_RETURN(const Bytes reply,
                      co_await client_.Call({"PIN", when, fmt::to_string(kLifetime.count())}));
  ReplyReader reader(reply.view());
  reader.ExpectArray(2);
  id_ = fmt::to_string(reader.Integer());
  const Timestamp ts{reader.Integer()};
  CO_RETURN_IF_ERROR(reader.Finish());
  expiry_ = asked + kLifetime;
  renewal_.Spawn(Renew());
  co_return ts;
}

Task<> Pin::Renew() {
  while (true) {
    co_await Sleep(kLifetime / 6);
    const Instant asked = Now();
    const Result<Bytes> reply =
        co_await client_.Call({"REPIN", id_, fmt::to_string(kLifetime.count())});
    if (reply.Is(ErrorCode::kNoPin)) co_return;
    if (reply.ok()) expiry_ = asked + kLifetime;
  }
}

Task<Status> Pin::Release() {
  renewal_.Cancel();
  expiry_ = kLongAgo;
  CO_RETURN_IF_ERROR(co_await client_.Call({"UNPIN", id_}));
  co_return kOk;
}

}  // namespace varve::client
