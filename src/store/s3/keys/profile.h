// AWS's shared files, `config` and `credentials`.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/result.h"

namespace varve {

// The value of an environment variable, or "" if it is not set.
using Environment = std::function<std::string(const char* name)>;

// One profile's settings, from both files.
class Profile {
 public:
  struct Place {
    // The profile of AWS_PROFILE, in the files that the environment names or those in ~/.aws.
    static Place From(const Environment& environment);

    std::string name;
    bool required = false;  // Whether it is an error that neither file has it.
    std::string config_file;
    std::string credentials_file;
  };

  static Result<Profile> Read(const Place& place);

  // "" if it is not set. One of the profile's `services` section is named as "s3.endpoint_url".
  std::string Get(const std::string& setting) const;

  // `environment`, with this profile's settings for the variables that it leaves unset.
  Environment Beneath(Environment environment) const;

 private:
  std::map<std::string, std::string> settings_;
};

}  // namespace varve
