#include "client/pin.h"

#include <spdlog/spdlog.h>

#include "base/async.h"

namespace varve::client {

Task<Result<Timestamp>> Pin::Take(std::string when) {
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await Place(client_, std::move(when)));
  renewal_.Spawn(Renew(ts));
  co_return ts;
}

Task<Result<Timestamp>> Pin::Place(Client& client, std::string when) {
  const Instant asked = Now();
  const Request request{"PIN", std::move(when), fmt::to_string(lifetime_.count()), "TOKEN",
                        NewToken()};
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client.Call(request));
  ReplyReader reader(reply.view());
  reader.ExpectArray(2);
  id_ = fmt::to_string(reader.Integer());
  const Timestamp ts{reader.Integer()};
  CO_RETURN_IF_ERROR(reader.Finish());
  expiry_ = asked + lifetime_;
  co_return ts;
}

Task<> Pin::Renew(Timestamp ts) {
  while (true) {
    co_await Sleep(Duration(lifetime_) / 6);
    Client client = client_.Another();
    const Instant asked = Now();
    const Request renewal{"REPIN", id_, fmt::to_string(lifetime_.count())};
    Result<Bytes> reply = co_await client.Call(renewal);
    // The nodes may have no room for one more connection.
    if (reply.Is(ErrorCode::kUnavailable)) reply = co_await client_.Call(renewal);
    if (reply.ok()) expiry_ = asked + lifetime_;
    if (!reply.Is(ErrorCode::kNoPin)) continue;
    if (held()) {
      spdlog::warn("pin {} has been removed, so {} stays readable only within the retention", id_,
                   ts.value);
      co_return;
    }
    // The pin has lapsed, but the horizon may not have passed its timestamp yet.
    if ((co_await Place(client, fmt::to_string(ts.value))).Is(ErrorCode::kTooOld)) co_return;
  }
}

Task<Status> Pin::Release() {
  renewal_.Cancel();
  expiry_ = kLongAgo;
  CO_RETURN_IF_ERROR(co_await client_.Call({"UNPIN", id_}));
  co_return kOk;
}

}  // namespace varve::client
