// Each source of keys, against mocks on loopback. Amazon's own addresses are only ever compared.
#include <atomic>
#include <fstream>

#include <absl/time/clock.h>

#include "store/s3/keys/fetch.h"
#include "store/s3/settings.h"
#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using Request = MockS3::Request;
using Response = MockS3::Response;
using Script = std::vector<Response>;

std::string KeyJson(const std::string& id, absl::Duration life, const char* token_field = "Token") {
  return fmt::format(
      R"({{"Version":1,"AccessKeyId":"{0}","SecretAccessKey":"hush","{1}":"hush-{0}",)"
      R"("Expiration":"{2}"}})",
      id, token_field, absl::FormatTime(absl::Now() + life, absl::UTCTimeZone()));
}

std::string UrlOf(const MockS3& server) {
  return fmt::format("http://127.0.0.1:{}", server.port());
}

class KeySources : public testing::Test {
 protected:
  KeySources() { std::filesystem::create_directory(home_ / ".aws"); }

  std::string Write(const char* name, std::string_view text) {
    std::ofstream(home_ / name) << text;
    return home_ / name;
  }
  Result<S3Settings> Parse() {
    return S3Settings::Parse("s3://b", [this](const char* name) { return set_[name]; });
  }
  template <typename Way>
  Way Chosen() {
    return std::get<Way>(Parse()->keys->source().way);
  }
  // The key's three parts, or the error.
  std::string Fetch() {
    const Result<S3Settings> settings = Parse();
    if (!settings.ok()) return Message(settings);
    const Result<S3Key> key = FetchKey(settings->keys->source(), "", {});
    return key.ok() ? fmt::format("{} {} {}", key->id, key->secret, key->token) : Message(key);
  }

  TemporaryDirectory home_;
  std::map<std::string, std::string> set_ = {{"HOME", home_.path()}};
};

TEST_F(KeySources, AreTriedInAmazonsOrder) {
  EXPECT_THAT(Message(Parse()), HasSubstr("needs a key"));
  const auto name = [this] { return Parse()->keys->source().name; };
  set_["AWS_EC2_METADATA_SERVICE_ENDPOINT"] = "http://127.0.0.1:1";
  EXPECT_EQ(name(), "the instance's endpoint");
  set_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = "http://127.0.0.1:1";
  EXPECT_EQ(name(), "the container's endpoint");
  Write(".aws/config", "[default]\ncredential_process = false");
  EXPECT_THAT(name(), HasSubstr("credential_process"));
  Write(".aws/credentials", "[default]\naws_access_key_id = a");
  EXPECT_EQ(name(), "the profile " + Quoted("default"));
  set_["AWS_WEB_IDENTITY_TOKEN_FILE"] = "token";
  EXPECT_THAT(Message(Parse()), HasSubstr("AWS_ROLE_ARN"));
  set_["AWS_ROLE_ARN"] = "role";
  EXPECT_EQ(name(), "web identity");
  set_["AWS_ACCESS_KEY_ID"] = "id";
  EXPECT_THAT(Message(Parse()), HasSubstr("or neither"));
  set_["AWS_SECRET_ACCESS_KEY"] = "secret";
  EXPECT_EQ(Chosen<S3Key>().id, "id");
}

TEST_F(KeySources, HaveAmazonsAddressesByDefault) {
  set_["VARVE_S3_INSTANCE_ROLE"] = "yes";
  EXPECT_EQ(Chosen<InstanceEndpoint>().url, "http://169.254.169.254");
  set_["AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE"] = "ipv6";
  EXPECT_EQ(Chosen<InstanceEndpoint>().url, "http://[fd00:ec2::254]");
  set_["AWS_EC2_METADATA_DISABLED"] = "true";
  EXPECT_THAT(Message(Parse()), HasSubstr("without AWS_EC2_METADATA_DISABLED"));
  set_["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"] = "/v2/a";
  EXPECT_EQ(Chosen<ContainerEndpoint>().url, "http://169.254.170.2/v2/a");
  set_["AWS_WEB_IDENTITY_TOKEN_FILE"] = set_["AWS_ROLE_ARN"] = "a";
  EXPECT_EQ(Chosen<WebIdentity>().url, "https://sts.us-east-1.amazonaws.com");
  set_["AWS_USE_FIPS_ENDPOINT"] = "true";
  EXPECT_EQ(Chosen<WebIdentity>().url, "https://sts-fips.us-east-1.amazonaws.com");
  set_["AWS_REGION"] = "us-gov-east-1";
  EXPECT_EQ(Chosen<WebIdentity>().url, "https://sts.us-gov-east-1.amazonaws.com");
  set_["AWS_USE_DUALSTACK_ENDPOINT"] = "true";
  EXPECT_EQ(Chosen<WebIdentity>().url, "https://sts-fips.us-gov-east-1.api.aws");
  set_["AWS_ENDPOINT_URL"] = "http://all";
  EXPECT_EQ(Chosen<WebIdentity>().url, "http://all");
}

TEST_F(KeySources, AContainersEndpointIsLocalOrEncrypted) {
  for (const char* url : {"http://localhost/a", "http://127.0.0.2:80", "http://[::1]:80/a",
                          "http://169.254.170.23/v1/credentials", "https://keys.invalid/a"}) {
    set_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = url;
    EXPECT_TRUE(Parse().ok()) << url;
  }
  for (const char* url : {"http://keys.invalid/a", "http://127.0.0.1.invalid/", "file:///a",
                          "http://localhost@keys.invalid/", "http://localhost:1@keys.invalid"}) {
    set_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = url;
    EXPECT_THAT(Message(Parse()), HasSubstr("must be https")) << url;
  }
}

TEST_F(KeySources, AProfileComesFromBothFiles) {
  Write(".aws/config",
        "# comment\r\n[default]\r\nregion=a\r\n[ profile  \"p\" ] ; comment\nREGION = eu-west-1\n"
        "s3 =\n  region = nested\naws_access_key_id=other\naws_session_token=other\n"
        "services = own\n[services own]\ns3 =\n  endpoint_url = http://own:1\n");
  Write(".aws/credentials", "[p]\n  aws_access_key_id = id\n  aws_secret_access_key = a=b:c#\n");
  set_["AWS_PROFILE"] = "p";
  EXPECT_EQ(Fetch(), "id a=b:c# ");
  EXPECT_EQ(Parse()->region, "eu-west-1");
  EXPECT_EQ(Parse()->host, "own:1");
  set_["AWS_ENDPOINT_URL"] = "http://all";
  EXPECT_EQ(Parse()->host, "all");
  set_["AWS_ACCESS_KEY_ID"] = set_["AWS_SECRET_ACCESS_KEY"] = "a";
  EXPECT_EQ(Parse()->region, "us-east-1");
}

TEST_F(KeySources, AProfileThatCannotServeIsNotPassedOver) {
  set_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = "http://127.0.0.1:1";
  set_["AWS_PROFILE"] = "p";
  EXPECT_THAT(Message(Parse()), HasSubstr("AWS_PROFILE"));
  set_["AWS_CONFIG_FILE"] = Write("own", "[profile p]\nrole_arn = a\nsource_profile = b");
  EXPECT_THAT(Message(Parse()), HasSubstr("export-credentials --profile p"));
  Write("own", "[profile p]\nhush");
  EXPECT_THAT(Message(Parse()), AllOf(HasSubstr("line 2"), Not(HasSubstr("hush"))));
}

TEST_F(KeySources, AProcessPrintsTheKey) {
  const auto run = [this](const std::string& command) {
    Write(".aws/config", "[default]\ncredential_process = " + command);
    return Fetch();
  };
  const std::string file = Write("a key", KeyJson("id", absl::Hours(1), "SessionToken"));
  EXPECT_EQ(run(fmt::format("cat \"{}\"", file)), "id hush hush-id");
  for (const auto& [command, cause] : std::map<std::string, std::string>{
           {"echo hush; echo hush >&2; exit 3", "exited with 3"},
           {"echo hush", "no JSON"},
           {"yes hush", "over 64 KiB"},
           {R"(echo '{"Version":1,"AccessKeyId":7,"SecretAccessKey":"hush"}')", "no whole key"},
           {R"(echo '{"Version":1,"AccessKeyId":"a","SecretAccessKey":"b","Expiration":"hush"}')",
            "no date"}}) {
    EXPECT_THAT(run(command), AllOf(HasSubstr(cause), Not(HasSubstr("hush"))));
  }
}

TEST_F(KeySources, AProcessThatHangsDoesNotHoldUpTheExit) {
  const std::string began = home_ / "began";
  auto keeper = std::make_unique<KeyKeeper>(
      KeySource{"it",
                KeyProcess{fmt::format("echo $$ >{0}.new; mv {0}.new {0}; sleep 900", began)}},
      "");
  const Future<Status> replaced = keeper->Replace(nullptr);
  std::string pid;
  ASSERT_TRUE(Eventually([&] { return static_cast<bool>(std::ifstream(began) >> pid); }));
  keeper.reset();
  EXPECT_FALSE(std::filesystem::exists("/proc/" + pid));
}

TEST_F(KeySources, StsGivesAKeyForTheTokenThatIsInItsFileNow) {
  const MockS3 sts(Script{
      {200,
       "<AssumeRoleWithWebIdentityResponse xmlns='https://sts.amazonaws.com/doc/2011-06-15/'>"
       "<AssumeRoleWithWebIdentityResult><Credentials><SessionToken>t</SessionToken>"
       "<SecretAccessKey>s</SecretAccessKey><Expiration>2014-10-24T23:00:23Z</Expiration>"
       "<AccessKeyId>id</AccessKeyId></Credentials></AssumeRoleWithWebIdentityResult>"
       "</AssumeRoleWithWebIdentityResponse>"},
      {400,
       "<ErrorResponse><Error><Code>InvalidIdentityToken</Code><Message>hush is bad</Message>"
       "</Error></ErrorResponse>"}});
  set_["AWS_ENDPOINT_URL_STS"] = UrlOf(sts);
  set_["AWS_ROLE_ARN"] = "arn:aws:iam::1:role/a";
  set_["AWS_WEB_IDENTITY_TOKEN_FILE"] = Write("token", "a+b\n");
  EXPECT_EQ(Fetch(), "id s t");
  const Request request = sts.requests().at(0);
  EXPECT_EQ(request.headers.at("content-type"), "application/x-www-form-urlencoded");
  EXPECT_EQ(request.body,
            "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn=arn%3Aaws%3Aiam%3A%3A1%3A"
            "role%2Fa&RoleSessionName=varve&WebIdentityToken=a%2Bb");
  Write("token", "hush");
  EXPECT_THAT(Fetch(), AllOf(HasSubstr("InvalidIdentityToken"), Not(HasSubstr("hush"))));
}

TEST_F(KeySources, AContainersEndpointGetsItsTokenAndNoProxyDoes) {
  const MockS3 proxy(Script{{502}});
  const MockS3 agent(Script{{200, KeyJson("id", absl::Hours(1))},
                            {.status = 302, .body = "hush", .headers = {{"location", "/else"}}}});
  const Variable proxied("http_proxy", UrlOf(proxy));
  const Variable everything("no_proxy", "");
  set_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = UrlOf(agent) + "/hush";
  set_["AWS_CONTAINER_AUTHORIZATION_TOKEN"] = "Basic a";
  EXPECT_EQ(Fetch(), "id hush hush-id");
  set_["AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"] = Write("token", "b\n");
  EXPECT_THAT(Fetch(), AllOf(HasSubstr("HTTP 302"), Not(HasSubstr("hush"))));
  ASSERT_EQ(agent.requests().size(), 2);
  EXPECT_EQ(agent.requests()[0].headers.at("authorization"), "Basic a");
  EXPECT_EQ(agent.requests()[1].headers.at("authorization"), "b");
  EXPECT_EQ(proxy.connections(), 0);
}

TEST_F(KeySources, AnInstanceIsAskedWithASessionsToken) {
  const MockS3 service([](Request request) -> Response {
    if (request.method == "PUT" && request.target == "/latest/api/token" &&
        request.headers.contains("x-aws-ec2-metadata-token-ttl-seconds")) {
      return {200, "session=="};
    }
    if (request.headers["x-aws-ec2-metadata-token"] != "session==") return {401};
    const std::string roles = "/latest/meta-data/iam/security-credentials/";
    if (request.target == roles) return {200, "a@role\n"};
    return {request.target == roles + "a@role" ? 200 : 404, KeyJson("id", absl::Hours(6))};
  });
  set_["AWS_EC2_METADATA_SERVICE_ENDPOINT"] = UrlOf(service) + "/";
  EXPECT_EQ(Fetch(), "id hush hush-id");
}

TEST(KeyKeeper, ComesBackWellBeforeTheExpiry) {
  EXPECT_EQ(KeyKeeper::PauseAfterFetch(6h, true), 10min);
  EXPECT_EQ(KeyKeeper::PauseAfterFetch(15min, true), 450s);
  EXPECT_EQ(KeyKeeper::PauseAfterFetch(15min, false), 10s);
  EXPECT_EQ(KeyKeeper::PauseAfterFetch(1ms, true), 1s);
  EXPECT_EQ(KeyKeeper::PauseAfterFetch(-1h, true), 10s);
}

// A container's endpoint, and a store that takes only the keys from `oldest_` on.
class RenewedKey : public testing::Test {
 protected:
  Response Answer(const Request& request) {
    if (request.target == "/key") {
      ++fetches_;
      return {source_status_, KeyJson(std::to_string(newest_), absl::Seconds(life_s_.load()))};
    }
    const int used = std::stoi(request.headers.at("x-amz-security-token").substr(5));
    if (used >= oldest_) return {200, request.method == "GET" ? std::to_string(used) : ""};
    return Response::Failure(400, "ExpiredToken");
  }

  std::atomic<int> source_status_ = 200;
  std::atomic<int> life_s_ = 3600;
  std::atomic<int> newest_ = 1;
  std::atomic<int> oldest_ = 1;
  std::atomic<int> fetches_ = 0;
  MockS3 server_{std::bind_front(&RenewedKey::Answer, this)};
  Variable id_{"AWS_ACCESS_KEY_ID", ""};
  Variable secret_{"AWS_SECRET_ACCESS_KEY", ""};
  Variable identity_{"AWS_WEB_IDENTITY_TOKEN_FILE", ""};
  Variable profile_{"AWS_PROFILE", ""};
  Variable config_{"AWS_CONFIG_FILE", "/dev/null"};
  Variable credentials_{"AWS_SHARED_CREDENTIALS_FILE", "/dev/null"};
  Variable relative_{"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", ""};
  Variable full_{"AWS_CONTAINER_CREDENTIALS_FULL_URI", UrlOf(server_) + "/key"};
  BlockingStore store_{{.url = "s3://bucket"}};
};

TEST_F(RenewedKey, ComesWithoutARefusalAndOutlastsItsSource) {
  life_s_ = 2;
  EXPECT_EQ(store_.Text("a"), "1");
  source_status_ = 500;
  const uint64_t failures = CounterTotal("store_key_failures");
  ASSERT_TRUE(Eventually([&] { return CounterTotal("store_key_failures") > failures; }));
  EXPECT_EQ(store_.Text("a"), "1");
  newest_ = 2;
  source_status_ = 200;
  EXPECT_TRUE(Eventually([&] { return store_.Text("a") == "2"; }));
}

TEST_F(RenewedKey, IsFetchedOnceForAllChannelsWhenTheOldOneIsRefused) {
  EXPECT_EQ(store_.Text("a"), "1");
  oldest_ = newest_ = 2;
  std::vector<Future<Result<Bytes>>> gets;
  for (const Lane lane : {Lane::kLog, Lane::kClient, Lane::kBulk}) {
    for (int i = 0; i < 10; ++i) gets.push_back(store_.async().Get("a", {.lane = lane}));
  }
  EXPECT_EQ(Message(store_.CreateOnce("claim", "bytes")), "OK");
  for (auto& get : gets) EXPECT_EQ(Message(store_.Wait(std::move(get))), "OK");
  EXPECT_EQ(fetches_, 2);
  oldest_ = newest_ = 3;
  EXPECT_EQ(store_.Look("a"), "present");
  EXPECT_EQ(store_.async().TakeRefusal(), Refusal::kNone);
}

TEST_F(RenewedKey, ThatIsRefusedTooIsBlamedOnItsSource) {
  oldest_ = 2;
  EXPECT_THAT(store_.Text("a"),
              AllOf(HasSubstr("the container's endpoint is wrong"), Not(HasSubstr("hush"))));
  EXPECT_EQ(store_.async().TakeRefusal(), Refusal::kKey);
}

TEST_F(RenewedKey, ThatIsWithheldIsARefusalAndOneThatIsDelayedIsAnOutage) {
  source_status_ = 403;
  EXPECT_THAT(store_.Text("a"), HasSubstr("cannot get a key from the container's endpoint"));
  EXPECT_EQ(store_.async().TakeRefusal(), Refusal::kKey);
  EXPECT_EQ(store_.async().lapses(), 0);
  source_status_ = 503;
  EXPECT_THAT(Message(store_.CreateOnce("a", "b")), HasSubstr("HTTP 503"));
  EXPECT_EQ(store_.async().TakeRefusal(), Refusal::kNone);
  EXPECT_EQ(store_.async().lapses(), 1);
}

}  // namespace
}  // namespace varve
