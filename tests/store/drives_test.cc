#include "store/drives.h"

#include <set>

#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using testing::HasSubstr;
using Request = MockS3::Request;
using Response = MockS3::Response;

constexpr const char* kThreeDrives =
    R"({"Disks": [{"state": "ok"}, {"state": "ok"}, {"state": "ok"}]})";

// What a check of the drives says of a server with this name, whose list of them has this status.
std::string CheckUnlisted(const std::string& name, const Response& health, int list_status) {
  const MockS3 server([&](const Request& request) {
    Response response{request.method == "HEAD" ? 404 : list_status};
    if (request.target == "/minio/health/cluster") response = health;
    response.server = name;
    return response;
  });
  const Variable is_amazon("VARVE_S3_IS_AMAZON", name == "AmazonS3" ? "yes" : "no");
  BlockingStore store({.url = "s3://bucket"});
  EXPECT_EQ(store.Look("a"), "absent");
  return Message(store.Run(store.async().CheckWhole()));
}

Response Health(const char* quorum, int status = 200) {
  return {.status = status, .headers = {{"x-minio-write-quorum", quorum}}};
}

TEST(Drives, NoListIsNotACleanOne) {
  EXPECT_THAT(CheckUnlisted("MinIO", {404}, 404), HasSubstr("let any proxy pass /minio/"));
  EXPECT_THAT(CheckUnlisted("MinIO", {200}, 200), HasSubstr("let any proxy pass /minio/"));
  EXPECT_THAT(CheckUnlisted("nginx", Health("2"), 404), HasSubstr("let any proxy pass /minio/"));
  EXPECT_THAT(CheckUnlisted("nginx", {200}, 403), HasSubstr("admin:StorageInfo"));
  EXPECT_THAT(CheckUnlisted("nginx", {200}, 502), HasSubstr("servers are up"));
}

TEST(Drives, ALoneOneNeedsNoList) {
  EXPECT_EQ(CheckUnlisted("MinIO", Health("1"), 403), "OK");
  EXPECT_THAT(CheckUnlisted("MinIO", Health("1", 503), 403), HasSubstr("are away"));
}

TEST(Drives, AnotherKindOfServerNeedsNoList) {
  for (const int status : {400, 403, 404, Response::kHangUp}) {
    EXPECT_EQ(CheckUnlisted("Ceph", {status}, status), "OK");
  }
}

// How many of the store's objects HealAll asks for. With `goes_down`, all fails from the first
// look.
size_t CountHealed(int objects, bool goes_down) {
  std::string contents;
  for (int i = 0; i < objects; ++i) {
    contents += fmt::format("<Contents><Key>{:05}</Key></Contents>", i);
  }
  const MockS3 server([&, down = false](const Request& request) mutable {
    down = down || (goes_down && request.method == "HEAD");
    Response response{.status = down ? 500 : 200, .server = "MinIO"};
    if (down || request.method == "HEAD") return response;
    response.body = request.target.ends_with("/storageinfo")
                        ? kThreeDrives
                        : fmt::format("<ListBucketResult>{}</ListBucketResult>", contents);
    return response;
  });
  BlockingStore store({.url = "s3://bucket"});
  EXPECT_TRUE(store.List("").ok());
  store.Run(HealAll(store.async()));
  std::set<std::string> asked;
  for (const Request& request : server.requests()) {
    if (request.method == "HEAD") asked.insert(request.target);
  }
  return asked.size();
}

TEST(Drives, ABackupHealsMoreThanItsNewestObjects) {
  EXPECT_EQ(CountHealed(10'010, /*goes_down=*/false), 10'010);
}

TEST(Drives, HealingEndsOnceTheStoreIsDown) { EXPECT_EQ(CountHealed(3, /*goes_down=*/true), 1); }

}  // namespace
}  // namespace varve
