#include "store/s3/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

namespace varve {
namespace {

constexpr std::string_view kLetters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._";

bool IsName(std::string_view text) {
  return !text.empty() && text.find_first_not_of(kLetters) == std::string_view::npos;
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

Status ParseRegion(const Environment& environment, S3Settings& settings) {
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

// Which endpoints the operator has asked for, by the variables that AWS's tools read.
class EndpointChoice {
 public:
  static Result<EndpointChoice> Parse(const Environment& environment, const std::string& region) {
    EndpointChoice choice;
    choice.region_ = region;
    ASSIGN_OR_RETURN(const bool fips, ParseYesOrNo(environment, "AWS_USE_FIPS_ENDPOINT"));
    choice.suffix_ = fips ? "-fips" : "";
    ASSIGN_OR_RETURN(choice.dual_stack_, ParseYesOrNo(environment, "AWS_USE_DUALSTACK_ENDPOINT"));
    ASSIGN_OR_RETURN(const bool ignored,
                     ParseYesOrNo(environment, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"));
    if (ignored) return choice;
    const auto given = [&environment](const char* own) {
      return environment(environment(own).empty() ? "AWS_ENDPOINT_URL" : own);
    };
    choice.s3_ = given("AWS_ENDPOINT_URL_S3");
    choice.sts_ = given("AWS_ENDPOINT_URL_STS");
    return choice;
  }

  bool s3_is_given() const { return !s3_.empty(); }

  std::string S3() const {
    if (s3_is_given()) return s3_;
    return fmt::format("https://s3{}{}.{}.{}", suffix_, dual_stack_ ? ".dualstack" : "", region_,
                       AmazonsDomain(region_));
  }

  std::string Sts() const {
    if (!sts_.empty()) return sts_;
    if (dual_stack_) {
      return fmt::format("https://sts{}.{}.{}", suffix_, region_,
                         region_.starts_with("cn-") ? "api.amazonwebservices.com.cn" : "api.aws");
    }
    // GovCloud's usual endpoint is its FIPS one.
    return fmt::format("https://sts{}.{}.{}", region_.starts_with("us-gov-") ? "" : suffix_,
                       region_, AmazonsDomain(region_));
  }

 private:
  std::string region_;
  std::string suffix_;
  bool dual_stack_ = false;
  std::string s3_;
  std::string sts_;
};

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
  return MakeError(
      ErrorCode::kInvalid,
      "AWS_ENDPOINT_URL or AWS_ENDPOINT_URL_S3 is {}, not an endpoint such as https://host:9000",
      Quoted(endpoint));
}

}  // namespace

Result<S3Settings> S3Settings::Parse(std::string_view url, const Environment& variables) {
  S3Settings settings;
  RETURN_IF_ERROR(ParseBucket(url, settings));
  Profile profile;
  if (!HasKeyInVariables(variables)) {
    ASSIGN_OR_RETURN(profile, Profile::Read(Profile::Place::From(variables)));
  }
  const Environment environment = profile.Beneath(variables);
  settings.ca_file = environment("AWS_CA_BUNDLE");
  RETURN_IF_ERROR(ParseRegion(environment, settings));
  ASSIGN_OR_RETURN(const auto endpoints, EndpointChoice::Parse(environment, settings.region));
  ASSIGN_OR_RETURN(KeySource source, KeySource::Choose(environment, profile, endpoints.Sts()));
  settings.keys = std::make_shared<KeyKeeper>(std::move(source), settings.ca_file);

  ASSIGN_OR_RETURN(settings.server_syncs, ParseYesOrNo(environment, "VARVE_S3_SYNCS"));
  ASSIGN_OR_RETURN(settings.said_to_be_amazons, ParseYesOrNo(environment, "VARVE_S3_IS_AMAZON"));

  std::string addressing = environment("VARVE_S3_ADDRESSING");
  if (addressing.empty()) {
    // Amazon's certificate does not cover a bucket's name with a dot in it.
    const bool dotted = settings.bucket.find('.') != std::string::npos;
    addressing = endpoints.s3_is_given() || dotted ? "path" : "virtual";
  }
  RETURN_IF_ERROR(ParseEndpoint(endpoints.S3(), settings));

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

Result<S3Settings> S3Settings::Parse(std::string_view url) {
  return Parse(url, [](const char* name) -> std::string {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any.
    return value == nullptr ? "" : value;
  });
}

}  // namespace varve
