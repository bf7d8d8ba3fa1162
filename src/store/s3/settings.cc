#include "store/s3/settings.h"

#include <algorithm>
#include <cctype>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

namespace varve {
namespace {

constexpr std::string_view kLetters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._";

bool IsName(std::string_view text) {
  return !text.empty() && text.find_first_not_of(kLetters) == std::string_view::npos;
}

bool FitsInAHeader(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char c) { return std::isgraph(c) != 0; });
}

std::string_view WithoutFinalSlashes(std::string_view text) {
  return text.substr(0, text.find_last_not_of('/') + 1);
}

Status ParseBucket(std::string_view url, S3Settings& settings) {
  const std::string_view path = WithoutFinalSlashes(url.substr(std::string_view("s3://").size()));
  const size_t slash = path.find('/');
  settings.bucket = path.substr(0, slash);
  if (slash != std::string_view::npos) settings.prefix = fmt::format("{}/", path.substr(slash + 1));
  if (!IsName(settings.bucket)) {
    return MakeError(ErrorCode::kInvalid, "{} names no bucket: give s3://bucket/prefix",
                     Quoted(url));
  }
  if (settings.bucket.ends_with("--x-s3")) {
    return MakeError(ErrorCode::kInvalid,
                     "{} is an S3 Express directory bucket, which cannot list keys in order: use a "
                     "general purpose bucket",
                     settings.bucket);
  }
  return kOk;
}

Status ParseCredentials(const S3Settings::Environment& environment, S3Settings& settings) {
  settings.access_key = environment("AWS_ACCESS_KEY_ID");
  settings.secret_key = environment("AWS_SECRET_ACCESS_KEY");
  settings.session_token = environment("AWS_SESSION_TOKEN");
  if (settings.access_key.empty() || settings.secret_key.empty()) {
    return Error{ErrorCode::kInvalid,
                 "an s3:// store needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to be set"};
  }
  if (!FitsInAHeader(settings.access_key + settings.session_token)) {
    return Error{ErrorCode::kInvalid,
                 "AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN holds a space or a control character"};
  }
  settings.region = environment("AWS_REGION");
  if (settings.region.empty()) settings.region = environment("AWS_DEFAULT_REGION");
  if (settings.region.empty()) settings.region = "us-east-1";
  if (IsName(settings.region)) return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "AWS_REGION or AWS_DEFAULT_REGION is {}, not a region such as eu-west-1",
                   Quoted(settings.region));
}

std::string_view AmazonsDomain(std::string_view region) {
  std::string_view domain = "amazonaws.com";
  for (const auto& [start, own] : {std::pair{"cn-", "amazonaws.com.cn"},
                                   {"eusc-", "amazonaws.eu"},
                                   {"us-iso-", "c2s.ic.gov"},
                                   {"us-isob-", "sc2s.sgov.gov"},
                                   {"us-isof-", "csp.hci.ic.gov"},
                                   {"eu-isoe-", "cloud.adc-e.uk"}}) {
    if (region.starts_with(start)) domain = own;
  }
  return domain;
}

// Such as s3.REGION, s3-fips.dualstack.REGION or bucket.ID.s3.REGION.vpce, in Amazon's domain. Its
// customers' machines and balancers have names in that domain too.
bool IsAmazonsS3(const std::string& host, const std::string& region) {
  const std::string name = absl::AsciiStrToLower(host.substr(0, host.find(':')));
  absl::string_view rest = name;
  const auto take = [&rest](std::string_view labels) {
    return absl::ConsumeSuffix(&rest, fmt::format(".{}", labels));
  };
  if (!take(AmazonsDomain(region))) return false;
  for (const char* optional : {"vpce", region.c_str(), "dualstack"}) take(optional);
  const absl::string_view service = rest.substr(rest.rfind('.') + 1);
  return service == "s3" || absl::StartsWith(service, "s3-");
}

Result<bool> ParseYesOrNo(const S3Settings::Environment& environment, const char* name) {
  const std::string word = environment(name);
  bool yes = false;
  if (word.empty() || absl::SimpleAtob(word, &yes)) return yes;
  return MakeError(ErrorCode::kInvalid, "{} is {}, not yes or no", name, Quoted(word));
}

Status ParseEndpoint(std::string_view endpoint, S3Settings& settings) {
  const size_t separator = endpoint.find("://");
  if (separator != std::string_view::npos) {
    settings.scheme = endpoint.substr(0, separator);
    settings.host = WithoutFinalSlashes(endpoint.substr(separator + 3));
  }
  if ((settings.scheme == "http" || settings.scheme == "https") && !settings.host.empty() &&
      FitsInAHeader(settings.host) && settings.host.find_first_of("/?#@") == std::string::npos) {
    return kOk;
  }
  return MakeError(ErrorCode::kInvalid,
                   "AWS_ENDPOINT_URL is {}, not an endpoint such as https://host:9000",
                   Quoted(endpoint));
}

}  // namespace

Result<S3Settings> S3Settings::Parse(std::string_view url, const Environment& environment) {
  S3Settings settings{.ca_file = environment("AWS_CA_BUNDLE")};
  RETURN_IF_ERROR(ParseBucket(url, settings));
  RETURN_IF_ERROR(ParseCredentials(environment, settings));

  ASSIGN_OR_RETURN(settings.server_syncs, ParseYesOrNo(environment, "VARVE_S3_SYNCS"));
  ASSIGN_OR_RETURN(settings.said_to_be_amazons, ParseYesOrNo(environment, "VARVE_S3_IS_AMAZON"));

  std::string endpoint = environment("AWS_ENDPOINT_URL");
  std::string addressing = environment("VARVE_S3_ADDRESSING");
  if (addressing.empty()) {
    // Amazon's certificate does not cover a bucket's name with a dot in it.
    const bool dotted = settings.bucket.find('.') != std::string::npos;
    addressing = endpoint.empty() && !dotted ? "virtual" : "path";
  }
  if (endpoint.empty()) {
    endpoint = fmt::format("https://s3.{}.{}", settings.region, AmazonsDomain(settings.region));
  }
  RETURN_IF_ERROR(ParseEndpoint(endpoint, settings));

  settings.server_host = settings.host;
  settings.host_is_amazons = IsAmazonsS3(settings.host, settings.region);
  if (addressing == "virtual") {
    settings.host = settings.bucket + '.' + settings.host;
  } else if (addressing == "path") {
    settings.bucket_path = '/' + settings.bucket;
  } else {
    return MakeError(ErrorCode::kInvalid, "VARVE_S3_ADDRESSING is {}, not path or virtual",
                     Quoted(addressing));
  }
  return settings;
}

}  // namespace varve
