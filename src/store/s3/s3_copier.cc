#include "store/s3/s3_copier.h"

#include "base/async.h"
#include "flow/rate_limit.h"
#include "store/open_files.h"
#include "store/s3/channel.h"

namespace varve {
namespace {

// Amazon allows a prefix 3,500 copies and 5,500 gets a second, and the source needs its share.
constexpr double kCopiesPerSecond = 2'000;
// The server takes a copy's whole time to answer, so a busy one soon gets only the least.
constexpr size_t kMostAtOnce = 256;
constexpr size_t kLeastAtOnce = 8;

// A copy that is sent twice writes the same bytes, so it needs no condition.
Task<Status> CopyObject(S3Channel& channel, std::string source, std::string name) {
  const S3Request request{.method = "PUT",
                          .key = channel.settings().prefix + name,
                          .headers = {{"x-amz-copy-source", PercentEncode(source, "-._~/")}}};
  const S3Answer answer = co_await channel.Call(request);
  if (answer.ok()) co_return kOk;
  if (answer.code == "NoSuchKey") co_return MakeError(ErrorCode::kNotFound, "{} is missing", name);
  co_return answer.Explain(channel.settings(), request);
}

class S3Copier final : public Copier {
 public:
  S3Copier(const S3Settings& from, const S3Settings& to)
      : source_prefix_(fmt::format("/{}/{}", from.bucket, from.prefix)),
        endpoint_(std::make_shared<Endpoint>(to.scheme + "://" + to.host)),
        channel_(to, *endpoint_, expiry_, outages_, tuning_,
                 {.bounds = {at_once_, kLeastAtOnce, tuning_.bulk.attempts}}) {}

  size_t at_once() const override { return at_once_; }

  Task<Status> Copy(std::string name) override {
    co_await SleepUntil(pace_.Reserve(Now(), 1, kCopiesPerSecond));
    auto copying = RunOn(channel_.executor(), [this, name] {
      return CopyObject(channel_, source_prefix_ + name, name);
    });
    co_return co_await copying;
  }

 private:
  const size_t at_once_ = std::clamp(StoreDescriptors(), kLeastAtOnce, kMostAtOnce);
  const StoreTuning tuning_{};
  const std::string source_prefix_;
  const std::shared_ptr<Endpoint> endpoint_;
  RateLimit pace_;
  ExpirySighting expiry_;
  OutageWatch outages_;
  S3Channel channel_;
};

}  // namespace

Result<std::unique_ptr<Copier>> OpenS3Copier(const std::string& from_url,
                                             const std::string& to_url) {
  ASSIGN_OR_RETURN(const S3Settings from, S3Settings::Parse(from_url));
  ASSIGN_OR_RETURN(const S3Settings to, S3Settings::Parse(to_url));
  return std::make_unique<S3Copier>(from, to);
}

}  // namespace varve
