#include "store/s3/keys/fetch.h"

#include <fstream>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "base/quantities.h"
#include "store/file.h"
#include "store/s3/keys/ask.h"
#include "store/s3/signer.h"

namespace varve {
namespace {

Result<S3Key> MakeKey(S3Key key, const std::string& expires = "") {
  if (key.id.empty() || key.secret.empty() || !FitsInAHeader(key.id + key.token)) {
    return Error{ErrorCode::kInvalid, "it gave no whole key"};
  }
  key.expires = ParseInstant(expires);
  if (key.expires || expires.empty()) return key;
  return Error{ErrorCode::kInvalid, "its Expiration is no date such as 2027-01-05T09:30:00Z"};
}

Result<S3Key> KeyInJson(const nlohmann::json& object, const char* token_field) {
  const auto text = [&object](const char* field) {
    const auto found = object.find(field);
    return found != object.end() && found->is_string() ? found->get<std::string>() : "";
  };
  return MakeKey({text("AccessKeyId"), text("SecretAccessKey"), text(token_field)},
                 text("Expiration"));
}

nlohmann::json ParseJson(const std::string& text) {
  return nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
}

Result<std::string> ReadToken(const std::string& path) {
  std::string token(64 * kKiB, '\0');
  std::ifstream file(path);
  if (!file) return Error{ErrorCode::kInvalid, SystemError("read", path).message};
  token.resize(file.read(token.data(), std::ssize(token)).gcount());
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) return MakeError(ErrorCode::kUnavailable, "{} is empty", Quoted(path));
  return token;
}

ErrorCode CodeOf(int status) {
  return status >= 500 || status == 408 || status == 429 ? ErrorCode::kUnavailable
                                                         : ErrorCode::kInvalid;
}

class Fetcher {
 public:
  Fetcher(std::string ca_file, std::stop_token stop)
      : ca_file_(std::move(ca_file)), stop_(std::move(stop)) {}

  Result<S3Key> operator()(const S3Key& key) const { return key; }

  Result<S3Key> operator()(const WebIdentity& identity) const {
    ASSIGN_OR_RETURN(const std::string token, ReadToken(identity.token_file));
    const std::string form = fmt::format(
        "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}"
        "&WebIdentityToken={}",
        PercentEncode(identity.role), PercentEncode(identity.session), PercentEncode(token));
    ASSIGN_OR_RETURN(
        const KeyResponse response,
        AskServer({"POST", identity.url, {}, form, /*may_use_proxy=*/true, ca_file_}, stop_));
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    if (response.status == 200) {
      const pugi::xml_node key = document.first_element_by_path(
          "AssumeRoleWithWebIdentityResponse/"
          "AssumeRoleWithWebIdentityResult/Credentials");
      return MakeKey({key.child_value("AccessKeyId"), key.child_value("SecretAccessKey"),
                      key.child_value("SessionToken")},
                     key.child_value("Expiration"));
    }
    const pugi::xml_node error = document.first_element_by_path("ErrorResponse/Error");
    const std::string_view code = error.child_value("Code");
    const bool may_pass = code == "IDPCommunicationError" || code.starts_with("Throttling");
    const std::string words = absl::StrReplaceAll(
        error.child_value("Message"), {{token, "<token>"}, {PercentEncode(token), "<token>"}});
    return MakeError(may_pass ? ErrorCode::kUnavailable : CodeOf(response.status),
                     "STS answered HTTP {} {} {}", response.status, Quoted(code), Quoted(words));
  }

  Result<S3Key> operator()(const ProfileKey& source) const {
    ASSIGN_OR_RETURN(const Profile profile, Profile::Read(source.place));
    return MakeKey({profile.Get("aws_access_key_id"), profile.Get("aws_secret_access_key"),
                    profile.Get("aws_session_token")});
  }

  Result<S3Key> operator()(const KeyProcess& process) const {
    ASSIGN_OR_RETURN(const std::string output, AskProgram(process.command, stop_));
    const nlohmann::json object = ParseJson(output);
    if (object.contains("Version") && object["Version"] == 1) {
      return KeyInJson(object, "SessionToken");
    }
    return Error{ErrorCode::kInvalid, R"(it printed no JSON object with "Version": 1)"};
  }

  Result<S3Key> operator()(const ContainerEndpoint& container) const {
    std::string token = container.token;
    if (!container.token_file.empty()) {
      ASSIGN_OR_RETURN(token, ReadToken(container.token_file));
    }
    if (token.find_first_of("\r\n") != std::string::npos) {
      return Error{ErrorCode::kInvalid, "its token has several lines"};
    }
    KeyRequest request{.url = container.url, .ca_file = ca_file_};
    if (!token.empty()) request.headers.push_back("Authorization: " + token);
    ASSIGN_OR_RETURN(const std::string body, BodyOf(request));
    return KeyInJson(ParseJson(body), "Token");
  }

  Result<S3Key> operator()(const InstanceEndpoint& instance) const {
    KeyRequest request{.method = "PUT",
                       .url = instance.url + "/latest/api/token",
                       .headers = {"x-aws-ec2-metadata-token-ttl-seconds: 300"},
                       .ca_file = ca_file_};
    ASSIGN_OR_RETURN(const std::string token, BodyOf(request));
    if (!FitsInAHeader(token)) return Error{ErrorCode::kInvalid, "it gave no token"};
    request.method = "GET";
    request.url = instance.url + "/latest/meta-data/iam/security-credentials/";
    request.headers = {"x-aws-ec2-metadata-token: " + token};
    ASSIGN_OR_RETURN(const std::string role, BodyOf(request));
    request.url += PercentEncode(role, "-._+=,@");
    ASSIGN_OR_RETURN(const std::string body, BodyOf(request));
    return KeyInJson(ParseJson(body), "Token");
  }

 private:
  Result<std::string> BodyOf(const KeyRequest& request) const {
    ASSIGN_OR_RETURN(const KeyResponse response, AskServer(request, stop_));
    if (response.status == 200) return std::string(absl::StripAsciiWhitespace(response.body));
    return MakeError(CodeOf(response.status), "it answered HTTP {}", response.status);
  }

  std::string ca_file_;
  std::stop_token stop_;
};

}  // namespace

Result<S3Key> FetchKey(const KeySource& source, const std::string& ca_file,
                       const std::stop_token& stop) {
  Result<S3Key> key = std::visit(Fetcher(ca_file, stop), source.way);
  if (key.ok()) return key;
  const bool lasting = key.Is(ErrorCode::kInvalid);
  return MakeError(lasting ? ErrorCode::kInvalid : ErrorCode::kUnavailable,
                   "cannot get a key from {}: {}", source.name, key.error().message);
}

}  // namespace varve
