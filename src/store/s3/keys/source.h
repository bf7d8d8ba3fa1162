// Where a key comes from, chosen in the order of AWS's own tools.
#pragma once

#include <string>
#include <variant>

#include "store/s3/keys/key.h"
#include "store/s3/keys/profile.h"

namespace varve {

// STS gives a role's key for the token in a file.
struct WebIdentity {
  std::string url;
  std::string token_file;
  std::string role;
  std::string session;
};

// A profile holds the key itself.
struct ProfileKey {
  Profile::Place place;
};

// A profile's `credential_process` prints it.
struct KeyProcess {
  std::string command;
};

// The endpoint that ECS, or EKS Pod Identity, gives a container.
struct ContainerEndpoint {
  std::string url;
  std::string token;
  std::string token_file;  // Outranks `token`.
};

// EC2's instance metadata service, version 2.
struct InstanceEndpoint {
  std::string url;
};

struct KeySource {
  // Sends no request and runs nothing. `environment` has `profile` beneath it already.
  static Result<KeySource> Choose(const Environment& environment, const Profile& profile,
                                  const std::string& sts_url);

  // For messages, such as "the container's endpoint". Empty for a key in variables.
  std::string name;
  std::variant<S3Key, WebIdentity, ProfileKey, KeyProcess, ContainerEndpoint, InstanceEndpoint> way;
};

// Such a key outranks every other source, and no profile is read beside it.
bool HasKeyInVariables(const Environment& environment);

// False if the variable is not set.
Result<bool> ParseYesOrNo(const Environment& environment, const char* name);

// Whether it has only characters that are visible.
bool FitsInAHeader(std::string_view text);

}  // namespace varve
