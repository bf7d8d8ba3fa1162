#pragma once

#include <string>

#include "store/s3/signer.h"
#include "store/store.h"

namespace varve {

// The servers whose ways matter.
enum class ServerKind : uint8_t { kOther, kAmazon, kSeaweedFs, kMinio };

// A proxy may hide MinIO's name, so a server that is not known is treated with the same care.
inline bool MayBeMinio(ServerKind kind) {
  return kind == ServerKind::kMinio || kind == ServerKind::kOther;
}

// What came of one attempt at an S3 request.
struct S3Answer {
  static S3Answer Read(const S3Settings& settings, const S3Request& request,
                       Result<HttpResponse> response);
  // For a request that was not sent, since the key's source failed so.
  static S3Answer WithoutKey(const Error& error);

  bool ok() const { return http.status / 100 == 2 && code.empty(); }
  // Whether sending the same request again may go better.
  bool passing() const;
  // Whether the store asks for fewer requests, or gives a 503 that may mean so.
  bool throttled() const;
  bool asks_to_slow_down() const;
  // Whether MinIO gives this answer to an upload that fills its drives, among other failures.
  bool may_mean_full() const;
  // Whether MinIO gives this answer to an upload with a good key, if deletes of its last neighbours
  // keep removing their directory under it.
  bool may_mean_lost_directory() const;
  // Whether the store did nothing because it does not take the key, which a newer one may mend.
  bool rejects_key() const;
  // Whether the connection that it came on is of no more use.
  bool spoils_connection() const;
  Refusal refusal() const;
  // Whether it is about one of several versions that MinIO keeps of an object. While drives are
  // away, MinIO gives an older one in place of the newest.
  bool names_minio_version() const;
  // A failure as kUnavailable or kFull, with what the user should check.
  Error Explain(const S3Settings& settings, const S3Request& request) const;

  HttpResponse http;  // Its status is zero if no response came.
  std::string code;   // S3's name for the error, such as "NoSuchKey".
  std::string message;
  ServerKind server_kind = ServerKind::kOther;
  bool resent = false;            // Another copy of the request may have taken effect.
  bool drives_lack_room = false;  // It may mean a full store, and MinIO's list of drives agrees.
};

}  // namespace varve
