#include "store/s3/keys/source.h"

#include <algorithm>
#include <cctype>
#include <regex>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

namespace varve {
namespace {

Result<KeySource> FromVariables(const Environment& environment) {
  S3Key key{environment("AWS_ACCESS_KEY_ID"), environment("AWS_SECRET_ACCESS_KEY"),
            environment("AWS_SESSION_TOKEN")};
  if (key.id.empty() || key.secret.empty()) {
    return Error{ErrorCode::kInvalid,
                 "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither"};
  }
  if (!FitsInAHeader(key.id + key.token)) {
    return Error{ErrorCode::kInvalid,
                 "AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN holds a space or a control character"};
  }
  return KeySource{.way = std::move(key)};
}

Result<KeySource> FromWebIdentity(const Environment& environment, const std::string& sts_url) {
  WebIdentity identity{sts_url, environment("AWS_WEB_IDENTITY_TOKEN_FILE"),
                       environment("AWS_ROLE_ARN"), environment("AWS_ROLE_SESSION_NAME")};
  if (identity.role.empty()) {
    return Error{ErrorCode::kInvalid, "AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN"};
  }
  if (identity.session.empty()) identity.session = "varve";
  return KeySource{"web identity", std::move(identity)};
}

// The token and the key may cross no network in the clear.
bool IsSafeForAContainer(const std::string& url) {
  static const std::regex safe(
      R"(https://.+|http://(localhost|127(\.\d{1,3}){3}|\[::1\]|169\.254\.170\.23?|\[fd00:ec2::23\]))"
      R"((:\d+)?(/.*)?)");
  constexpr size_t kLongestUrl = 2048;
  return url.size() <= kLongestUrl && std::regex_match(url, safe);
}

Result<KeySource> FromContainer(const Environment& environment, std::string url) {
  if (!IsSafeForAContainer(url)) {
    return Error{ErrorCode::kInvalid,
                 "AWS_CONTAINER_CREDENTIALS_FULL_URI must be https, or on loopback, or at the "
                 "address of ECS or EKS, and AWS_CONTAINER_CREDENTIALS_RELATIVE_URI must start "
                 "with a slash"};
  }
  return KeySource{
      "the container's endpoint",
      ContainerEndpoint{std::move(url), environment("AWS_CONTAINER_AUTHORIZATION_TOKEN"),
                        environment("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")}};
}

// Off EC2, whatever answers at that address is a stranger. So it is asked only by choice.
Result<KeySource> FromInstance(const Environment& environment) {
  std::string url = environment("AWS_EC2_METADATA_SERVICE_ENDPOINT");
  ASSIGN_OR_RETURN(const bool chosen, ParseYesOrNo(environment, "VARVE_S3_INSTANCE_ROLE"));
  ASSIGN_OR_RETURN(const bool disabled, ParseYesOrNo(environment, "AWS_EC2_METADATA_DISABLED"));
  if (disabled || (!chosen && url.empty())) {
    return MakeError(ErrorCode::kInvalid,
                     "an s3:// store needs a key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "
                     "AWS_PROFILE or AWS_WEB_IDENTITY_TOKEN_FILE, or for the role of an EC2 "
                     "instance VARVE_S3_INSTANCE_ROLE=yes{}",
                     disabled ? " without AWS_EC2_METADATA_DISABLED" : "");
  }
  if (url.empty()) {
    const bool ipv6 =
        absl::EqualsIgnoreCase(environment("AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE"), "IPv6");
    url = ipv6 ? "http://[fd00:ec2::254]" : "http://169.254.169.254";
  }
  url.erase(url.find_last_not_of('/') + 1);
  return KeySource{"the instance's endpoint", InstanceEndpoint{std::move(url)}};
}

}  // namespace

Result<KeySource> KeySource::Choose(const Environment& environment, const Profile& profile,
                                    const std::string& sts_url) {
  if (HasKeyInVariables(environment)) return FromVariables(environment);
  if (!environment("AWS_WEB_IDENTITY_TOKEN_FILE").empty()) {
    return FromWebIdentity(environment, sts_url);
  }

  const Profile::Place place = Profile::Place::From(environment);
  const std::string name = "the profile " + Quoted(place.name);
  // Going on to the next source would act as somebody else.
  for (const char* setting : {"role_arn", "sso_session", "sso_start_url", "login_session"}) {
    if (profile.Get(setting).empty()) continue;
    return MakeError(ErrorCode::kInvalid,
                     "{} has {}, which Varve leaves to the AWS command line. Use another profile "
                     "with `credential_process = aws configure export-credentials --profile {}`",
                     name, setting, place.name);
  }
  if (!profile.Get("aws_access_key_id").empty()) return KeySource{name, ProfileKey{place}};
  if (std::string command = profile.Get("credential_process"); !command.empty()) {
    return KeySource{"the credential_process of " + name, KeyProcess{std::move(command)}};
  }

  const std::string path = environment("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  const std::string url = path.empty() ? environment("AWS_CONTAINER_CREDENTIALS_FULL_URI")
                                       : "http://169.254.170.2" + path;
  return url.empty() ? FromInstance(environment) : FromContainer(environment, url);
}

bool HasKeyInVariables(const Environment& environment) {
  return !environment("AWS_ACCESS_KEY_ID").empty() || !environment("AWS_SECRET_ACCESS_KEY").empty();
}

Result<bool> ParseYesOrNo(const Environment& environment, const char* name) {
  const std::string word = environment(name);
  bool yes = false;
  if (word.empty() || absl::SimpleAtob(word, &yes)) return yes;
  return MakeError(ErrorCode::kInvalid, "{} is {}, not yes or no", name, Quoted(word));
}

bool FitsInAHeader(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char c) { return std::isgraph(c) != 0; });
}

}  // namespace varve
