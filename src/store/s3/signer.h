// Turns S3 requests into HTTP ones, with AWS Signature Version 4.
#pragma once

#include <map>
#include <string>

#include "store/s3/http_loop.h"
#include "store/s3/settings.h"

namespace varve {

struct S3Request {
  std::string method;
  std::string key;  // Empty for the bucket itself.
  std::map<std::string, std::string> query;
  std::map<std::string, std::string> headers;  // Names in lower case.
  Bytes body;
  std::string body_hash;    // Its Sha256Hex, if that is known already.
  BodyPace pace;            // Optional.
  std::string server_path;  // If set, it stands for the bucket and the key.
  bool once = false;        // It is never hedged or tried again.
};

HttpRequest Sign(const S3Settings& settings, const S3Key& key, const S3Request& request,
                 Timestamp now);

// Leaves only letters, digits and `also` as they are.
std::string PercentEncode(std::string_view text, std::string_view also = "-._~");
std::string Sha256Hex(std::string_view bytes);
// The value of a Content-MD5 header.
std::string ContentMd5(std::string_view body);

}  // namespace varve
