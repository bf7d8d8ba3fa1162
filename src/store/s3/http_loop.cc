#include "store/s3/http_loop.h"

#include <algorithm>
#include <array>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include "base/async.h"
#include "base/counter.h"
#include "base/future.h"
#include "base/quick_resends.h"
#include "base/threads.h"

namespace varve {
namespace {

Counter connections("store_connections", "Connections opened to an S3 store.");

constexpr size_t kMaxResponseBytes = 1 * kGiB;
// A larger response that nobody wants costs the link more than a new connection does.
constexpr size_t kMostUnwantedBytes = 128 * kKiB;
// MinIO locks a name until its upload ends, and one that is stuck on its way ends only by a close.
constexpr Duration kUnwantedWritePatience = 500ms;

}  // namespace

// NOLINTBEGIN(google-runtime-int): libcurl's options are of type long.

// One request, which is under way while this lives.
class HttpLoop::Transfer {
 public:
  // Where it is sent.
  struct Way {
    Endpoint& endpoint;
    std::string addresses;
    std::shared_ptr<CURLSH> pool;
  };

  Transfer(CURLM* multi, Way way, HttpRequest to_send, const std::string& ca_file, bool urgent)
      : multi_(multi), way_(std::move(way)), request_(std::move(to_send)), urgent_(urgent) {
    const HttpRequest& request = request_;
    if (!way_.addresses.empty()) addresses_ = curl_slist_append(nullptr, way_.addresses.c_str());
    Set(CURLOPT_RESOLVE, addresses_);
    Set(CURLOPT_SHARE, way_.pool.get());
    Set(CURLOPT_QUICK_EXIT, 1L);  // Or ending a transfer would wait for libcurl's own lookup.
    for (const std::string& header : request.headers) AddHeader(header.c_str());
    AddHeader("Expect:");  // Waiting for "100 Continue" would cost each create a round trip.
    Set(CURLOPT_HTTPHEADER, headers_);
    Set(CURLOPT_URL, request.url.c_str());
    Set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    if (request.pace) {
      Set(CURLOPT_POST, 1L);
      Set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      Set(CURLOPT_READFUNCTION, &Transfer::Supply);
      Set(CURLOPT_READDATA, this);
      Set(CURLOPT_SEEKFUNCTION, &Transfer::Rewind);
      Set(CURLOPT_SEEKDATA, this);
    } else if (request.method == "HEAD") {
      Set(CURLOPT_NOBODY, 1L);
    } else if (request.method != "GET") {
      Set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
      Set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    }
    // libcurl silently sends a request again if a connection that it had used before dies.
    if (request.once) Set(CURLOPT_FRESH_CONNECT, 1L);
    Set(CURLOPT_PREREQFUNCTION, &Transfer::OnSend);
    Set(CURLOPT_PREREQDATA, this);
    if (!ca_file.empty()) Set(CURLOPT_CAINFO, ca_file.c_str());
    // With a directory of authorities as well, libcurl parses the file for every connection.
    Set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    Set(CURLOPT_SOCKOPTFUNCTION, &Transfer::OnNewSocket);
    Set(CURLOPT_SOCKOPTDATA, this);
    Set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    Set(CURLOPT_PATH_AS_IS, 1L);
    Set(CURLOPT_NOSIGNAL, 1L);
    Set(CURLOPT_BUFFERSIZE, long{128 * kKiB});
    Set(CURLOPT_CONNECTTIMEOUT, 3L);
    Set(CURLOPT_LOW_SPEED_LIMIT, long{kKiB});
    Set(CURLOPT_LOW_SPEED_TIME, 10L);
    Set(CURLOPT_ERRORBUFFER, error_.data());
    Set(CURLOPT_WRITEFUNCTION, &Transfer::Receive);
    Set(CURLOPT_WRITEDATA, this);
    Set(CURLOPT_PRIVATE, this);
    curl_multi_add_handle(multi_, easy_);
  }
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer() {
    curl_multi_remove_handle(multi_, easy_);
    curl_easy_cleanup(easy_);
    curl_slist_free_all(headers_);
    curl_slist_free_all(addresses_);
  }

  Future<Result<HttpResponse>> response() const { return response_.future(); }

  bool reads() const { return request_.method == "GET" || request_.method == "HEAD"; }
  bool opened_connection() const { return opened_connection_; }
  const CURLSH* pool() const { return way_.pool.get(); }

  // Says whether it is worth running to its end all the same.
  bool Abandon() {
    abandoned_ = true;
    curl_off_t uploaded = 0;
    curl_easy_getinfo(easy_, CURLINFO_SIZE_UPLOAD_T, &uploaded);
    return !finished_ && !request_.pace && std::cmp_equal(uploaded, request_.body.size());
  }

  void Finish(CURLcode outcome) {
    finished_ = true;
    if (outcome != CURLE_OK) {
      return response_.Set(Error{ErrorCode::kUnavailable,
                                 error_[0] != 0 ? error_.data() : curl_easy_strerror(outcome)});
    }
    way_.endpoint.OnHeard(varve::Now());
    long status = 0;
    curl_easy_getinfo(easy_, CURLINFO_RESPONSE_CODE, &status);
    HttpResponse response{static_cast<int>(status), Bytes(std::move(body_))};
    response.to_first_byte =
        TimeOf(CURLINFO_STARTTRANSFER_TIME_T) - TimeOf(CURLINFO_PRETRANSFER_TIME_T);
    response.date = Timestamp{} + std::chrono::seconds(
                                      std::max<time_t>(curl_getdate(Header("Date"), nullptr), 0));
    response.resent = sends_ > 1;
    response.server = Header("Server");
    response.modified = Header("Last-Modified");
    response.expiration = Header("X-Amz-Expiration");
    if (status >= 300) response.region = Header("X-Amz-Bucket-Region");
    const std::string_view version = Header("X-Amz-Version-Id");
    if (version != "null") response.version = version;
    if (request_.method == "HEAD") {
      response.has_request_id = *Header("X-Amz-Request-Id") != 0;
      response.error_code = Header("X-Minio-Error-Code");
    }
    if (status == 200 && response.body.empty()) {
      response.lacks_etag = *Header("ETag") == 0 && *Header("X-Amz-Id-2") != 0;
    }
    std::ignore = absl::SimpleAtoi(Header("X-Minio-Write-Quorum"), &response.unsettled_quorum);
    // Until MinIO has read its settings, it gives the quorums of its defaults.
    if (std::string_view(Header("X-Minio-Storage-Class-Defaults")) == "false") {
      std::ignore = absl::SimpleAtoi(Header("X-Minio-Write-Quorum"), &response.quorum) ||
                    absl::SimpleAtoi(Header("X-Minio-Read-Quorum"), &response.quorum);
    }
    response_.Set(std::move(response));
  }

  // Lets a paced body out, a piece at a time. It runs until it is cancelled.
  Task<> Pace() {
    while (true) {
      co_await starved_.Wait();
      allowed_ = co_await request_.pace(request_.body.size() - sent_);
      curl_easy_pause(easy_, CURLPAUSE_CONT);
    }
  }

 private:
  static int OnNewSocket(Transfer* transfer, curl_socket_t socket, curlsocktype /*purpose*/) {
    connections.Add();
    transfer->opened_connection_ = true;
    if (transfer->urgent_) ResendQuickly(socket);
    return CURL_SOCKOPT_OK;
  }

  static int OnSend(Transfer* transfer, char* /*server*/, char* /*own*/, int /*server_port*/,
                    int /*own_port*/) {
    ++transfer->sends_;
    return transfer->abandoned_ && !transfer->reads() ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
  }

  static size_t Supply(char* buffer, size_t /*one*/, size_t size, Transfer* transfer) {
    const std::string_view left = transfer->request_.body.view().substr(transfer->sent_);
    if (transfer->allowed_ == 0 && !left.empty()) {
      transfer->starved_.Notify();
      return CURL_READFUNC_PAUSE;
    }
    const size_t copied = left.copy(buffer, std::min(size, transfer->allowed_));
    transfer->sent_ += copied;
    transfer->allowed_ -= copied;
    return copied;
  }

  // libcurl starts again if a pooled connection turns out to be dead.
  static int Rewind(Transfer* transfer, curl_off_t offset, int /*from_start*/) {
    transfer->sent_ = offset;
    return CURL_SEEKFUNC_OK;
  }

  static size_t Receive(char* data, size_t /*one*/, size_t size, Transfer* transfer) {
    transfer->way_.endpoint.OnHeard(varve::Now());
    std::string& body = transfer->body_;
    curl_off_t length = 0;
    if (body.empty()) {
      curl_easy_getinfo(transfer->easy_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    }
    const size_t needed = length > 0 ? length : body.size() + size;
    if (needed > (transfer->abandoned_ ? kMostUnwantedBytes : kMaxResponseBytes))
      return CURL_WRITEFUNC_ERROR;
    body.reserve(needed);
    body.append(data, size);
    return size;
  }

  // "" if the response has none.
  const char* Header(const char* name) const {
    curl_header* header = nullptr;
    return curl_easy_header(easy_, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value
                                                                                    : "";
  }

  Duration TimeOf(CURLINFO event) const {
    curl_off_t microseconds = 0;
    curl_easy_getinfo(easy_, event, &microseconds);
    return std::chrono::microseconds(microseconds);
  }

  template <typename Value>
  void Set(CURLoption option, Value value) {
    curl_easy_setopt(easy_, option, value);
  }
  void AddHeader(const char* header) { headers_ = curl_slist_append(headers_, header); }

  CURLM* multi_;
  const Way way_;
  const HttpRequest request_;
  const bool urgent_;
  CURL* easy_ = curl_easy_init();
  curl_slist* headers_ = nullptr;
  curl_slist* addresses_ = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_{};
  bool opened_connection_ = false;
  bool abandoned_ = false;
  bool finished_ = false;
  int sends_ = 0;
  size_t sent_ = 0;
  size_t allowed_ = 0;
  Signal starved_;
  std::string body_;
  Promise<Result<HttpResponse>> response_;
};

namespace {

CURLM* NewMulti(size_t pooled_connections) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  INVARIANT(started == CURLE_OK, "libcurl starts");
  CURLM* multi = curl_multi_init();
  curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS, static_cast<long>(pooled_connections));
  return multi;
}

std::shared_ptr<CURLSH> NewPool() {
  std::shared_ptr<CURLSH> pool(curl_share_init(), curl_share_cleanup);
  curl_share_setopt(pool.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_CONNECT);
  return pool;
}

// NOLINTEND(google-runtime-int)

}  // namespace

HttpLoop::HttpLoop(Endpoint& endpoint, size_t pooled_connections, std::string ca_file, bool urgent)
    : endpoint_(endpoint),
      ca_file_(std::move(ca_file)),
      urgent_(urgent),
      pooled_connections_(pooled_connections),
      multi_(NewMulti(pooled_connections)),
      pool_(NewPool()),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

HttpLoop::~HttpLoop() {
  Stop();
  curl_multi_cleanup(multi_);
}

void HttpLoop::Stop() {
  if (!thread_.joinable()) return;
  thread_.request_stop();
  poller_.Wake();
  thread_.join();
}

Task<Result<HttpResponse>> HttpLoop::Send(HttpRequest request) {
  Endpoint::Route route = endpoint_.CurrentRoute(Now());
  if (std::exchange(pool_route_, route.number) != route.number) DropConnections();
  if (++awaited_ + abandoned_.size() > pooled_connections_ && !abandoned_.empty()) {
    abandoned_.erase(abandoned_.begin());
  }
  const bool paced = request.pace != nullptr;
  auto transfer = std::make_unique<Transfer>(
      multi_, Transfer::Way{endpoint_, std::move(route.addresses), pool_}, std::move(request),
      ca_file_, urgent_);
  const absl::Cleanup leave = [&] {
    --awaited_;
    KeepIfWorthFinishing(std::move(transfer));
  };
  TaskScope pacing;
  if (paced) pacing.Spawn(transfer->Pace());
  co_return co_await transfer->response();
}

void HttpLoop::KeepIfWorthFinishing(std::unique_ptr<Transfer> transfer) {
  if (!transfer->Abandon() || transfer->pool() != pool_.get()) return;
  const std::shared_ptr<Transfer>& kept = abandoned_.emplace_back(std::move(transfer));
  if (kept->reads()) return;
  PostAt(Now() + kUnwantedWritePatience,
         [this, write = std::weak_ptr(kept)] { std::erase(abandoned_, write.lock()); });
}

size_t HttpLoop::unanswered_connections() const {
  return std::ranges::count_if(abandoned_, &Transfer::opened_connection);
}

void HttpLoop::DropConnections() {
  abandoned_.clear();
  pool_ = NewPool();
}

void HttpLoop::Post(Callback callback) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(callback));
  const bool wake = sleeping_.exchange(false);
  lock.unlock();
  if (wake) poller_.Wake();
}

void HttpLoop::PostAt(Instant when, Callback callback) {
  timers_.emplace(when, std::move(callback));
}

Timestamp HttpLoop::WallTime() const {
  return Timestamp{} +
         std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

void HttpLoop::Run(const std::stop_token& stop) {
  const Enter enter(*this);
  pthread_setname_np(pthread_self(), urgent_ ? "store-log" : "store");
  if (urgent_) GoAheadOfOtherThreads();
  poller_.Serve(multi_);
  while (!stop.stop_requested()) {
    RunCallbacks();
    poller_.Poll(PrepareToSleep());
    sleeping_ = false;
    FinishTransfers();
  }
  tasks().Cancel();
  abandoned_.clear();
}

void HttpLoop::RunCallbacks() {
  std::vector<Callback> posted;
  {
    const std::lock_guard lock(mutex_);
    posted.swap(posted_);
  }
  for (Callback& callback : posted) callback();
  while (!timers_.empty() && timers_.begin()->first <= Now()) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

void HttpLoop::FinishTransfers() {
  int left = 0;
  while (const CURLMsg* done = curl_multi_info_read(multi_, &left)) {
    void* transfer = nullptr;
    curl_easy_getinfo(done->easy_handle, CURLINFO_PRIVATE, &transfer);
    static_cast<Transfer*>(transfer)->Finish(done->data.result);
    std::erase_if(abandoned_, [transfer](const auto& kept) { return kept.get() == transfer; });
  }
}

// Says until when.
Instant HttpLoop::PrepareToSleep() {
  const std::lock_guard lock(mutex_);
  sleeping_ = posted_.empty();
  if (!sleeping_) return kLongAgo;
  return std::min(Now() + 1min, timers_.empty() ? Instant::max() : timers_.begin()->first);
}

}  // namespace varve
