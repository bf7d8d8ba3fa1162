#include "bench/blob_server/connection.h"

#include <curl/curl.h>

#include <algorithm>
#include <sstream>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <pugixml.hpp>

namespace varve::blob_server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr size_t kPieceBytes = 256 * kKiB;  // Stays in a processor's cache.
constexpr uint64_t kMostBodyBytes = 2 * kGiB;
constexpr size_t kMostKeysInPage = 1000;

std::string Unescape(std::string_view text) {
  if (text.empty()) return "";
  const std::unique_ptr<char, void (*)(void*)> plain(
      curl_unescape(text.data(), static_cast<int>(text.size())), curl_free);
  return plain.get();
}

std::string FormatTime(const char* format, std::time_t time) {
  return absl::FormatTime(format, absl::FromTimeT(time), absl::UTCTimeZone());
}

struct Request {
  explicit Request(const http::request_header<>& header)
      : method(header.method()),
        only_if_absent(header[http::field::if_none_match] == "*"),
        range(header[http::field::range]) {
    using Halves = std::pair<std::string_view, std::string_view>;
    const auto split = [](std::string_view text, char at) -> Halves {
      const std::pair<absl::string_view, absl::string_view> halves =
          absl::StrSplit(absl::string_view(text.data(), text.size()), absl::MaxSplits(at, 1));
      return {{halves.first.data(), halves.first.size()},
              {halves.second.data(), halves.second.size()}};
    };
    auto [path, rest] = split(split(header.target(), '/').second, '?');
    bucket = split(path, '/').first;
    key = Unescape(split(path, '/').second);
    if (std::string_view source = header["x-amz-copy-source"]; !source.empty()) {
      if (source.starts_with('/')) source.remove_prefix(1);
      copy_of = Unescape(split(source, '/').second);
    }
    while (!rest.empty()) {
      const auto [pair, more] = split(rest, '&');
      query[Unescape(split(pair, '=').first)] = Unescape(split(pair, '=').second);
      rest = more;
    }
  }

  http::verb method;
  bool only_if_absent;
  std::string range;
  std::string bucket;
  std::string key;
  std::string copy_of;  // A key, if this is a CopyObject.
  std::map<std::string, std::string> query;
};

struct Answer {
  unsigned status = 200;
  std::string text;
  // If set, these bytes of it are sent instead.
  std::shared_ptr<const Object> object;
  uint64_t from = 0;
  uint64_t to = 0;
};

Answer Failure(unsigned status, std::string_view code) {
  return {status, fmt::format("<Error><Code>{}</Code></Error>", code)};
}

Answer Get(Bucket& bucket, const Request& request) {
  uint64_t from = 0;
  uint64_t last = kMostBodyBytes;
  if (request.range.starts_with("bytes=")) {
    const std::pair<std::string, std::string> ends = absl::StrSplit(request.range.substr(6), '-');
    if (!absl::SimpleAtoi(ends.first, &from)) return Failure(400, "InvalidArgument");
    if (!absl::SimpleAtoi(ends.second, &last) || last < from) last = kMostBodyBytes;
  }
  const uint64_t to = std::min(last, kMostBodyBytes) + 1;
  auto object = bucket.Get(request.key, from, request.method == http::verb::head ? from : to);
  if (!object) return Failure(404, "NoSuchKey");
  const uint64_t size = object->body.size();
  if (!request.range.empty() && from >= size) return Failure(416, "InvalidRange");
  return {request.range.empty() ? 200U : 206U, "", std::move(object), from, std::min(to, size)};
}

Answer List(Bucket& bucket, Request& request) {
  size_t most = 0;
  if (!absl::SimpleAtoi(request.query["max-keys"], &most)) most = kMostKeysInPage;
  most = std::clamp<size_t>(most, 1, kMostKeysInPage);
  const std::vector<Bucket::Entry> page = bucket.List(
      request.query["prefix"],
      std::max(request.query["start-after"], request.query["continuation-token"]), most);
  pugi::xml_document document;
  pugi::xml_node result = document.append_child("ListBucketResult");
  for (const auto& [key, object] : page) {
    pugi::xml_node entry = result.append_child("Contents");
    entry.append_child("Key").text() = key.c_str();
    entry.append_child("Size").text() = object->body.size();
    entry.append_child("LastModified").text() = FormatTime("%FT%TZ", object->created).c_str();
  }
  if (page.size() == most) {
    result.append_child("IsTruncated").text() = true;
    result.append_child("NextContinuationToken").text() = page.back().first.c_str();
  }
  std::ostringstream xml;
  document.save(xml, "", pugi::format_raw);
  return {.text = std::move(xml).str()};
}

Answer DeleteMany(Bucket& bucket, const Body& body) {
  std::string xml;
  for (const Body::Extent& extent : body.Extents(0, body.size())) xml.append(extent.bytes);
  pugi::xml_document document;
  if (!document.load_buffer(xml.data(), xml.size())) return Failure(400, "MalformedXML");
  for (const pugi::xml_node object : document.child("Delete").children("Object")) {
    bucket.Delete(object.child_value("Key"));
  }
  return {.text = "<DeleteResult/>"};
}

// It takes as long as sending the object would.
Answer Copy(Bucket& bucket, Conditions& conditions, const Request& request) {
  const std::shared_ptr<const Object> copy = bucket.Copy(request.copy_of, request.key);
  if (!copy) return Failure(404, "NoSuchKey");
  conditions.Carry(copy->body.size());
  return {.text = "<CopyObjectResult/>"};
}

Answer Perform(Bucket& bucket, Conditions& conditions, Request& request, Body body) {
  switch (request.method) {
    case http::verb::get:
    case http::verb::head:
      return request.key.empty() ? List(bucket, request) : Get(bucket, request);
    case http::verb::put:
      if (!request.copy_of.empty()) return Copy(bucket, conditions, request);
      if (bucket.Put(request.key, std::move(body), request.only_if_absent)) return {};
      return Failure(412, "PreconditionFailed");
    case http::verb::post:
      return DeleteMany(bucket, body);
    case http::verb::delete_:
      bucket.Delete(request.key);
      return {.status = 204};
    default:
      return Failure(501, "NotImplemented");
  }
}

// Asio throws when the connection ends.
class Connection {
 public:
  Connection(asio::ip::tcp::socket socket, Bucket& bucket, Conditions& conditions)
      : socket_(std::move(socket)), bucket_(bucket), conditions_(conditions) {
    socket_.set_option(asio::ip::tcp::no_delay(true));
  }

  void ServeOne() {
    http::request_parser<http::empty_body> parser;
    parser.body_limit(kMostBodyBytes);
    http::read_header(socket_, received_, parser);
    Request request(parser.get());
    const Answer answer = Decide(request, ReadBody(parser.content_length().value_or(0)));
    Send(answer, request.method != http::verb::head);
  }

 private:
  Body ReadBody(uint64_t size) {
    Body body;
    const size_t early = std::min(size, received_.size());
    body.Append({static_cast<const char*>(received_.data().data()), early});
    received_.consume(early);
    conditions_.Carry(early);
    std::string piece(std::min(size - early, kPieceBytes), '\0');
    while (body.size() < size) {
      const size_t got = socket_.receive(asio::buffer(piece, size - body.size()), MSG_WAITALL);
      body.Append(std::string_view(piece).substr(0, got));
      conditions_.Carry(got);
    }
    return body;
  }

  Answer Decide(Request& request, Body body) {
    if (request.bucket == "_counts") return {.text = bucket_.Describe().dump()};
    if (request.bucket == "_settings") {
      for (const auto& [name, value] : request.query) {
        const Status set = conditions_.Set(name, value);
        if (!set.ok()) return {400, set.error().message};
      }
      return {.text = nlohmann::json(conditions_.settings()).dump()};
    }
    using enum Conditions::Fate;
    const bool is_get = request.method == http::verb::get || request.method == http::verb::head;
    const Conditions::Fate fate = conditions_.Undergo(is_get);
    if (fate == kThrottled) return Failure(503, "SlowDown");
    if (fate == kFailed) return Failure(500, "InternalError");
    Answer answer = Perform(bucket_, conditions_, request, std::move(body));
    return fate == kFailedLate ? Failure(500, "InternalError") : std::move(answer);
  }

  void Send(const Answer& answer, bool with_body) {
    const std::string head = fmt::format(
        "HTTP/1.1 {} -\r\nServer: blob_server\r\nDate: {}\r\nx-amz-request-id: 0\r\n"
        "Content-Length: {}\r\n\r\n{}",
        answer.status, FormatTime("%a, %d %b %Y %T GMT", std::time(nullptr)),
        answer.text.size() + answer.to - answer.from, with_body ? answer.text : "");
    std::vector<asio::const_buffer> parts{asio::buffer(head)};
    for (uint64_t from = answer.from; with_body && from < answer.to; from += kPieceBytes) {
      const uint64_t to = std::min(from + kPieceBytes, answer.to);
      AddParts(answer.object->body, from, to, parts);
      conditions_.Carry(to - from);
      WriteAll(parts);
    }
    WriteAll(parts);
  }

  static void AddParts(const Body& body, uint64_t from, uint64_t to,
                       std::vector<asio::const_buffer>& parts) {
    static const std::string zeros(kPieceBytes, '\0');
    for (const Body::Extent& extent : body.Extents(from, to)) {
      parts.push_back(asio::buffer(zeros, extent.offset - from));
      parts.push_back(asio::buffer(extent.bytes));
      from = extent.offset + extent.bytes.size();
    }
    parts.push_back(asio::buffer(zeros, to - from));
  }

  void WriteAll(std::vector<asio::const_buffer>& parts) {
    const auto unlimited = [](auto error, size_t /*sent*/) { return error ? 0 : SIZE_MAX; };
    if (!parts.empty()) asio::write(socket_, std::exchange(parts, {}), unlimited);
  }

  asio::ip::tcp::socket socket_;
  Bucket& bucket_;
  Conditions& conditions_;
  boost::beast::flat_buffer received_;
};

}  // namespace

void Serve(asio::ip::tcp::socket socket, Bucket& bucket, Conditions& conditions) {
  try {
    Connection connection(std::move(socket), bucket, conditions);
    while (true) connection.ServeOne();
  } catch (const boost::system::system_error&) {
    return;  // The client has gone, or does not speak HTTP.
  }
}

}  // namespace varve::blob_server
