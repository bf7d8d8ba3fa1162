#include <sys/resource.h>

#include <future>
#include <mutex>
#include <ranges>
#include <thread>

#include "flow/hedge_timer.h"
#include "store/s3/answer.h"
#include "store/s3/outage_watch.h"
#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;
using Response = MockS3::Response;
using Script = std::vector<Response>;

BlockingStore Connect() { return BlockingStore({.url = "s3://bucket/p"}); }

// The second create is refused, and so is followed by a probe and its delete.
TEST(S3, EveryContentTypeThatIsSentIsSigned) {
  std::promise<void> deleted;
  std::once_flag once;
  const MockS3 server([&](const MockS3::Request& request) {
    if (request.method == "DELETE") std::call_once(once, [&] { deleted.set_value(); });
    Response response{.server = "MinIO"};
    if (request.body == "late") response.status = 412;
    return response;
  });
  BlockingStore store = Connect();
  EXPECT_TRUE(store.Create("a", "first").ok());
  EXPECT_TRUE(store.Create("a", "late").Is(ErrorCode::kExists));
  EXPECT_TRUE(store.Wait(store.async().Overwrite("b", Bytes("1"))).ok());
  EXPECT_TRUE(store.Delete({"a", "b"}).ok());
  deleted.get_future().wait();
  for (MockS3::Request request : server.requests()) {
    EXPECT_EQ(request.headers.contains("content-type"),
              request.headers["authorization"].find("content-type;") != std::string::npos)
        << request.method << ' ' << request.target;
  }
}

TEST(S3, ARedirectNamesTheBucketsRegion) {
  for (Response redirect :
       {Response::Failure(301, "PermanentRedirect"), Response::Failure(307, "TemporaryRedirect")}) {
    redirect.headers["x-amz-bucket-region"] = "eu-west-2";
    const MockS3 server(Script{redirect});
    EXPECT_THAT(Connect().Text("a"), HasSubstr("eu-west-2"));
  }
}

TEST(S3, APolicysDenialIsNotBlamedOnMissingPermissions) {
  const MockS3 server(Script{{403,
                              "<Error><Code>AccessDenied</Code><Message>not authorized, with an "
                              "explicit deny in a resource-based policy</Message></Error>"}});
  EXPECT_THAT(Message(Connect().Create("a", "b")), HasSubstr("x-amz-server-side-encryption"));
}

TEST(S3, ADenialByKmsNamesItsPermissions) {
  const MockS3 server(Script{{403,
                              "<Error><Code>AccessDenied</Code><Message>not authorized to "
                              "perform: kms:GenerateDataKey</Message></Error>"}});
  EXPECT_THAT(Message(Connect().Create("a", "b")), HasSubstr("kms:Decrypt"));
}

Response DeniedByMinio() {
  Response denied = Response::Failure(403, "AccessDenied");
  denied.server = "MinIO";
  return denied;
}

TEST(S3, UploadThatMinioDeniesByChanceSucceedsAndBlamesNoKey) {
  const MockS3 server(Script{DeniedByMinio(), DeniedByMinio(), {.server = "MinIO"}});
  BlockingStore store = Connect();
  const Status created = store.Wait(store.async().Create("a", Bytes("b"), Lane::kBulk));
  EXPECT_TRUE(created.ok()) << Message(created);
  EXPECT_EQ(store.async().TakeRefusal(), Refusal::kNone);
}

TEST(S3, UploadThatMinioKeepsDenyingBlamesTheKeyAndIsNoOutage) {
  const MockS3 server(Script{DeniedByMinio()});
  BlockingStore store = Connect();
  EXPECT_THAT(Message(store.Wait(store.async().Create("a", Bytes("b"), Lane::kBulk))),
              HasSubstr("s3:PutObject"));
  EXPECT_EQ(store.async().TakeRefusal(), Refusal::kKey);
  EXPECT_FALSE(store.async().outage());
  EXPECT_EQ(server.requests().size(), 4);
}

TEST(S3, ManyDeletesLeaveMostOfAmazonsRateToTheLog) {
  const MockS3 server(Script{{200, "<DeleteResult/>"}});
  BlockingStore store = Connect();
  const auto began = std::chrono::steady_clock::now();
  EXPECT_TRUE(store.Wait(store.async().Delete(std::vector<std::string>(2001, "a"))).ok());
  EXPECT_GE(std::chrono::steady_clock::now() - began, 2s);
}

TEST(S3, MinioSaysWhichSettingIsWrong) {
  Minio::Require();
  if (IsSkipped() || HasFailure()) return;
  const Minio minio(true);
  const auto with = [](const char* name, const char* value) {
    const Variable wrong(name, value);
    return Connect().Text("cluster");
  };
  EXPECT_THAT(with("AWS_ACCESS_KEY_ID", "nobody"), StartsWith("the access key is unknown"));
  EXPECT_THAT(with("AWS_SECRET_ACCESS_KEY", "wrong"), StartsWith("the secret key is wrong"));
  EXPECT_THAT(with("AWS_SESSION_TOKEN", "wrong"), StartsWith("the session token is wrong"));
  EXPECT_THAT(with("AWS_CA_BUNDLE", ""), HasSubstr("certificate"));
  EXPECT_THAT(BlockingStore({.url = "s3://other"}).Text("cluster"),
              StartsWith("there is no bucket other"));
}

TEST(S3, EndpointThatHangsUpIsNamed) {
  const MockS3 server(Script{{Response::kHangUp}});
  EXPECT_THAT(
      Connect().Text("a"),
      StartsWith(fmt::format("cannot reach the endpoint http://127.0.0.1:{}", server.port())));
}

TEST(S3, OnlyNoSuchKeyMeansMissing) {
  for (const auto& [response, advice] : std::vector<std::pair<Response, std::string>>{
           {{404, "<html>Not found</html>"}, "does not speak S3"},
           {Response::Failure(404, "NoSuchBucket"), "no bucket"},
           {Response::Failure(403, "AccessDenied"), "s3:ListBucket"},
           {Response::Failure(301, "PermanentRedirect"), "AWS_REGION"},
           {Response::Failure(503, "SlowDown"), "throttling"}}) {
    const MockS3 server(Script{response});
    const Result<Bytes> got = Connect().Get("roots/2");
    EXPECT_TRUE(got.Is(ErrorCode::kUnavailable));
    EXPECT_THAT(Message(got), HasSubstr(advice));
  }
}

TEST(S3, LookIsOneHeadThatNoCacheMayAnswer) {
  const MockS3 server(Script{{404}, {200, "bytes"}});
  BlockingStore store = Connect();
  const uint64_t looks = CounterTotal("store_looks");
  EXPECT_EQ(store.Look("a", Lane::kBulk), "absent");
  EXPECT_EQ(store.Look("a", Lane::kBulk), "present");
  EXPECT_EQ(CounterTotal("store_looks") - looks, 2);
  EXPECT_EQ(server.connections(), 1);
  ASSERT_EQ(server.requests().size(), 2);
  EXPECT_EQ(server.requests()[0].method, "HEAD");
  EXPECT_EQ(server.requests()[0].headers.at("cache-control"), "no-cache");
}

TEST(S3, LookFindsAbsentOnlyOnTheStoresOwn404ForTheKey) {
  const Response no_key = Response::Failure(404, "NoSuchKey");
  const Response of_proxy{.status = 404, .body = "no route", .headers = {}};
  Response no_bucket = Response::Failure(404, "NoSuchBucket");
  no_bucket.headers["x-minio-error-code"] = "NoSuchBucket";
  for (const auto& [head, get, advice] : std::vector<std::tuple<Response, Response, std::string>>{
           {{503}, no_key, "HTTP 503"},
           {{403}, no_key, "HTTP 403"},
           {{204}, no_key, "HTTP 204"},
           {{403}, Response::Failure(403, "AccessDenied"), "s3:ListBucket"},
           {of_proxy, of_proxy, "does not speak S3"},
           {of_proxy, no_key, "absent"},
           {no_bucket, no_key, "no bucket"}}) {
    const MockS3 server(
        [&](const MockS3::Request& request) { return request.method == "HEAD" ? head : get; });
    EXPECT_THAT(Connect().Look("a"), HasSubstr(advice));
  }
}

TEST(S3, LookThatFailsWithNoCodeGetsTheAdviceOnDrives) {
  const MockS3 server(Script{{.status = 503, .server = "MinIO"}});
  EXPECT_THAT(Connect().Look("a"), HasSubstr("Bring that drive back"));
}

TEST(S3, AVersionOfMiniosIsNoLatch) {
  constexpr const char* kUuid = "3f1c9a52-7d0e-4b6a-9c11-5e2f8a7b4d60";
  for (const auto& [name, version, outcome] :
       std::vector<std::tuple<std::string, std::string, std::string>>{
           {"MinIO", kUuid, "Suspend"},
           {"nginx", kUuid, "Suspend"},
           {"MinIO", "null", "OK"},
           {"Another", "3f1c9a527d0e4b6a9c115e2f8a7b4d60", "OK"},
           {"AmazonS3", kUuid, "OK"}}) {
    const MockS3 server(Script{{.server = name, .headers = {{"x-amz-version-id", version}}}});
    const Variable is_amazon("VARVE_S3_IS_AMAZON", name == "AmazonS3" ? "yes" : "no");
    BlockingStore store = Connect();
    EXPECT_THAT(Message(store.Wait(store.async().Overwrite("a", Bytes("1")))), HasSubstr(outcome));
    EXPECT_THAT(Message(store.Get("a", {.changes = true})), HasSubstr(outcome));
    EXPECT_EQ(Message(store.Get("a")), "OK");
  }
}

TEST(S3, LookIsHedgedAndRetried) {
  const MockS3 server(Script{{Response::kStall}, {404}, {503}, {404}});
  BlockingStore store = Connect();
  const uint64_t retries = CounterTotal("store_retries");
  EXPECT_EQ(store.Look("a"), "absent");
  EXPECT_EQ(CounterTotal("store_retries"), retries);
  EXPECT_EQ(store.Look("a"), "absent");
}

TEST(S3, LookIsServedWhileTheLogsCreatesStall) {
  const MockS3 server([](const MockS3::Request& request) {
    return Response{request.method == "PUT" ? Response::kStall : 404};
  });
  BlockingStore store = Connect();
  const auto first = store.async().Create("record", {}, Lane::kLog);
  for (int i = 0; i < 100; ++i) std::ignore = store.async().Create("record", {}, Lane::kLog);
  EXPECT_EQ(store.Look("a"), "absent");
  EXPECT_FALSE(first.ready());
}

TEST(S3, CreateOnceIsNotSentAgainAfterAnyFailure) {
  for (const Response& failure : {Response{Response::kHangUp}, Response::Failure(503, "SlowDown"),
                                  Response::Failure(409, "ConditionalRequestConflict")}) {
    const MockS3 server([&failure](const MockS3::Request& request) {
      return request.method == "PUT" ? failure : Response{};
    });
    BlockingStore store = Connect();
    ASSERT_TRUE(store.Get("leaves-a-connection-open", {.lane = Lane::kLog}).ok());
    EXPECT_TRUE(store.CreateOnce("a", "bytes").Is(ErrorCode::kUnavailable));
    EXPECT_EQ(std::ranges::count(server.requests(), "PUT", &MockS3::Request::method), 1);
  }
}

TEST(S3, CreateOnceIsNotHedged) {
  const MockS3 server([](const MockS3::Request&) { return Response{Response::kStall}; });
  const auto copies = [&server](const char* target) {
    return std::ranges::count(server.requests(), target, &MockS3::Request::target);
  };
  BlockingStore store = Connect();
  const auto once = store.async().CreateOnce("once", {});
  ASSERT_TRUE(Eventually([&] { return copies("/bucket/p/once") > 0; }));
  const auto later = store.async().Create("later", {}, Lane::kLog);
  ASSERT_TRUE(Eventually([&] { return copies("/bucket/p/later") > 1; }));
  EXPECT_EQ(copies("/bucket/p/once"), 1);
}

TEST(S3, CreateSendsTheSameBytesThroughPassingFailures) {
  const MockS3 server(Script{Response::Failure(409, "ConditionalRequestConflict"),
                             Response::Failure(503, "SlowDown"),
                             Response::Failure(200, "InternalError"),
                             Response::Failure(400, "RequestTimeout"),
                             {Response::kHangUp},
                             {200}});
  EXPECT_EQ(Message(Connect().Create("a", "bytes", Lane::kBulk)), "OK");
  ASSERT_EQ(server.requests().size(), 6);
  for (const MockS3::Request& request : server.requests()) {
    EXPECT_EQ(request.body, "bytes");
    EXPECT_EQ(request.headers.at("if-none-match"), "*");
  }
}

TEST(S3, ConnectionThatTimedOutIsNotUsedAgain) {
  for (const Response& spoiled : {Response::Failure(503, "RequestTimeout"), Response{499}}) {
    const MockS3 server(Script{spoiled, {200}});
    EXPECT_EQ(Message(Connect().Create("a", "bytes", Lane::kBulk)), "OK");
    EXPECT_EQ(server.connections(), 2);
  }
}

TEST(S3, MinioIsFullOnlyIfItSaysSo) {
  Response failed = Response::Failure(400, "IncompleteBody");
  failed.server = "MinIO";
  const auto create = [&](const Response& then) {
    const MockS3 server(Script{failed, then});
    return Connect().Create("a", "bytes");
  };
  EXPECT_EQ(Message(create({200})), "OK");
  EXPECT_TRUE(create(failed).Is(ErrorCode::kUnavailable));
  EXPECT_TRUE(create(Response::Failure(507, "XMinioStorageFull")).Is(ErrorCode::kFull));
}

TEST(S3, StalledListingIsOvertakenByASecondCopy) {
  const MockS3 server([stalled = false](const MockS3::Request& request) mutable {
    const bool stalls = !request.target.ends_with("/a") && !std::exchange(stalled, true);
    return Response{stalls ? Response::kStall : 200, "<ListBucketResult/>"};
  });
  BlockingStore store = Connect();
  const uint64_t retries = CounterTotal("store_retries");
  auto listed = store.async().List("log/", "", Lane::kLog);
  // Other requests are answered meanwhile, so the address does not count as silent.
  ASSERT_TRUE(Eventually([&] { return store.Get("a").ok() && listed.ready(); }));
  EXPECT_TRUE(listed.Take().ok());
  EXPECT_EQ(CounterTotal("store_retries"), retries);
}

TEST(S3, ThrottlingByAnyServiceBehindTheStoreIsRetried) {
  for (const char* code :
       {"ThrottlingException", "KMS.ThrottlingException", "Throttling", "RequestThrottled",
        "TooManyRequestsException", "RequestLimitExceeded"}) {
    const MockS3 server(Script{Response::Failure(400, code), {200, "bytes"}});
    EXPECT_EQ(Connect().Text("a"), "bytes") << code;
  }
}

TEST(S3, GetsSlowDownForAStoreThatThrottles) {
  // It serves 200 a second, with bursts of 10.
  const MockS3 server([free_at = kLongAgo](const MockS3::Request&) mutable {
    const Instant now = std::chrono::steady_clock::now();
    if (free_at > now + 50ms) return Response::Failure(503, "SlowDown");
    free_at = std::max(free_at, now) + 5ms;
    return Response{200, "bytes"};
  });
  BlockingStore store = Connect();
  std::vector<Future<Result<Bytes>>> gets;
  while (gets.size() < 400) gets.push_back(store.async().Get("table", {.size = 5}));
  int failed = 0;
  for (auto& get : gets) failed += store.Wait(std::move(get)).ok() ? 0 : 1;
  EXPECT_LE(failed, 4);
  EXPECT_LE(server.requests().size(), 600);
}

TEST(S3, AuthoritiesAreReadOnceForAllConnections) {
  Minio::Require();
  if (IsSkipped() || HasFailure()) return;
  const Minio minio(true);
  const TemporaryDirectory directory;
  std::filesystem::copy(minio.certificate(), directory / "bundle");
  const Variable bundle("AWS_CA_BUNDLE", directory / "bundle");
  BlockingStore store = Connect();
  ASSERT_EQ(Message(store.Create("a", "bytes", Lane::kBulk)), "OK");
  ASSERT_EQ(store.Text("a", {.lane = Lane::kBulk}), "bytes");

  std::filesystem::remove(directory / "bundle");
  // One that needed the file would fail, and be sent again on the first connection.
  const uint64_t retries = CounterTotal("store_retries");
  std::vector<Future<Result<Bytes>>> gets;
  while (gets.size() < 8) gets.push_back(store.async().Get("a", {.lane = Lane::kBulk}));
  for (auto& get : gets) EXPECT_EQ(Message(store.Wait(std::move(get))), "OK");
  EXPECT_EQ(CounterTotal("store_retries"), retries);
}

TEST(S3, CreateWhoseReplyWasLostSucceedsOnlyIfTheBytesAreItsOwn) {
  for (const std::string found : {"ours", "theirs"}) {
    const MockS3 server(
        Script{{Response::kHangUp}, Response::Failure(412, "PreconditionFailed"), {200, found}});
    EXPECT_EQ(Message(Connect().Create("a", "ours", Lane::kBulk)),
              found == "ours" ? "OK" : "a already exists");
  }
}

TEST(S3, OwnBytesOnMinioCountOnlyAfterALaterCreateHasSynced) {
  for (const bool syncs : {true, false}) {
    const MockS3 server([syncs, first = true](const MockS3::Request& request) mutable {
      if (std::exchange(first, false)) return Response{Response::kHangUp};
      if (request.method == "GET") return Response{200, "ours"};
      if (!request.target.ends_with("/a")) return Response{syncs ? 200 : 501};
      Response taken = Response::Failure(412, "PreconditionFailed");
      taken.server = "MinIO";
      return taken;
    });
    EXPECT_EQ(Connect().Create("a", "ours", Lane::kBulk).ok(), syncs);
  }
}

TEST(S3, FullServerThatMayBeMinioNeverVouchesForOwnBytesButStillTellsOfOthers) {
  for (const char* name : {"MinIO", "nginx"}) {
    const MockS3 server([name](const MockS3::Request& request) {
      Response response{507};
      if (request.target.ends_with("/a")) response = Response::Failure(412, "PreconditionFailed");
      if (request.method == "GET") response = {200, "ours"};
      response.server = name;
      return response;
    });
    const Variable is_amazon("VARVE_S3_IS_AMAZON", "no");
    EXPECT_TRUE(Connect().Create("a", "ours", Lane::kLog).Is(ErrorCode::kFull));
    EXPECT_TRUE(Connect().Create("a", "theirs", Lane::kLog).Is(ErrorCode::kExists));
  }
}

TEST(S3, AnEmpty200WithNoEtagIsNoAnswer) {
  const Response dropped{.server = "", .headers = {{"x-amz-request-id", "1"}, {"x-amz-id-2", "2"}}};
  Response written = dropped;
  written.headers["etag"] = "\"1\"";
  {
    const MockS3 server(Script{dropped, written});
    EXPECT_TRUE(Connect().Create("a", "bytes", Lane::kBulk).ok());
    EXPECT_EQ(server.requests().size(), 2);
  }
  const MockS3 server(Script{dropped});
  EXPECT_TRUE(Connect().Create("a", "bytes").Is(ErrorCode::kUnavailable));
  EXPECT_TRUE(Connect().Get("a").Is(ErrorCode::kUnavailable));
  EXPECT_NE(Connect().Look("a"), "present");
}

TEST(S3, StalledRequestIsOvertakenByASecondCopy) {
  const MockS3 server(Script{{Response::kStall}, {200, "bytes"}});
  const uint64_t retries = CounterTotal("store_retries");
  EXPECT_EQ(Connect().Text("a"), "bytes");
  EXPECT_EQ(CounterTotal("store_retries"), retries);
}

TEST(S3, CopiesThatStallOrFailAreOvertakenToo) {
  const MockS3 server(Script{{Response::kStall}, {503}, {Response::kStall}, {200, "bytes"}});
  const uint64_t retries = CounterTotal("store_retries");
  EXPECT_EQ(Connect().Text("a"), "bytes");
  EXPECT_EQ(CounterTotal("store_retries"), retries);
}

TEST(S3, SecondCopiesAreFewWhenEveryRequestIsSlow) {
  HedgeTimer hedging;
  int copies = 0;
  for (int request = 0; request < 2000; ++request) {
    copies += hedging.Spend() ? 1 : 0;
    hedging.Record(500ms);
  }
  EXPECT_LE(copies, 110);
  EXPECT_GE(hedging.patience(), 499ms);
}

TEST(S3, ConnectionsAreReused) {
  const MockS3 server(Script{{200, "bytes"}});
  BlockingStore store = Connect();
  for (int i = 0; i < 20; ++i) ASSERT_EQ(store.Text("a", {.lane = Lane::kBulk}), "bytes");
  EXPECT_EQ(server.connections(), 1);
}

TEST(S3, LogIsServedWhileBulkRequestsStall) {
  const MockS3 server([](const MockS3::Request& request) {
    return Response{request.target.ends_with("table") ? Response::kStall : 200};
  });
  BlockingStore store = Connect();
  const auto first = store.async().Create("table", {}, Lane::kBulk);
  for (int i = 0; i < 100; ++i) std::ignore = store.async().Create("table", {}, Lane::kBulk);
  EXPECT_TRUE(store.Create("record", "bytes").ok());
  EXPECT_FALSE(first.ready());
}

TEST(S3, SmallGetsAreServedWhileLargeOnesStall) {
  const MockS3 server([](const MockS3::Request& request) {
    return Response{request.target.ends_with("table") ? Response::kStall : 200};
  });
  // However long the test takes, no get is sent a second time.
  BlockingStore store(
      {.url = "s3://bucket/p", .tuning = {.hedge = {.first_guess = 1h}, .silence = 1h}});
  const auto first = store.async().Get("table", {.size = 1 * kMiB});
  std::vector<Future<Result<Bytes>>> rest;
  while (rest.size() < 200) rest.push_back(store.async().Get("table", {.size = 1 * kMiB}));
  EXPECT_TRUE(store.Get("manifest").ok());
  EXPECT_LE(server.connections(), 4 + 1) << "the first window, and the small one";
  EXPECT_FALSE(first.ready());
}

TEST(S3, RequestsThatStallKeepWithinTheStoresShareOfDescriptors) {
  const MockS3 server([](const MockS3::Request&) { return Response{Response::kStall}; });
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit low{.rlim_cur = 1024, .rlim_max = usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
  // The mock counts closed connections too, so all must not be replaced after a second of silence.
  BlockingStore store({.url = "s3://bucket/p", .tuning = {.silence = 1h}});
  setrlimit(RLIMIT_NOFILE, &usual);
  std::vector<Future<Result<Bytes>>> gets;
  for (int i = 0; i < 200; ++i) {
    gets.push_back(store.async().Get("table", {.size = 5}));
    for (const Lane lane : {Lane::kLog, Lane::kClient, Lane::kBulk}) {
      gets.push_back(store.async().Get("table", {.lane = lane}));
      std::ignore = store.async().Exists("table", lane);
    }
  }
  std::this_thread::sleep_for(800ms);
  EXPECT_LE(server.connections(), 1024 / 8 + 96);
}

TEST(S3, WaitingGetsThatNobodyWantsAreNeverSent) {
  std::atomic<bool> dropped = false;
  const MockS3 server([&dropped](const MockS3::Request& /*request*/) {
    dropped.wait(false);
    return Response{200, "bytes"};
  });
  BlockingStore store = Connect();
  const uint64_t before = CounterTotal("store_gets_dropped");
  for (int i = 0; i < 1000; ++i) std::ignore = store.async().Get("table", {.size = 5});
  dropped = true;
  dropped.notify_all();
  EXPECT_EQ(store.Text("table", {.size = 5}), "bytes");
  EXPECT_GE(CounterTotal("store_gets_dropped") - before, 1000 - 16);
}

// As a home fills its disk: a few units at a time, none of them ever given up.
TEST(S3, AJamDoesNotStarveTheOldestLargeGets) {
  const MockS3 server([began = std::chrono::steady_clock::now()](const MockS3::Request&) {
    std::this_thread::sleep_until(began + 1s);
    std::this_thread::sleep_for(10ms);
    return Response{200, "bytes"};
  });
  BlockingStore store = Connect();
  const auto get = [&store] { return store.async().Get("table", {.size = 1 * kMiB}); };
  std::vector<Future<Result<Bytes>>> gets;
  while (gets.size() < 16) gets.push_back(get());
  const auto done = [&gets](size_t first) {
    return std::ranges::count_if(gets | std::views::take(first), &Future<Result<Bytes>>::ready);
  };
  while (done(16) < 16 && gets.size() < 200) {
    if (std::ssize(gets) - done(gets.size()) < 16) gets.push_back(get());
    std::this_thread::yield();
  }
  EXPECT_LT(gets.size(), 200) << 16 - done(16) << " of the first gets were passed by all the rest";
}

TEST(S3Outage, IsARunOfFailuresThatLasts) {
  const S3Answer unreachable;
  OutageWatch watch;
  Instant now;
  for (int round = 0; round < 10; ++round) {
    watch.Note(unreachable, now += 1s);
    watch.Note(unreachable, now += 50ms);
    EXPECT_FALSE(watch.outage());
    watch.Note({.http = {.status = 200}}, now);
  }
  watch.Note(unreachable, now += 1s);
  watch.Note(unreachable, now += 1s);
  EXPECT_TRUE(watch.outage());
  watch.Note({.http = {.status = 404}, .code = "NoSuchKey"}, now);
  EXPECT_FALSE(watch.outage());
}

TEST(S3Outage, IsNeverThrottling) {
  const MockS3 server(Script{Response::Failure(503, "SlowDown")});
  BlockingStore store = Connect();
  EXPECT_TRUE(store.Get("a").Is(ErrorCode::kUnavailable));
  EXPECT_FALSE(store.Wait(store.async().Exists("a", Lane::kClient)).ok());
  EXPECT_FALSE(store.async().outage());
  EXPECT_EQ(store.async().lapses(), 2);
  EXPECT_GT(store.async().setbacks(), 2);
}

TEST(S3, EveryStalledRequestIsOvertakenThoughOneInFourStalls) {
  const MockS3 server([requests = 0](const MockS3::Request&) mutable {
    return Response{++requests % 4 == 0 ? Response::kStall : 200, "bytes"};
  });
  BlockingStore store = Connect();
  const uint64_t retries = CounterTotal("store_retries");
  for (int get = 0; get < 150; ++get) {
    ASSERT_EQ(store.Text("a"), "bytes");
    ASSERT_EQ(CounterTotal("store_retries"), retries) << "get " << get << " timed out";
  }
}

TEST(S3, WrongClockIsCorrectedFromTheStoresDate) {
  const MockS3 server([](const MockS3::Request& request) {
    if (request.headers.at("x-amz-date").starts_with("20130524")) return Response{200, "bytes"};
    Response skewed = Response::Failure(403, "RequestTimeTooSkewed");
    skewed.date = "Fri, 24 May 2013 12:00:00 GMT";
    return skewed;
  });
  EXPECT_EQ(Connect().Look("a"), "present");
  EXPECT_EQ(Connect().Text("a"), "bytes");
}

TEST(S3, RangeIsCutFromAServerThatIgnoresIt) {
  const MockS3 server(Script{{200, "0123456789"}});
  EXPECT_EQ(Connect().Text("a", {.offset = 2, .size = 3}), "234");
}

TEST(S3, BrokenListingIsNeverTakenForAShortOne) {
  const std::string start = "<ListBucketResult><Contents><Key>p/a</Key></Contents>";
  const std::string truncated = start + "<IsTruncated>true</IsTruncated>";
  for (const std::string& body :
       {std::string(), start, truncated + "</ListBucketResult>",
        truncated + "<NextContinuationToken>t</NextContinuationToken></ListBucketResult>"}) {
    const MockS3 server(Script{{200, body}});
    EXPECT_TRUE(Connect().List("").Is(ErrorCode::kUnavailable)) << body;
  }
  const MockS3 server(Script{{200, start}, {200, start + "</ListBucketResult>"}});
  EXPECT_THAT(Connect().Names(""), ElementsAre("a"));
}

TEST(S3, DeleteFailsIfOneKeyFailsInsideA200) {
  const MockS3 server(Script{
      {200, "<DeleteResult>" + Response::Failure(0, "AccessDenied").body + "</DeleteResult>"}});
  EXPECT_THAT(Message(Connect().Delete({"a", "b"})), HasSubstr("s3:DeleteObject"));
}

}  // namespace
}  // namespace varve
