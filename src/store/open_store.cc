#include "store/open_store.h"

#include <optional>

#include <absl/strings/match.h>

#include "base/counter.h"
#include "store/backend.h"
#include "store/delays.h"
#include "store/directory/directory_backend.h"
#include "store/s3/s3_backend.h"
#include "store/workers.h"

namespace varve {
namespace {

Counter gets("store_gets", "Gets sent to the store.");
Counter looks("store_looks", "Requests that ask the store whether an object exists.");
Counter creates("store_creates", "Creates sent to the store.");
Counter lists("store_lists", "Listings of the store.");
Counter deletes("store_deletes", "Objects that the store was asked to delete.");
Counter written_bytes("store_written_bytes", "Bytes sent to the store.");

// Counts, times and delays a back end's requests.
class BackedStore : public Store {
 public:
  BackedStore(std::unique_ptr<Backend> backend, const StoreOptions& options)
      : backend_(std::move(backend)),
        delays_(options.delay, options.tail, options.tuning.hedge),
        hedged_bytes_(options.tuning.hedged_bytes) {
    if (options.delay > 0s) timer_.emplace(1);
  }

  Future<Status> Create(std::string name, Bytes bytes, Lane lane) override {
    creates.Add();
    written_bytes.Add(bytes.size());
    const auto timed_as = lane == Lane::kLog ? kLogCreate : kCreate;
    const bool hedged = IsHedged(lane, bytes.size());
    return Send<Done>(timed_as, hedged, &Backend::Create, std::move(name), std::move(bytes), lane);
  }

  Future<Status> CreateOnce(std::string name, Bytes bytes) override {
    creates.Add();
    written_bytes.Add(bytes.size());
    return Send<Done>(kLogCreate, /*hedged=*/false, &Backend::CreateOnce, std::move(name),
                      std::move(bytes));
  }

  Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) override {
    creates.Add();
    written_bytes.Add(bytes.size());
    return Send<Copies>(kLogCreate, /*hedged=*/true, &Backend::Overwrite, std::move(name),
                        std::move(bytes));
  }

  Future<Result<bool>> Exists(std::string name, Lane lane) override {
    looks.Add();
    return Send<bool>(kLook, IsHedged(lane), &Backend::Exists, std::move(name), lane);
  }

  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    gets.Add();
    return Send<Bytes>(kGet, IsHedged(options.lane), &Backend::Get, std::move(name), options);
  }

  bool GetResident(std::string_view name, uint64_t offset, std::span<char> out) override {
    if (timer_ || !backend_->GetResident(name, offset, out)) return false;
    gets.Add();
    store_read_bytes.Add(out.size());
    return true;
  }

  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane lane) override {
    lists.Add();
    return Send<std::vector<ObjectInfo>>(kList, IsHedged(lane), &Backend::List, std::move(prefix),
                                         std::move(range), lane);
  }

  Future<Status> Delete(std::vector<std::string> names) override {
    deletes.Add(names.size());
    return Send<Done>(kDelete, /*hedged=*/false, &Backend::Delete, std::move(names));
  }

  bool outage() const override { return backend_->outage(); }
  uint64_t lapses() const override { return backend_->lapses(); }
  uint64_t setbacks() const override { return backend_->setbacks(); }
  StoreLine client_line() const override { return backend_->client_line(); }
  bool may_misplace() const override { return backend_->may_misplace(); }
  std::optional<Timestamp> date() const override { return backend_->date(); }
  bool has_exact_date() const override { return backend_->has_exact_date(); }
  bool may_round_dates_up() const override { return backend_->may_round_dates_up(); }
  Refusal TakeRefusal() override { return backend_->TakeRefusal(); }
  Task<Result<DriveReport>> ReportDrives() override {
    co_return co_await Send<DriveReport>(std::nullopt, /*hedged=*/false, &Backend::ReportDrives);
  }
  Task<Status> CheckServer() override {
    co_return co_await Send<Done>(std::nullopt, /*hedged=*/false, &Backend::CheckServer);
  }
  void PaceBulk(double bytes_per_second) override { backend_->PaceBulk(bytes_per_second); }

 private:
  using enum StoreOperation;

  // As the S3 client does.
  bool IsHedged(Lane lane, size_t bytes = 0) const {
    return (lane == Lane::kLog || lane == Lane::kClient) && bytes <= hedged_bytes_;
  }

  template <typename T, typename Operation, typename... Args>
  Future<Result<T>> Send(std::optional<StoreOperation> timed_as, bool hedged, Operation operation,
                         Args... args) {
    Promise<Result<T>> promise;
    Future<Result<T>> future = promise.future();
    Reply<T> reply(std::move(promise), std::optional<StoreStopwatch>(timed_as));
    auto send = [this, operation, ... args = std::move(args), reply = std::move(reply)]() mutable {
      (*backend_.*operation)(std::move(args)..., std::move(reply));
    };
    if (timer_) {
      timer_->PostAfter(delays_.Next(hedged), std::move(send));
    } else {
      send();
    }
    return future;
  }

  const std::unique_ptr<Backend> backend_;
  Delays delays_;
  const size_t hedged_bytes_;
  std::optional<Workers> timer_;
};

Result<std::unique_ptr<Backend>> OpenBackend(const StoreOptions& options) {
  constexpr std::string_view kFileScheme = "file://";
  const std::string& url = options.url;
  if (NamesS3(url)) return OpenS3Backend(url, options.tuning);
  if (url.starts_with("file:///")) {
    return OpenDirectoryBackend(url.substr(kFileScheme.size()), options);
  }
  if (url.starts_with('~')) {
    return MakeError(ErrorCode::kInvalid,
                     "{} is not a store, since only a shell expands ~: give the full path",
                     Quoted(url));
  }
  // With a slash missing, these would name a local folder. "./" before one says that it is meant.
  if (url.empty() || url.find("://") != std::string::npos ||
      absl::StartsWithIgnoreCase(url, "s3:") || absl::StartsWithIgnoreCase(url, "file:")) {
    return MakeError(ErrorCode::kInvalid,
                     "{} is not a store: give a directory, file:///path or s3://bucket/prefix",
                     Quoted(url));
  }
  return OpenDirectoryBackend(url, options);
}

}  // namespace

Status CheckDelays(Duration delay, Duration tail) {
  if (tail == 0s || (delay > 0s && tail >= delay)) return kOk;
  return Error{ErrorCode::kInvalid, "--store-tail needs a --store-delay, and must be no shorter"};
}

Result<std::unique_ptr<Store>> OpenStore(const StoreOptions& options) {
  RETURN_IF_ERROR(CheckDelays(options.delay, options.tail));
  ASSIGN_OR_RETURN(std::unique_ptr<Backend> backend, OpenBackend(options));
  return std::make_unique<BackedStore>(std::move(backend), options);
}

}  // namespace varve
