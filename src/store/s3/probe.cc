#include "store/s3/probe.h"

#include "base/async.h"
#include "store/open_store.h"

namespace varve {
namespace {

Task<> DeleteKey(S3Channel& channel, std::string key) {
  const S3Request request{.method = "DELETE", .key = std::move(key)};
  co_await channel.Call(request);
}

}  // namespace

Task<Result<std::string>> WriteProbe(S3Channel& channel) {
  Executor& executor = Executor::Current();
  const S3Request request{.method = "PUT",
                          .key = fmt::format("{}{}{:016x}", channel.settings().prefix, kProbePrefix,
                                             executor.Random())};
  const S3Answer answer = co_await channel.Call(request);
  executor.tasks().Spawn(DeleteKey(channel, request.key));
  if (answer.ok()) co_return answer.http.version;
  co_return answer.Explain(channel.settings(), request);
}

}  // namespace varve
