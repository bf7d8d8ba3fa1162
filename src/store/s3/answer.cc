#include "store/s3/answer.h"

#include <algorithm>
#include <initializer_list>

#include <absl/strings/match.h>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

namespace varve {
namespace {

// Our own code for a body that is not what S3 sends.
constexpr const char* kNotS3 = "NotS3";
// Our own codes for a key's source that refuses, and for one that may only be away.
constexpr const char* kKeyWithheld = "KeyWithheld";
constexpr const char* kKeyDelayed = "KeyDelayed";

bool IsOneOf(std::string_view code, std::initializer_list<std::string_view> codes) {
  return std::ranges::find(codes, code) != codes.end();
}

// A full disk is a 507. MinIO's quota is a 400, and Ceph's a 403. When MinIO's disk fills part
// way through an upload, it may pass on the system's words in a 500.
bool IsFull(const S3Answer& answer) {
  return answer.http.status == 507 || answer.drives_lack_room ||
         (MayBeMinio(answer.server_kind) &&
          absl::StrContains(answer.message, "no space left on device")) ||
         IsOneOf(answer.code, {"XMinioAdminBucketQuotaExceeded", "QuotaExceeded"});
}

bool TokenIsBad(std::string_view code) {
  return IsOneOf(code, {"ExpiredToken", "InvalidToken", "InvalidTokenId", "TokenRefreshRequired"});
}
bool KeyIsBad(std::string_view code) {
  return TokenIsBad(code) || IsOneOf(code, {"InvalidAccessKeyId", "SignatureDoesNotMatch"});
}
bool BucketIsMissing(std::string_view code) {
  return IsOneOf(code, {"NoSuchBucket", "InvalidBucketName"});
}
bool RegionIsWrong(std::string_view code) {
  return IsOneOf(code,
                 {"PermanentRedirect", "TemporaryRedirect", "IllegalLocationConstraintException",
                  "AuthorizationHeaderMalformed", "InvalidRegion"});
}

std::string Advice(const S3Answer& answer, const S3Settings& settings) {
  const std::string& code = answer.code;
  const std::string endpoint = settings.scheme + "://" + settings.host;
  if (answer.http.status == 0) {
    return fmt::format("cannot reach the endpoint {} (AWS_ENDPOINT_URL)", endpoint);
  }
  if (const std::string& source = settings.keys->source().name; KeyIsBad(code) && !source.empty()) {
    return fmt::format("the key from {} is wrong or has expired", source);
  }
  if (code == "InvalidAccessKeyId") return "the access key is unknown (AWS_ACCESS_KEY_ID)";
  if (code == "SignatureDoesNotMatch") return "the secret key is wrong (AWS_SECRET_ACCESS_KEY)";
  if (TokenIsBad(code)) return "the session token is wrong or has expired (AWS_SESSION_TOKEN)";
  if (BucketIsMissing(code)) {
    return fmt::format("there is no bucket {} at {}", settings.bucket, endpoint);
  }
  if (RegionIsWrong(code) && !answer.http.region.empty()) {
    return fmt::format(
        "the bucket is in the region {}: put that in AWS_REGION, and in any AWS_ENDPOINT_URL",
        Quoted(answer.http.region));
  }
  if (RegionIsWrong(code)) {
    return fmt::format("the bucket is not in the region {} (AWS_REGION)", settings.region);
  }
  if (IsFull(answer)) return "the store has no room";
  // MinIO blames the body for any write that fails.
  if (code == "IncompleteBody") return "the upload was cut short, or the store's disk failed it";
  if (code == "AccessDenied" && absl::StrContains(answer.message, "explicit deny")) {
    return "a policy denies this request. If it demands x-amz-server-side-encryption, which Varve "
           "does not send, exempt this key and rely on the bucket's default encryption";
  }
  if (code == "AccessDenied" && absl::StrContains(answer.message, "kms:")) {
    return "the bucket uses SSE-KMS, so the access key needs kms:GenerateDataKey and kms:Decrypt";
  }
  if (code == "AccessDenied") {
    return "the access key needs s3:GetObject, s3:PutObject, s3:DeleteObject and s3:ListBucket, or "
           "the store's drive is read-only";
  }
  // Its own words blame the rate of requests.
  if (code == "SlowDownRead") {
    return "MinIO has the object on too few working drives to read it, as when an upload was cut "
           "short while a drive is down. Bring that drive back, or replace it";
  }
  // The answer to a HEAD has no body.
  if (code.empty() && answer.http.status == 503) {
    return "the store failed. A MinIO may have the object on a drive that is down. Bring that "
           "drive back, or replace it";
  }
  if (answer.asks_to_slow_down()) return "the store is throttling requests";
  if (answer.spoils_connection()) return "the store gave up waiting for the request";
  if (code == kNotS3 && answer.http.status < 500) {
    return fmt::format("the endpoint {} does not speak S3 (AWS_ENDPOINT_URL)", endpoint);
  }
  return "the store failed";
}

// Amazon's is trusted the most, so a sign of another server outranks the operator's word.
ServerKind KindOf(const HttpResponse& http, const S3Settings& settings) {
  // A proxy that replaces MinIO's name usually passes its own headers.
  if (http.server.starts_with("MinIO") || !http.error_code.empty()) return ServerKind::kMinio;
  if (http.server.starts_with("SeaweedFS")) return ServerKind::kSeaweedFs;
  const bool is_amazons =
      settings.said_to_be_amazons || (settings.host_is_amazons && http.server == "AmazonS3");
  return is_amazons ? ServerKind::kAmazon : ServerKind::kOther;
}

}  // namespace

S3Answer S3Answer::Read(const S3Settings& settings, const S3Request& request,
                        Result<HttpResponse> response) {
  if (!response.ok()) return {.message = response.error().message};
  // MinIO answers so, having done nothing, to the requests that it has frozen when it is stopped.
  if (response->lacks_etag && !request.key.empty() && request.method != "DELETE") {
    return {.message = "it answered 200 with no ETag, as MinIO does for a request that it drops"};
  }
  S3Answer answer{.http = *std::move(response)};
  answer.server_kind = KindOf(answer.http, settings);
  // A key need not be allowed MinIO's own API, so its errors are no refusal of the key.
  if (!request.server_path.empty()) return answer;
  if (request.method == "HEAD") {
    answer.code = answer.http.error_code;
    return answer;
  }
  const Bytes& body = answer.http.body;
  const bool is_get = request.method == "GET";
  const bool is_copy = request.headers.contains("x-amz-copy-source");
  const bool of_setting =
      request.query.contains("lifecycle") || request.query.contains("versioning");
  if (answer.ok() && (of_setting || (is_get ? !request.key.empty() : body.empty() && !is_copy)))
    return answer;

  // Even a 200 can hold an error, or broken XML, and a batched delete's holds one for each key.
  pugi::xml_document document;
  const bool parsed = document.load_buffer(body.data(), body.size());
  const pugi::xml_node deleted = document.child("DeleteResult");
  const pugi::xml_node error = (deleted.empty() ? document.root() : deleted).child("Error");
  pugi::xml_node result = is_get ? document.child("ListBucketResult") : deleted;
  if (is_copy) result = document.child("CopyObjectResult");
  if (!error.child("Code").text().empty()) {
    answer.code = error.child_value("Code");
    answer.message = error.child_value("Message");
  } else if (!answer.ok() || !parsed || result.empty()) {
    answer.code = kNotS3;
  }
  // A key that may not ask for the bucket's settings can still read and write.
  if (of_setting && answer.code == "AccessDenied") answer.code.clear();
  return answer;
}

S3Answer S3Answer::WithoutKey(const Error& error) {
  return {.code = error.code == ErrorCode::kInvalid ? kKeyWithheld : kKeyDelayed,
          .message = error.message};
}

bool S3Answer::passing() const {
  if (ok() || IsFull(*this) || code == kKeyWithheld) return false;
  // A 409 is a race with another request for the same key.
  return http.status == 0 || http.status == 200 || http.status == 408 || http.status == 409 ||
         throttled() || spoils_connection() || (http.status >= 500 && http.status != 501) ||
         IsOneOf(code, {"RequestTimeoutException", "RequestTimeTooSkewed", "IncompleteBody",
                        "PriorRequestNotComplete"});
}

bool S3Answer::may_mean_full() const {
  return MayBeMinio(server_kind) && IsOneOf(code, {"SlowDownWrite", "IncompleteBody"});
}

bool S3Answer::may_mean_lost_directory() const {
  return MayBeMinio(server_kind) && code == "AccessDenied";
}

bool S3Answer::rejects_key() const {
  if (http.status / 100 != 4) return false;
  if (!code.empty()) return KeyIsBad(code);
  // MinIO's own API gives its errors as JSON.
  const auto error = nlohmann::json::parse(http.body.view(), nullptr, /*allow_exceptions=*/false);
  const auto name = error.find("Code");
  return name != error.end() && name->is_string() && KeyIsBad(name->get<std::string>());
}

bool S3Answer::throttled() const { return http.status == 503 || asks_to_slow_down(); }

// Each service behind S3 has its own words, and KMS sends its `ThrottlingException` in a 400.
bool S3Answer::asks_to_slow_down() const {
  return http.status == 429 || absl::StrContains(code, "Throttl") ||
         IsOneOf(code, {"SlowDown", "RequestLimitExceeded", "BandwidthLimitExceeded",
                        "TooManyRequestsException"});
}

// After such a timeout MinIO keeps the connection open, and answers all else on it with a 499.
bool S3Answer::spoils_connection() const { return code == "RequestTimeout" || http.status == 499; }

Refusal S3Answer::refusal() const {
  if (KeyIsBad(code) || IsOneOf(code, {"AccessDenied", kKeyWithheld})) return Refusal::kKey;
  if (RegionIsWrong(code)) return Refusal::kRegion;
  return BucketIsMissing(code) ? Refusal::kBucket : Refusal::kNone;
}

// A proxy may hide MinIO's name, but not that its versions are UUIDs.
bool S3Answer::names_minio_version() const {
  return MayBeMinio(server_kind) && http.version.size() == 36 &&
         std::ranges::count(http.version, '-') == 4;
}

Error S3Answer::Explain(const S3Settings& settings, const S3Request& request) const {
  if (IsOneOf(code, {kKeyWithheld, kKeyDelayed})) return {ErrorCode::kUnavailable, message};
  std::string detail = message;
  if (code == kNotS3) {
    detail = fmt::format("HTTP {} {}", http.status, Quoted(http.body.view()));
  } else if (http.status != 0) {
    detail = fmt::format("HTTP {} {} {}", http.status, Quoted(code), Quoted(message));
  }
  return MakeError(IsFull(*this) ? ErrorCode::kFull : ErrorCode::kUnavailable,
                   "{}: {} s3://{}/{}: {}", Advice(*this, settings), request.method,
                   settings.bucket, request.key, detail);
}

}  // namespace varve
