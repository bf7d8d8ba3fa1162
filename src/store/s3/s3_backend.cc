#include "store/s3/s3_backend.h"

#include <algorithm>
#include <deque>
#include <sstream>

#include <pugixml.hpp>

#include "base/async.h"
#include "store/open_files.h"
#include "store/open_store.h"
#include "store/s3/channel.h"
#include "store/s3/listing.h"
#include "store/s3/probe.h"
#include "store/s3/server_check.h"
#include "store/s3/upload_rate.h"
#include "store/upload_turns.h"
#include "store/workers.h"

namespace varve {
namespace {

constexpr size_t kMaxKeysPerDelete = 1000;

// The range has at least one byte, since HTTP cannot ask for none.
std::string RangeHeader(const GetOptions& options) {
  constexpr uint64_t kPastAnyObject = 1ULL << 62;
  const uint64_t first = std::min(options.offset, kPastAnyObject);
  if (options.size >= kPastAnyObject) return fmt::format("bytes={}-", first);
  return fmt::format("bytes={}-{}", first, first + std::max<uint64_t>(options.size, 1) - 1);
}

// For an object that changes. A write that replaced nothing has failed, and what it left is never
// believed. So whatever is read is at least as new as the last write that succeeded.
Status CheckUnversioned(const S3Channel& channel, const S3Answer& answer) {
  if (!answer.names_minio_version()) return kOk;
  return MakeError(
      ErrorCode::kUnavailable,
      "MinIO keeps versions in the bucket {0}, and gives old ones while drives are "
      "away, which loses acknowledged writes. Suspend its versioning, as with `mc "
      "version suspend ALIAS/{0}`. If a cluster was copied there while it was on, then copy it "
      "again, or run `varve takeover --store-is-whole` with every drive there",
      channel.settings().bucket);
}

Task<Result<Bytes>> GetObject(S3Channel& channel, std::string name, GetOptions options,
                              std::function<bool()> abandoned) {
  S3Request request{.method = "GET", .key = channel.settings().prefix + name};
  const bool ranged = options.offset != 0 || options.size != GetOptions::kToEnd;
  if (ranged) request.headers["range"] = RangeHeader(options);
  if (options.changes || options.stamp) request.headers["cache-control"] = "no-cache";
  const S3Answer answer = co_await channel.Call(request, std::move(abandoned));
  // The log takes kNotFound to mean that the object does not exist. A 404 from a proxy, or for a
  // missing bucket, does not show that.
  if (answer.code == "NoSuchKey") co_return MakeError(ErrorCode::kNotFound, "{} is missing", name);
  if (answer.http.status == 416) co_return Bytes();
  if (!answer.ok()) co_return answer.Explain(channel.settings(), request);
  if (options.changes) CO_RETURN_IF_ERROR(CheckUnversioned(channel, answer));
  if (options.stamp) co_return Bytes(answer.http.modified);

  const Bytes& body = answer.http.body;
  if (!ranged || answer.http.status == 206) co_return body.Slice(0, options.size);
  // HTTP lets a server ignore the range.
  co_return Bytes::Copy(body.view().substr(std::min(options.offset, body.size()), options.size));
}

Task<Result<bool>> HeadObject(S3Channel& channel, std::string name) {
  const S3Request request{.method = "HEAD",
                          .key = channel.settings().prefix + name,
                          .headers = {{"cache-control", "no-cache"}}};
  S3Answer answer = co_await channel.Call(request);
  const auto present = [&answer] { return answer.http.status == 200; };
  const auto absent = [&answer] {
    return answer.http.status == 404 && (answer.code.empty() || answer.code == "NoSuchKey");
  };
  // With no body, a refusal gives no reason, and a 404 may be a proxy's own. A GET shows which,
  // and corrects the channel's clock if that was the reason.
  if (!present() && !answer.passing() && !(absent() && answer.http.has_request_id)) {
    const Result<Bytes> got = co_await GetObject(channel, name, {.size = 1}, nullptr);
    if (got.ok()) co_return true;
    if (!got.Is(ErrorCode::kNotFound))
      co_return Error{ErrorCode::kUnavailable, got.error().message};
    if (!absent()) answer = co_await channel.Call(request);
  }
  if (present() || absent()) co_return present();
  co_return Error{ErrorCode::kUnavailable, answer.Explain(channel.settings(), request).message};
}

// MinIO shows an object before it has synced, if the connection of its create is lost. But each of
// its syncs covers the whole disk, so the answer to any later create shows that it is durable.
Task<Status> AwaitSync(S3Channel& channel) {
  CO_RETURN_IF_ERROR(co_await WriteProbe(channel));
  co_return kOk;
}

// As in S3Request.
struct PutOptions {
  std::string body_hash;
  BodyPace pace;
  bool once = false;
};

Task<Status> PutObject(S3Channel& channel, std::string name, Bytes bytes, PutOptions options) {
  const S3Request request{.method = "PUT",
                          .key = channel.settings().prefix + name,
                          .headers = {{"if-none-match", "*"}},
                          .body = bytes,
                          .body_hash = std::move(options.body_hash),
                          .pace = std::move(options.pace),
                          .once = options.once};
  const S3Answer answer = co_await channel.Call(request);
  if (answer.ok()) co_return kOk;
  // Older MinIO says 304 when the bytes are the same.
  if (answer.http.status != 412 && answer.http.status != 304) {
    co_return answer.Explain(channel.settings(), request);
  }
  // The caller may find its own bytes there, and rely on them. A trial's are of no value.
  Status synced = kOk;
  if (MayBeMinio(answer.server_kind) && !name.starts_with(kProbePrefix)) {
    synced = co_await AwaitSync(channel);
    if (!synced.Is(ErrorCode::kFull)) CO_RETURN_IF_ERROR(synced);
  }
  // Another copy of this same request may have created it. And a full store must still tell a node
  // that it has lost a race, though one whose own bytes are there has to wait for room.
  if (answer.resent || !synced.ok()) {
    const Result<Bytes> found = co_await GetObject(channel, name, {}, nullptr);
    if (found.Is(ErrorCode::kUnavailable)) co_return found.error();
    if (found.ok() && *found == bytes) co_return synced;
  }
  co_return MakeError(ErrorCode::kExists, "{} already exists", name);
}

Task<Result<Copies>> OverwriteObject(S3Channel& channel, std::string name, Bytes bytes) {
  const S3Request request{
      .method = "PUT", .key = channel.settings().prefix + name, .body = std::move(bytes)};
  const S3Answer answer = co_await channel.Call(request);
  if (!answer.ok()) co_return answer.Explain(channel.settings(), request);
  CO_RETURN_IF_ERROR(CheckUnversioned(channel, answer));
  co_return answer.resent ? Copies::kSeveral : Copies::kOne;
}

Task<Status> PutRecord(S3Channel& channel, std::string name, Bytes bytes, UploadRate* rate) {
  const auto pending = rate->OnLogCreate(Now(), bytes.size());
  const Status created =
      co_await PutObject(channel, std::move(name), std::move(bytes), PutOptions{});
  rate->OnLogAnswer(Now(), pending, created.ok());
  co_return created;
}

Task<Status> DeleteObjects(S3Channel& channel, std::vector<std::string> names) {
  Status deleted = kOk;
  for (size_t next = 0; next < names.size();) {
    pugi::xml_document document;
    pugi::xml_node batch = document.append_child("Delete");
    batch.append_child("Quiet").text() = true;
    for (const size_t end = std::min(next + kMaxKeysPerDelete, names.size()); next < end; ++next) {
      batch.append_child("Object").append_child("Key").text() =
          (channel.settings().prefix + names[next]).c_str();
    }
    std::ostringstream xml;
    document.save(xml, "", pugi::format_raw);
    const S3Request request{
        .method = "POST",
        .query = {{"delete", ""}},
        .headers = {{"content-md5", ContentMd5(xml.view())}, {"content-type", "application/xml"}},
        .body = Bytes(xml.str())};
    const S3Answer answer = co_await channel.Call(request);
    // Amazon counts each key against 3,500 writes a second, which the log needs a share of.
    if (next < names.size() && answer.server_kind == ServerKind::kAmazon) co_await Sleep(1s);
    if (answer.ok()) continue;
    deleted = answer.Explain(channel.settings(), request);
    if (answer.http.status != 200) break;  // In a 200, only some of the keys have failed.
  }
  co_return deleted;
}

template <typename T>
Task<> ReplyWith(Task<Result<T>> task, Reply<T> reply) {
  reply(co_await task);
}

Task<> GetWhileWanted(S3Channel& channel, std::string name, GetOptions options,
                      Reply<Bytes> reply) {
  const auto abandoned = [&reply] { return reply.abandoned(); };
  Result<Bytes> bytes = co_await GetObject(channel, std::move(name), options, abandoned);
  channel.line().Leave();
  reply(std::move(bytes));
}

class S3Backend : public Backend {
 public:
  S3Backend(const S3Settings& settings, const StoreTuning& tuning)
      : tuning_(tuning),
        endpoint_(std::make_shared<Endpoint>(settings.scheme + "://" + settings.host)),
        log_(settings, *endpoint_, expiry_, outages_, tuning_,
             {.bounds = tuning.log,
              .hedged = true,
              .urgent = true,
              .yields = false,
              .warns_of_locks = true,
              .clock = &clock_}),
        log_looks_(settings, *endpoint_, expiry_, outages_, tuning_,
                   {.bounds = tuning.log,
                    .hedged = true,
                    .urgent = true,
                    .yields = false,
                    .clock = &clock_}),
        client_(settings, *endpoint_, expiry_, outages_, tuning_,
                {.bounds = tuning.client, .hedged = true}),
        large_pieces_(settings, *endpoint_, expiry_, outages_, tuning_,
                      {.bounds = tuning.large_pieces, .hedged = true}),
        uploads_(settings, *endpoint_, expiry_, outages_, tuning_,
                 {.bounds = tuning.uploads, .hedged = true}),
        bulk_uploads_(settings, *endpoint_, expiry_, outages_, tuning_,
                      {.bounds = tuning.bulk_uploads}),
        bulk_(settings, *endpoint_, expiry_, outages_, tuning_, {.bounds = tuning.bulk}) {
    while (pieces_.size() < tuning.piece_threads) {
      channels_.push_back(&pieces_.emplace_back(
          settings, *endpoint_, expiry_, outages_, tuning_,
          S3Channel::Options{.bounds = tuning.pieces, .hedged = true, .newest_first = true}));
    }
  }

  void Create(std::string name, Bytes bytes, Lane lane, Reply<Done> reply) override {
    if (lane == Lane::kLog) {
      Run(log_, std::move(reply), PutRecord, std::move(name), std::move(bytes), &bulk_rate_);
    } else if (lane == Lane::kClient) {
      Upload(uploads_, std::move(name), std::move(bytes), {}, std::move(reply));
    } else {
      const BodyPace pace = [this, lane](size_t left) { return TakeTurn(left, lane); };
      Upload(bulk_uploads_, std::move(name), std::move(bytes), pace, std::move(reply));
    }
  }

  void CreateOnce(std::string name, Bytes bytes, Reply<Done> reply) override {
    Run(log_, std::move(reply), PutObject, std::move(name), std::move(bytes),
        PutOptions{.once = true});
  }

  void Overwrite(std::string name, Bytes bytes, Reply<Copies> reply) override {
    Run(log_, std::move(reply), OverwriteObject, std::move(name), std::move(bytes));
  }

  void Exists(std::string name, Lane lane, Reply<bool> reply) override {
    Run(lane == Lane::kLog ? log_looks_ : ChannelOf(lane), std::move(reply), HeadObject,
        std::move(name));
  }

  void Get(std::string name, GetOptions options, Reply<Bytes> reply) override {
    if (options.lane == Lane::kClient && options.size != GetOptions::kToEnd) {
      S3Channel& channel =
          options.size < tuning_.large_piece_bytes ? ChannelForPiece() : large_pieces_;
      channel.line().Join();
      Spawn(channel, GetWhileWanted(channel, std::move(name), options, std::move(reply)));
    } else {
      Run(options.changes ? log_looks_ : ChannelOf(options.lane), std::move(reply), GetObject,
          std::move(name), options, nullptr);
    }
  }

  void List(std::string prefix, NameRange range, Lane lane,
            Reply<std::vector<ObjectInfo>> reply) override {
    Run(ChannelOf(lane), std::move(reply), ListObjects, std::move(prefix), std::move(range));
  }

  void Delete(std::vector<std::string> names, Reply<Done> reply) override {
    Run(bulk_, std::move(reply), DeleteObjects, std::move(names));
  }

  bool outage() const override { return outages_.outage(); }
  uint64_t lapses() const override { return outages_.lapses(); }
  uint64_t setbacks() const override { return outages_.setbacks(); }
  StoreLine client_line() const override { return pieces_.front().line().Read(); }
  bool may_misplace() const override { return MayBeMinio(server_kind()); }
  bool may_round_dates_up() const override { return server_kind() == ServerKind::kAmazon; }
  std::optional<Timestamp> date() const override { return clock_.Read(); }
  Refusal TakeRefusal() override {
    Refusal gravest = Refusal::kNone;
    for (S3Channel* channel : channels_) gravest = std::max(gravest, channel->TakeRefusal());
    return gravest;
  }
  void CheckServer(Reply<Done> reply) override {
    Run(client_, std::move(reply), CheckServerOf, server_kind());
  }
  void ReportDrives(Reply<DriveReport> reply) override {
    Run(client_, std::move(reply), ReportDrivesOf, server_kind());
  }
  void PaceBulk(double bytes_per_second) override { bulk_rate_.SetNeed(bytes_per_second); }

 private:
  Task<size_t> TakeTurn(size_t left, Lane lane) {
    const Instant now = Now();
    const auto [at, bytes] = bulk_turns_.Take(now, bulk_rate_.Allowed(now), left,
                                              /*gives_way=*/lane == Lane::kCompaction);
    if (at > now) co_await SleepUntil(at);
    bulk_rate_.OnUploaded(bytes);
    co_return bytes;
  }

  ServerKind server_kind() const {
    ServerKind kind = ServerKind::kOther;
    for (const S3Channel* channel : channels_) kind = std::max(kind, channel->server_kind());
    return kind;
  }

  S3Channel& ChannelOf(Lane lane) {
    if (lane == Lane::kLog) return log_;
    return lane == Lane::kClient ? client_ : bulk_;
  }

  // The least loaded. A thread is used only once the one before it has a wide window, so a light
  // load keeps to the first, and so does a store that queues or throttles.
  S3Channel& ChannelForPiece() {
    auto end = std::next(pieces_.begin());
    while (end != pieces_.end() && std::prev(end)->line().at_once() >= tuning_.wide_window) ++end;
    return *std::ranges::min_element(pieces_.begin(), end, {},
                                     [](S3Channel& channel) { return channel.line().load(); });
  }

  void Upload(S3Channel& channel, std::string name, Bytes bytes, BodyPace pace, Reply<Done> reply) {
    const bool large = bytes.size() > tuning_.hashed_apart_bytes;
    auto hash_and_send = [&channel, large, name = std::move(name), bytes = std::move(bytes),
                          pace = std::move(pace), reply = std::move(reply)]() mutable {
      PutOptions options{large ? Sha256Hex(bytes.view()) : "", std::move(pace)};
      Run(channel, std::move(reply), PutObject, std::move(name), std::move(bytes),
          std::move(options));
    };
    large ? hashers_.Post(std::move(hash_and_send)) : hash_and_send();
  }

  template <typename T, typename Operation, typename... Args>
  static void Run(S3Channel& channel, Reply<T> reply, Operation operation, Args... args) {
    Spawn(channel, ReplyWith(operation(channel, std::move(args)...), std::move(reply)));
  }

  static void Spawn(S3Channel& channel, Task<> task) {
    channel.executor().Post(
        [task = std::move(task)]() mutable { Executor::Current().tasks().Spawn(std::move(task)); });
  }

  const StoreTuning tuning_;
  const std::shared_ptr<Endpoint> endpoint_;
  ExpirySighting expiry_;
  OutageWatch outages_;
  StoreClock clock_;
  UploadRate bulk_rate_{tuning_};
  UploadTurns bulk_turns_{tuning_, tuning_.least_turn_bytes};
  S3Channel log_;
  S3Channel log_looks_;  // The log's creates may fill its channel, or keep its thread hashing.
  S3Channel client_;
  std::deque<S3Channel> pieces_;
  S3Channel large_pieces_;
  S3Channel uploads_;
  S3Channel bulk_uploads_;
  S3Channel bulk_;
  std::vector<S3Channel*> channels_{&log_,     &log_looks_,    &client_, &large_pieces_,
                                    &uploads_, &bulk_uploads_, &bulk_};
  Workers hashers_{tuning_.hashing_threads};
};

}  // namespace

Result<std::unique_ptr<Backend>> OpenS3Backend(const std::string& url, const StoreTuning& tuning) {
  ASSIGN_OR_RETURN(const S3Settings settings, S3Settings::Parse(url));
  return std::make_unique<S3Backend>(settings, tuning.FittedTo(StoreDescriptors()));
}

}  // namespace varve
