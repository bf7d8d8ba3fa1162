// S3 servers on loopback. Each points the AWS variables at itself while it lives.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tests/store/harness.h"

namespace varve {

// Sets an environment variable while it lives.
class Variable {
 public:
  Variable(std::string name, const std::string& value);
  Variable(const Variable&) = delete;
  Variable& operator=(const Variable&) = delete;
  ~Variable();

 private:
  std::string name_;
  std::optional<std::string> previous_;
};

// Every setting of an S3 store, so that none comes from whoever runs the tests.
struct S3Variables {
  static constexpr const char* kAccessKey = "varve-test";
  static constexpr const char* kSecretKey = "varve-test-secret";

  explicit S3Variables(const std::string& url) : endpoint("AWS_ENDPOINT_URL", url) {}

  Variable endpoint;
  Variable own_endpoint{"AWS_ENDPOINT_URL_S3", ""};
  Variable ignores_endpoints{"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", ""};
  Variable access_key{"AWS_ACCESS_KEY_ID", kAccessKey};
  Variable secret_key{"AWS_SECRET_ACCESS_KEY", kSecretKey};
  Variable token{"AWS_SESSION_TOKEN", ""};
  Variable region{"AWS_REGION", ""};
  Variable default_region{"AWS_DEFAULT_REGION", ""};
  Variable unsynced{"VARVE_ACCEPT_NO_JOURNAL", "yes"};
  Variable addressing{"VARVE_S3_ADDRESSING", ""};
  Variable syncs{"VARVE_S3_SYNCS", "yes"};
  Variable is_amazon{"VARVE_S3_IS_AMAZON", ""};
  Variable no_proxy{"no_proxy", "*"};
};

// A real MinIO with an empty bucket named "bucket".
class Minio {
 public:
  // Skips the current test if `minio` is not on PATH, or fails it if CI is "true".
  static void Require();

  explicit Minio(bool https);
  ~Minio();

  std::string certificate() const { return directory_ / "certs/public.crt"; }

 private:
  bool Start(const std::string& address);
  void Stop() const;

  TemporaryDirectory directory_;
  Variable certificate_{"AWS_CA_BUNDLE", certificate()};
  std::optional<S3Variables> variables_;
  pid_t pid_ = 0;
};

// An HTTP server that answers as a test tells it to.
class MockS3 {
 public:
  struct Request {
    std::string method;
    std::string target;
    std::map<std::string, std::string> headers;  // Names in lower case.
    std::string body;
  };

  struct Response {
    static constexpr int kHangUp = -1;
    static constexpr int kStall = -2;

    static Response Failure(int status, std::string_view code);

    int status = 200;
    std::string body;
    std::string date;
    std::string server = "AmazonS3";
    std::map<std::string, std::string> headers = {{"x-amz-request-id", "1"}};
    std::shared_future<void> after;  // If valid, it is held back until then.
  };

  using Handler = std::function<Response(const Request&)>;

  // Port 0 is any that is free.
  explicit MockS3(Handler handler, const char* address = "127.0.0.1", uint16_t port = 0);
  // Gives these responses in turn, and the last one from then on.
  explicit MockS3(std::vector<Response> script);
  ~MockS3();

  uint16_t port() const;
  std::vector<Request> requests() const;
  size_t connections() const;

 private:
  struct Server;

  std::unique_ptr<Server> server_;
  S3Variables variables_;
  // A response's `server` can name MinIO or SeaweedFS in spite of this.
  Variable is_amazon_{"VARVE_S3_IS_AMAZON", "yes"};
};

}  // namespace varve
