#include "store/s3/signer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

namespace varve {
namespace {

const unsigned char* Unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::string Digest(const EVP_MD* kind, std::string_view bytes) {
  std::string digest(EVP_MD_get_size(kind), 0);
  EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
             kind, nullptr);
  return digest;
}

std::string Hmac(std::string_view key, std::string_view message) {
  std::string mac(EVP_MD_get_size(EVP_sha256()), 0);
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), Unsigned(message), message.size(),
       reinterpret_cast<unsigned char*>(mac.data()), nullptr);
  return mac;
}

std::string Authorization(const S3Settings& settings, const S3Key& key, const std::string& time,
                          std::string_view canonical_request, std::string_view header_names) {
  const std::string day = time.substr(0, 8);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", day, settings.region);
  // Deriving the key would be most of a small request's hashing, and it changes once a day.
  thread_local std::pair<std::string, std::string> derived;
  auto& [source, signing_key] = derived;
  if (source != scope + key.secret) {
    source = scope + key.secret;
    signing_key =
        Hmac(Hmac(Hmac(Hmac("AWS4" + key.secret, day), settings.region), "s3"), "aws4_request");
  }
  const std::string signature = Hmac(signing_key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time,
                                                              scope, Sha256Hex(canonical_request)));
  return fmt::format("AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}", key.id,
                     scope, header_names, absl::BytesToHexString(signature));
}

}  // namespace

HttpRequest Sign(const S3Settings& settings, const S3Key& key, const S3Request& request,
                 Timestamp now) {
  const std::string time =
      absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixMicros(now.value), absl::UTCTimeZone());
  const std::string body_hash =
      request.body_hash.empty() ? Sha256Hex(request.body.view()) : request.body_hash;
  const std::string& host = request.server_path.empty() ? settings.host : settings.server_host;
  std::map<std::string, std::string> headers = request.headers;
  headers.insert({{"host", host}, {"x-amz-content-sha256", body_hash}, {"x-amz-date", time}});
  // libcurl would otherwise add a type of its own, and strict servers refuse one that is unsigned.
  if (request.method != "GET" && request.method != "HEAD") {
    headers.emplace("content-type", "application/octet-stream");
  }
  if (!key.token.empty()) headers["x-amz-security-token"] = key.token;

  std::string path = settings.bucket_path;
  if (path.empty() || !request.key.empty()) path += '/' + PercentEncode(request.key, "-._~/");
  if (!request.server_path.empty()) path = request.server_path;
  const std::string query = absl::StrJoin(request.query, "&", [](std::string* out, auto& field) {
    *out += field.first + '=' + PercentEncode(field.second);
  });
  const std::string names =
      absl::StrJoin(headers, ";", [](std::string* out, auto& header) { *out += header.first; });
  const std::string canonical =
      fmt::format("{}\n{}\n{}\n{}\n\n{}\n{}", request.method, path, query,
                  absl::StrJoin(headers, "\n", absl::PairFormatter(":")), names, body_hash);
  headers["authorization"] = Authorization(settings, key, time, canonical, names);

  HttpRequest http{
      .method = request.method, .body = request.body, .pace = request.pace, .once = request.once};
  http.url =
      fmt::format("{}://{}{}{}{}", settings.scheme, host, path, query.empty() ? "" : "?", query);
  for (const auto& [name, value] : headers) {
    http.headers.push_back(fmt::format("{}: {}", name, value));
  }
  return http;
}

std::string PercentEncode(std::string_view text, std::string_view also) {
  std::string escaped;
  for (const char c : text) {
    if (absl::ascii_isalnum(c) || also.find(c) != std::string_view::npos) {
      escaped += c;
    } else {
      escaped += fmt::format("%{:02X}", static_cast<uint8_t>(c));
    }
  }
  return escaped;
}

std::string Sha256Hex(std::string_view bytes) {
  return absl::BytesToHexString(Digest(EVP_sha256(), bytes));
}

std::string ContentMd5(std::string_view body) {
  return absl::Base64Escape(Digest(EVP_md5(), body));
}

}  // namespace varve
