#include "store/s3/keys/profile.h"

#include <fstream>

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

namespace varve {
namespace {

using Section = std::map<std::string, std::string>;
using Sections = std::map<std::string, Section>;

std::string Trimmed(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// A file that cannot be opened has no sections, as for AWS's tools. An error names only the line's
// number, since the line may hold a secret.
Result<Sections> ReadSections(const std::string& path) {
  Sections sections;
  Section* section = nullptr;
  std::string parent;  // The last setting with no value, which lines further indented belong to.
  size_t parent_indent = 0;
  std::ifstream file(path);
  int number = 0;
  for (std::string raw; std::getline(file, raw);) {
    ++number;
    const std::string line = Trimmed(raw);
    if (line.empty() || line[0] == '#' || line[0] == ';') continue;
    if (const size_t end = line.find(']'); line[0] == '[' && end != std::string::npos) {
      const std::vector<std::string> words =
          absl::StrSplit(line.substr(1, end - 1), absl::ByAnyChar(" \t\"'"), absl::SkipEmpty());
      section = &sections[absl::StrJoin(words, " ")];
      parent.clear();
      continue;
    }
    const size_t equals = line.find_first_of("=:");
    if (section == nullptr || equals == std::string::npos) {
      return MakeError(ErrorCode::kInvalid, "line {} of {} is no [section] and no name = value",
                       number, Quoted(path));
    }
    const std::string name = absl::AsciiStrToLower(Trimmed(line.substr(0, equals)));
    const std::string value = Trimmed(line.substr(equals + 1));
    const size_t indent = raw.find_first_not_of(" \t");
    if (!parent.empty() && indent > parent_indent) {
      (*section)[fmt::format("{}.{}", parent, name)] = value;
      continue;
    }
    (*section)[name] = value;
    parent = value.empty() ? name : "";
    parent_indent = indent;
  }
  return sections;
}

}  // namespace

Profile::Place Profile::Place::From(const Environment& environment) {
  const auto file = [&](const char* variable, const char* usual) {
    std::string path = environment(variable);
    if (path.empty()) path = usual;
    if (!path.starts_with("~/")) return path;
    const std::string home = environment("HOME");
    return home.empty() ? home : home + path.substr(1);
  };
  const std::string name = environment("AWS_PROFILE");
  return {name.empty() ? "default" : name, !name.empty(), file("AWS_CONFIG_FILE", "~/.aws/config"),
          file("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials")};
}

Result<Profile> Profile::Read(const Place& place) {
  ASSIGN_OR_RETURN(const Sections config, ReadSections(place.config_file));
  ASSIGN_OR_RETURN(const Sections credentials, ReadSections(place.credentials_file));
  Profile profile;
  // What was added first wins.
  const auto add = [&profile](const Sections& sections, const std::string& name) {
    const auto found = sections.find(name);
    if (found == sections.end()) return false;
    profile.settings_.insert(found->second.begin(), found->second.end());
    return true;
  };
  bool found = add(credentials, place.name);
  // The parts of two keys must not be mixed.
  if (!profile.Get("aws_access_key_id").empty()) profile.settings_.emplace("aws_session_token", "");
  found |= add(config, "profile " + place.name);
  if (place.name == "default") found |= add(config, "default");
  add(config, "services " + profile.Get("services"));
  if (found || !place.required) return profile;
  return MakeError(ErrorCode::kInvalid,
                   "the profile {} (AWS_PROFILE) is in neither {} nor {}, or they cannot be read",
                   Quoted(place.name), Quoted(place.config_file), Quoted(place.credentials_file));
}

std::string Profile::Get(const std::string& setting) const {
  const auto found = settings_.find(setting);
  return found == settings_.end() ? "" : found->second;
}

Environment Profile::Beneath(Environment environment) const {
  return [profile = *this, environment = std::move(environment)](const char* name) {
    static const std::map<std::string_view, const char*> settings = {
        {"AWS_CA_BUNDLE", "ca_bundle"},
        {"AWS_DEFAULT_REGION", "region"},
        {"AWS_ENDPOINT_URL", "endpoint_url"},
        {"AWS_ENDPOINT_URL_S3", "s3.endpoint_url"},
        {"AWS_ENDPOINT_URL_STS", "sts.endpoint_url"},
        {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "ignore_configured_endpoint_urls"},
        {"AWS_ROLE_ARN", "role_arn"},
        {"AWS_ROLE_SESSION_NAME", "role_session_name"},
        {"AWS_USE_DUALSTACK_ENDPOINT", "use_dualstack_endpoint"},
        {"AWS_USE_FIPS_ENDPOINT", "use_fips_endpoint"},
        {"AWS_WEB_IDENTITY_TOKEN_FILE", "web_identity_token_file"}};
    std::string value = environment(name);
    const auto setting = settings.find(name);
    if (!value.empty() || setting == settings.end()) return value;
    // The variable for all services outranks a file's setting for one.
    const bool outranked =
        setting->first.starts_with("AWS_ENDPOINT_URL_") && !environment("AWS_ENDPOINT_URL").empty();
    return outranked ? value : profile.Get(setting->second);
  };
}

}  // namespace varve
