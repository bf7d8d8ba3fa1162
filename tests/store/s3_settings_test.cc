// What the S3 client makes of its settings, with no server: hosts, signatures and kinds of server.

#include "store/s3/answer.h"
#include "store/s3/signer.h"
#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;

Result<S3Settings> Parse(std::string_view url, std::map<std::string, std::string> variables = {}) {
  variables.insert({{"AWS_ACCESS_KEY_ID", "key"}, {"AWS_SECRET_ACCESS_KEY", "secret"}});
  return S3Settings::Parse(url, [&](const char* name) { return variables[name]; });
}

std::string UrlOf(const Result<S3Settings>& settings) {
  return Sign(*settings, {}, {.method = "GET", .key = settings->prefix + "cluster"}, {}).url;
}

TEST(S3Settings, AddressingFollowsTheEndpointAndTheBucketsName) {
  EXPECT_EQ(UrlOf(Parse("s3://b/x/y/", {{"AWS_REGION", "eu-west-1"}})),
            "https://b.s3.eu-west-1.amazonaws.com/x/y/cluster");
  EXPECT_EQ(UrlOf(Parse("s3://b.c")), "https://s3.us-east-1.amazonaws.com/b.c/cluster");
  EXPECT_EQ(UrlOf(Parse("s3://b/a b", {{"AWS_ENDPOINT_URL", "http://127.0.0.1:9000/"}})),
            "http://127.0.0.1:9000/b/a%20b/cluster");
  EXPECT_EQ(UrlOf(Parse("s3://b", {{"AWS_ENDPOINT_URL", "https://localhost"},
                                   {"VARVE_S3_ADDRESSING", "virtual"}})),
            "https://b.localhost/cluster");
}

TEST(S3Settings, TheDefaultRegionAndItsPartitionChooseTheHost) {
  EXPECT_EQ(UrlOf(Parse("s3://b", {{"AWS_DEFAULT_REGION", "cn-north-1"}})),
            "https://b.s3.cn-north-1.amazonaws.com.cn/cluster");
  EXPECT_EQ(Parse("s3://b", {{"AWS_DEFAULT_REGION", "x"}, {"AWS_REGION", "y"}})->region, "y");
}

TEST(S3Settings, AmazonsEndpointVariablesChooseTheHost) {
  std::map<std::string, std::string> set = {{"AWS_USE_FIPS_ENDPOINT", "true"}};
  EXPECT_EQ(UrlOf(Parse("s3://b", set)), "https://b.s3-fips.us-east-1.amazonaws.com/cluster");
  set["AWS_USE_DUALSTACK_ENDPOINT"] = "true";
  EXPECT_EQ(Parse("s3://b", set)->host, "b.s3-fips.dualstack.us-east-1.amazonaws.com");
  EXPECT_TRUE(Parse("s3://b", set)->host_is_amazons);
  set = {{"AWS_ENDPOINT_URL", "http://all"}, {"AWS_ENDPOINT_URL_S3", "http://own"}};
  EXPECT_EQ(UrlOf(Parse("s3://b", set)), "http://own/b/cluster");
  set["AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"] = "true";
  EXPECT_EQ(Parse("s3://b", set)->host, "b.s3.us-east-1.amazonaws.com");
}

ServerKind KindOf(const std::string& name, std::map<std::string, std::string> variables) {
  variables.emplace("AWS_REGION", "eu-west-1");
  HttpResponse response;
  response.server = name;
  return S3Answer::Read(*Parse("s3://b", variables), {.method = "HEAD"}, response).server_kind;
}

TEST(S3Answer, IsAmazonsOnlyByItsHostAndItsName) {
  EXPECT_EQ(KindOf("AmazonS3", {}), ServerKind::kAmazon);
  EXPECT_EQ(KindOf("AmazonS3", {{"AWS_REGION", "cn-north-1"}}), ServerKind::kAmazon);
  EXPECT_EQ(KindOf("nginx", {}), ServerKind::kOther);
  const auto kind_at = [](const std::string& host) {
    return KindOf("AmazonS3", {{"AWS_ENDPOINT_URL", "https://" + host}});
  };
  for (const char* host : {"s3.amazonaws.com", "S3.eu-west-1.amazonaws.com:443",
                           "s3-fips.dualstack.eu-west-1.amazonaws.com",
                           "bucket.vpce-1a2b.s3.eu-west-1.vpce.amazonaws.com"}) {
    EXPECT_EQ(kind_at(host), ServerKind::kAmazon) << host;
  }
  for (const char* host :
       {"127.0.0.1:9000", "s3", "s3.amazonaws.com.example", "s3.notamazonaws.com",
        "ec2-1-2-3-4.eu-west-1.compute.amazonaws.com", "s3-fake-1.eu-west-1.elb.amazonaws.com",
        "s3-fake-1.elb.eu-west-1.amazonaws.com"}) {
    EXPECT_EQ(kind_at(host), ServerKind::kOther) << host;
  }
}

TEST(S3Answer, IsAmazonsByTheOperatorsWordUnlessItIsKnownForAnother) {
  const std::map<std::string, std::string> said = {{"AWS_ENDPOINT_URL", "http://proxy"},
                                                   {"VARVE_S3_IS_AMAZON", "yes"}};
  EXPECT_EQ(KindOf("nginx", said), ServerKind::kAmazon);
  EXPECT_EQ(KindOf("MinIO", said), ServerKind::kMinio);
  EXPECT_EQ(KindOf("SeaweedFS 30GB 4.18", said), ServerKind::kSeaweedFs);
}

TEST(S3Answer, MiniosOwnApiCanRejectAKey) {
  const auto rejects = [](const char* body) {
    return S3Answer::Read(*Parse("s3://b"), {.method = "GET", .server_path = "/minio/admin"},
                          HttpResponse{403, Bytes(body)})
        .rejects_key();
  };
  EXPECT_TRUE(rejects(R"({"Code":"InvalidAccessKeyId"})"));
  EXPECT_FALSE(rejects(R"({"Code":"AccessDenied"})"));
  EXPECT_FALSE(rejects("<html>"));
}

TEST(S3Settings, BadSettingsAreNamed) {
  EXPECT_THAT(Message(Parse("s3://")), HasSubstr("names no bucket"));
  EXPECT_THAT(Message(Parse("s3://b--usw2-az1--x-s3")), HasSubstr("directory bucket"));
  const std::map<std::string, std::string> bad = {{"AWS_SECRET_ACCESS_KEY", ""},
                                                  {"AWS_SESSION_TOKEN", "a\r\nb"},
                                                  {"AWS_REGION", "a/b"},
                                                  {"AWS_ENDPOINT_URL", "localhost:9000"},
                                                  {"VARVE_S3_SYNCS", "maybe"},
                                                  {"VARVE_S3_ADDRESSING", "both"},
                                                  {"VARVE_S3_IS_AMAZON", "perhaps"}};
  for (const auto& [name, value] : bad) {
    EXPECT_THAT(Message(Parse("s3://b", {{name, value}})), HasSubstr(name));
  }
}

TEST(S3Signer, MatchesAmazonsWorkedExamples) {
  const S3Settings settings{.host = "examplebucket.s3.amazonaws.com", .region = "us-east-1"};
  const S3Key key{"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"};
  const Timestamp then = Timestamp{} + 1'369'353'600s;
  const S3Request get{.method = "GET", .key = "test.txt", .headers = {{"range", "bytes=0-9"}}};
  EXPECT_THAT(
      Sign(settings, key, get, then).headers,
      Contains(EndsWith("f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41")));
  const S3Request list{.method = "GET", .query = {{"max-keys", "2"}, {"prefix", "J"}}};
  EXPECT_THAT(
      Sign(settings, key, list, then).headers,
      Contains(EndsWith("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7")));
}

}  // namespace
}  // namespace varve
