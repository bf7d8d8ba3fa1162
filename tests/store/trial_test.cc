#include <set>

#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using Request = MockS3::Request;
using Response = MockS3::Response;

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

  std::string Verdict(const Judge& judge) {
    const auto answer = [&](const Request& request) {
      const std::string key = request.target.substr(std::string_view("/bucket").size() + 1);
      if (request.target.find("list-type") != std::string::npos) return Listing();
      if (request.method == "GET") return Response{200, objects_.at(key)};
      if (request.method == "HEAD") return Response{objects_.contains(key) ? head_status_ : 404};
      if (request.method == "POST") {
        deletes_ += request.body;
        std::erase_if(objects_, [&](const auto& object) {
          return request.body.find(object.first) != std::string::npos;
        });
        return Response{};
      }
      Response response = judge(request, objects_.contains(key));
      if (response.status == 200) objects_[key] = request.body;
      return response;
    };
    const MockS3 server([&](const Request& request) {
      Response response = answer(request);
      response.server = name_;
      return response;
    });
    const Variable unsaid("VARVE_S3_SYNCS", "");
    return Message(BlockingStore({.url = "s3://bucket"}).TryOut());
  }

  // A create that was slow is sent twice, and its other copy may land after the delete.
  void TearDown() override {
    for (const auto& [key, bytes] : objects_) EXPECT_THAT(deletes_, HasSubstr(key));
  }

  std::map<std::string, std::string> objects_;
  std::string deletes_;
  int head_status_ = 200;  // For an object that exists.
  std::string name_ = "AmazonS3";
};

TEST_F(Trial, RefusesAServerThatIgnoresTheCondition) {
  EXPECT_THAT(Verdict([](const Request&, bool) { return Response{}; }),
              HasSubstr("ignores create-if-absent"));
}

TEST_F(Trial, RefusesAServerThatRemembersThatANameWasMissing) {
  head_status_ = 404;
  EXPECT_THAT(Verdict([](const Request&, bool exists) { return Honestly(exists); }),
              HasSubstr("is missing after it has been made"));
}

TEST_F(Trial, RefusesAServerThatMisjudgesOneRaceInThirty) {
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
  for (const std::string name : {"MinIO", "SeaweedFS"}) {
    name_ = name;
    EXPECT_THAT(Verdict([](const Request&, bool exists) { return Honestly(exists); }),
                AllOf(HasSubstr(name), HasSubstr("VARVE_S3_SYNCS=yes")));
  }
}

TEST_F(Trial, RefusesServersThatItDoesNotKnow) {
  for (const std::string name : {"nginx", ""}) {
    name_ = name;
    EXPECT_THAT(Verdict([](const Request&, bool exists) { return Honestly(exists); }),
                AllOf(HasSubstr("Amazon S3"), HasSubstr("VARVE_S3_SYNCS=yes")));
  }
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
