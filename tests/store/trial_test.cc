#include <set>

#include "store/s3/expiry.h"
#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using Request = MockS3::Request;
using Response = MockS3::Response;

constexpr const char* kExpiration =
    R"(expiry-date="Fri, 24 May 2013 00:00:00 GMT", rule-id="tidy-up")";

// A bucket whose creates a test can judge.
class Trial : public testing::Test {
 protected:
  using Judge = std::function<Response(const Request&, bool exists)>;

  static Response Honestly(bool exists) {
    return exists ? Response::Failure(412, "PreconditionFailed") : Response{};
  }

  Response Listing() const {
    std::string contents;
    for (const auto& [key, bytes] : objects_) {
      contents += fmt::format("<Contents><Key>{}</Key></Contents>", key);
    }
    return {200, fmt::format("<ListBucketResult>{}</ListBucketResult>", contents)};
  }

  // The second copy of a slow get may come after the delete.
  Response Object(const std::string& key) const {
    if (!objects_.contains(key)) return Response::Failure(404, "NoSuchKey");
    return {200, objects_.at(key)};
  }

  std::string Verdict() {
    return Verdict([](const Request&, bool exists) { return Honestly(exists); });
  }

  std::string Verdict(const Judge& judge) {
    const auto answer = [&](const Request& request) {
      const std::string key = request.target.substr(std::string_view("/bucket").size() + 1);
      if (request.target.find("list-type") != std::string::npos) return Listing();
      if (request.target.starts_with("/minio/")) return Response{404};
      if (request.target.ends_with("?lifecycle=")) return rules_;
      if (request.target.ends_with("?versioning=")) {
        return std::exchange(first_versioning_, std::nullopt).value_or(versioning_);
      }
      if (request.method == "GET") return Object(key);
      if (request.method == "HEAD") return Response{objects_.contains(key) ? head_status_ : 404};
      if (request.method == "DELETE") return Response{204};
      if (request.method == "POST") {
        deletes_ += request.body;
        std::erase_if(objects_, [&](const auto& object) {
          return request.body.find(object.first) != std::string::npos;
        });
        return Response{};
      }
      Response response = judge(request, objects_.contains(key));
      if (response.status == 200 && !request.body.empty()) objects_[key] = request.body;
      return response;
    };
    const MockS3 server([&](const Request& request) {
      Response response = answer(request);
      response.server = name_;
      return response;
    });
    const Variable syncs("VARVE_S3_SYNCS", said_to_sync_);
    const Variable is_amazon("VARVE_S3_IS_AMAZON", name_ == "AmazonS3" ? said_to_be_amazons_ : "");
    return Message(BlockingStore({.url = "s3://bucket", .tuning = tuning_}).TryOut());
  }

  // A create that was slow is sent twice, and its other copy may land after the delete.
  void TearDown() override {
    for (const auto& [key, bytes] : objects_) EXPECT_THAT(deletes_, HasSubstr(key));
  }

  StoreTuning tuning_;
  std::map<std::string, std::string> objects_;
  Response rules_ = Response::Failure(403, "AccessDenied");
  Response versioning_ = Response::Failure(403, "AccessDenied");
  std::optional<Response> first_versioning_;
  std::string deletes_;
  int head_status_ = 200;  // For an object that exists.
  std::string said_to_sync_;
  std::string said_to_be_amazons_ = "yes";
  std::string name_ = "AmazonS3";
};

TEST_F(Trial, RefusesAServerThatIgnoresTheCondition) {
  EXPECT_THAT(Verdict([](const Request&, bool) { return Response{}; }),
              HasSubstr("ignores create-if-absent"));
}

TEST_F(Trial, RefusesAServerThatRemembersThatANameWasMissing) {
  head_status_ = 404;
  EXPECT_THAT(Verdict(), HasSubstr("is missing after it has been made"));
}

TEST_F(Trial, RefusesAServerThatMisjudgesOneRaceInThirty) {
  // A winner whose second copy was refused first would find the other's bytes, and say it lost.
  tuning_.hedged_bytes = 0;
  std::set<std::string> contested;
  EXPECT_THAT(Verdict([&](const Request& request, bool exists) {
                const bool second = exists && request.body != "second" && request.body != "first" &&
                                    objects_.at(request.target.substr(8)) != request.body &&
                                    contested.insert(request.target).second;
                return second && contested.size() == 30 ? Response{} : Honestly(exists);
              }),
              HasSubstr("racing creates"));
}

TEST_F(Trial, RefusesServersThatAnswerBeforeTheySync) {
  name_ = "MinIO";
  EXPECT_THAT(Verdict(), AllOf(HasSubstr("Run MinIO"), HasSubstr("VARVE_S3_SYNCS=yes")));
}

TEST_F(Trial, RefusesSeaweedFsWhateverItIsSaidToDo) {
  name_ = "SeaweedFS 30GB 4.18";
  for (const char* said : {"", "yes"}) {
    said_to_sync_ = said;
    EXPECT_THAT(Verdict(), AllOf(HasSubstr("SeaweedFS"), Not(HasSubstr("VARVE_S3_SYNCS"))));
  }
}

TEST_F(Trial, RefusesABucketThatWouldExpireWhatItCreates) {
  EXPECT_THAT(Verdict([](const Request&, bool exists) {
                Response response = Honestly(exists);
                if (!exists) response.headers["x-amz-expiration"] = kExpiration;
                return response;
              }),
              AllOf(HasSubstr("lifecycle rule"), HasSubstr("tidy-up")));
}

std::string Rule(std::string_view filter, std::string_view action,
                 std::string_view status = "Enabled") {
  return fmt::format(R"(<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">)"
                     "<Rule><ID>tidy-up</ID><Status>{}</Status><Filter>{}</Filter>{}</Rule></"
                     "LifecycleConfiguration>",
                     status, filter, action);
}

std::string MoveTo(std::string_view storage_class) {
  return fmt::format("<Transition><Days>9</Days><StorageClass>{}</StorageClass></Transition>",
                     storage_class);
}

TEST_F(Trial, RefusesABucketThatWouldArchiveItsObjects) {
  rules_ = {200, Rule("", MoveTo("GLACIER_IR"))};
  EXPECT_EQ(Verdict(), "OK");
  rules_ = {200, Rule("", MoveTo("STANDARD_IA") + MoveTo("DEEP_ARCHIVE"))};
  EXPECT_THAT(Verdict(), AllOf(HasSubstr("would archive"), HasSubstr("tidy-up")));
}

TEST(Lifecycle, OnlyARuleThatCanReachTheStoresObjectsCounts) {
  const auto refuses = [](std::string_view filter, std::string_view status = "Enabled") {
    return !CheckLifecycle(Rule(filter, "<Expiration><Days>9</Days></Expiration>", status), "db/")
                .ok();
  };
  for (const char* prefix : {"", "d", "db/", "db/bl", "db/tables/00"}) {
    EXPECT_TRUE(refuses(fmt::format("<Prefix>{}</Prefix>", prefix))) << prefix;
  }
  for (const char* prefix : {"db2/", "db/logs/", "db/cluster2/", "tables/"}) {
    EXPECT_FALSE(refuses(fmt::format("<And><Prefix>{}</Prefix></And>", prefix))) << prefix;
  }
  EXPECT_FALSE(refuses("", "Disabled"));
  EXPECT_FALSE(refuses("<Tag><Key>a</Key><Value>b</Value></Tag>"));
}

TEST_F(Trial, RefusesAMinioWhoseProxyHidesItsLayout) {
  name_ = "MinIO";
  said_to_sync_ = "yes";
  EXPECT_THAT(Verdict(), HasSubstr("let any proxy pass /minio/"));
}

TEST(ExpirySighting, OutlastsTheTimeBetweenTrialsButNotARemovedRule) {
  ExpirySighting sighting;
  const Instant seen;
  sighting.Note("a", "NotImplemented", seen);
  EXPECT_TRUE(sighting.Check(seen).ok());
  sighting.Note("tables/a", kExpiration, seen);
  sighting.Note("log/b", "", seen + 1s);
  EXPECT_THAT(Message(sighting.Check(seen + 45s)), HasSubstr("tables/a"));
  EXPECT_TRUE(sighting.Check(seen + 2min).ok());
}

TEST_F(Trial, RefusesServersThatItDoesNotKnow) {
  for (const std::string name : {"nginx", ""}) {
    name_ = name;
    EXPECT_THAT(Verdict(), AllOf(HasSubstr("Amazon S3"), HasSubstr("VARVE_S3_SYNCS=yes")));
  }
}

TEST_F(Trial, RefusesAServerThatOnlyCallsItselfAmazons) {
  said_to_be_amazons_ = "";
  EXPECT_THAT(Verdict(), AllOf(HasSubstr("VARVE_S3_IS_AMAZON"), HasSubstr("VARVE_S3_SYNCS=yes")));
}

TEST_F(Trial, RefusesVersionsThatAnUnknownServerKeepsButDoesNotName) {
  const auto naming_versions = [](const Request&, bool exists) {
    Response response = Honestly(exists);
    response.headers["x-amz-version-id"] = "1";
    return response;
  };
  said_to_sync_ = "yes";
  name_ = "nginx";
  EXPECT_EQ(Verdict(), "OK");
  versioning_ = {200,
                 "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"};
  EXPECT_THAT(Verdict(), HasSubstr("Suspend its versioning"));
  EXPECT_EQ(Verdict(naming_versions), "OK");
  name_ = "AmazonS3";
  EXPECT_EQ(Verdict(), "OK");
}

TEST_F(Trial, AsksAgainAboutVersioningIfItsClockWasWrong) {
  said_to_sync_ = "yes";
  name_ = "nginx";
  first_versioning_ = Response::Failure(403, "RequestTimeTooSkewed");
  versioning_ = {200,
                 "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"};
  EXPECT_THAT(Verdict(), HasSubstr("Suspend its versioning"));
}

TEST_F(Trial, OutlastsConflictsThatS3AsksItToRetry) {
  // The first name meets more of them than one request's attempts allow for.
  std::string unlucky;
  int conflicts = 0;
  EXPECT_EQ(Verdict([&](const Request& request, bool exists) {
              if (unlucky.empty() && request.body == "0") unlucky = request.target;
              if (request.target != unlucky || conflicts == 20) return Honestly(exists);
              ++conflicts;
              return Response::Failure(409, "ConditionalRequestConflict");
            }),
            "OK");
  EXPECT_EQ(conflicts, 20);
}

}  // namespace
}  // namespace varve
