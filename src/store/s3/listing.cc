#include "store/s3/listing.h"

#include <algorithm>

#include <pugixml.hpp>

#include "base/quantities.h"

namespace varve {
namespace {

S3Request ListRequest(const S3Settings& settings, const std::string& prefix) {
  return {.method = "GET", .query = {{"list-type", "2"}, {"prefix", settings.prefix + prefix}}};
}

// Returns the token of the next page, which is empty after the last.
Result<std::string> ReadPage(const Bytes& page, const std::string& store_prefix,
                             std::vector<ObjectInfo>& objects) {
  pugi::xml_document document;
  document.load_buffer(page.data(), page.size());
  const pugi::xml_node result = document.child("ListBucketResult");
  for (const pugi::xml_node object : result.children("Contents")) {
    const std::string_view key = object.child_value("Key");
    // Consoles make an empty object to stand for each folder.
    if (key.ends_with('/') || !key.starts_with(store_prefix)) continue;
    objects.push_back({std::string(key.substr(store_prefix.size())),
                       object.child("Size").text().as_ullong(),
                       ParseInstant(object.child_value("LastModified"))});
  }
  if (!result.child("IsTruncated").text().as_bool()) return "";
  std::string token = result.child_value("NextContinuationToken");
  if (token.empty()) return Error{ErrorCode::kUnavailable, "the store cut a listing short"};
  return token;
}

}  // namespace

Task<Result<std::vector<ObjectInfo>>> ListObjects(S3Channel& channel, std::string prefix,
                                                  NameRange range) {
  const std::string& after = range.after;
  const S3Settings& settings = channel.settings();
  // MinIO takes seconds over a full page from the top, where a range may hold one name.
  const std::string last = range.last.value_or("");
  const std::string shared(after.begin(), std::ranges::mismatch(after, last).in1);
  S3Request request = ListRequest(settings, prefix.empty() ? shared : prefix);
  // The store is given `after` only if it lies within the prefix. The filter below covers the rest.
  if (after.starts_with(prefix) && after != prefix) {
    request.query["start-after"] = settings.prefix + after;
  }
  std::vector<ObjectInfo> objects;
  while (true) {
    const S3Answer answer = co_await channel.Call(request);
    if (!answer.ok()) co_return answer.Explain(settings, request);
    if (settings.prefix.starts_with('/') && answer.server_kind == ServerKind::kMinio) {
      co_return MakeError(ErrorCode::kInvalid,
                          "MinIO lists nothing under a prefix that starts with a slash: give "
                          "s3://{}{}, which holds the same objects",
                          settings.bucket, settings.prefix);
    }
    CO_ASSIGN_OR_RETURN(const std::string token,
                        ReadPage(answer.http.body, settings.prefix, objects));
    if (token.empty() || (!objects.empty() && range.EndsBefore(objects.back().name))) break;
    if (std::exchange(request.query["continuation-token"], token) == token) {
      co_return Error{ErrorCode::kUnavailable, "the store repeats a page of a listing"};
    }
  }
  std::erase_if(objects, [&](const ObjectInfo& object) { return !range.Contains(object.name); });
  std::ranges::sort(objects, {}, &ObjectInfo::name);
  co_return objects;
}

Task<Result<std::vector<ObjectInfo>>> ListFirstObjects(S3Channel& channel, std::string prefix,
                                                       int count) {
  S3Request request = ListRequest(channel.settings(), prefix);
  request.query["max-keys"] = fmt::to_string(count);
  const S3Answer answer = co_await channel.Call(request);
  if (!answer.ok()) co_return answer.Explain(channel.settings(), request);
  std::vector<ObjectInfo> objects;
  CO_RETURN_IF_ERROR(ReadPage(answer.http.body, channel.settings().prefix, objects));
  co_return objects;
}

}  // namespace varve
