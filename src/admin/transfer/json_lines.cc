#include "admin/transfer/json_lines.h"

#include <absl/strings/escaping.h>

#include "admin/transfer/json_library.h"
#include "admin/transfer/line_reader.h"
#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

constexpr std::string_view kBase64Suffix = "_base64";
constexpr std::string_view kExpires = "expires";
constexpr std::string_view kVersionLabel = R"(,"version":)";

// Bytes with a NUL are rarely text, and as escapes they would take six times the room.
void AppendField(std::string& out, std::string_view name, std::string_view bytes) {
  const size_t start = out.size();
  out.append("\"").append(name).append("\":");
  if (bytes.find('\0') == std::string_view::npos && AppendJsonString(out, bytes)) return;
  out.resize(start);
  out.append("\"").append(name).append(kBase64Suffix).append("\":\"");
  out.append(absl::Base64Escape({bytes.data(), bytes.size()})).append("\"");
}

void AppendFieldOrNull(std::string& out, std::string_view name,
                       std::optional<std::string_view> bytes) {
  out += ',';
  bytes ? AppendField(out, name, *bytes) : void(out.append("\"").append(name).append("\":null"));
}

// Takes one flat object, and stops the reader at the first thing that does not belong in a row.
class RowHandler : public rapidjson::BaseReaderHandler<rapidjson::UTF8<>, RowHandler> {
 public:
  bool StartObject() { return !std::exchange(started_, true) || RefuseValue(); }
  bool EndObject(size_t /*members*/) {
    if (!key) return Refuse(R"(the object has no "key")");
    return value || Refuse(R"(the object has no "value")");
  }
  bool StartArray() { return RefuseValue(); }
  bool Default() { return (target_ == nullptr && name_ != kExpires) || RefuseValue(); }
  bool Uint(unsigned number) { return Uint64(number); }
  bool Uint64(uint64_t number) {
    if (name_ != kExpires) return Default();
    if (number == 0 || number > INT64_MAX) return RefuseValue();
    expires_ts = {static_cast<int64_t>(number)};
    return true;
  }

  bool Key(const char* text, size_t size, bool /*copy*/) {
    name_.assign(text, size);
    std::string_view stem = name_;
    if (stem.ends_with(kBase64Suffix)) stem.remove_suffix(kBase64Suffix.size());
    target_ = nullptr;
    if (stem == "key") target_ = &key;
    if (stem == "value") target_ = &value;
    if (target_ != nullptr) return !*target_ || Refuse(fmt::format("the {} is given twice", stem));
    return name_ == "version" || name_ == kExpires ||
           Refuse(
               fmt::format(R"(a row has the fields "key" and "value", but not {})", Quoted(name_)));
  }

  bool String(const char* text, size_t size, bool /*copy*/) {
    if (target_ == nullptr) return Default();
    if (name_.ends_with(kBase64Suffix)) {
      return absl::Base64Unescape({text, size}, &target_->emplace()) ||
             Refuse(fmt::format(R"("{}" is not base64)", name_));
    }
    return Utf8Prefix(target_->emplace(text, size)) == size ||
           Refuse(fmt::format(R"("{}" escapes half of a surrogate pair)", name_));
  }

  std::optional<std::string> key;
  std::optional<std::string> value;
  Timestamp expires_ts;
  std::string refusal;

 private:
  bool Refuse(std::string reason) {
    refusal = std::move(reason);
    return false;
  }
  bool RefuseValue() {
    if (name_ == kExpires)
      return Refuse(R"("expires" must be a timestamp: microseconds since 1970)");
    return Refuse(
        fmt::format(R"("{}" must be a {})", name_, target_ == nullptr ? "number" : "string"));
  }

  bool started_ = false;
  std::string name_;
  std::optional<std::string>* target_ = nullptr;
};

}  // namespace

void AppendJsonLine(std::string& out, const client::Row& row, bool keys_only) {
  out += '{';
  AppendField(out, "key", row.key);
  if (!keys_only) {
    out += ',';
    AppendField(out, "value", row.value);
  }
  if (row.expires_ts != Timestamp{}) out += fmt::format(R"(,"{}":{})", kExpires, row.expires_ts);
  out.append(kVersionLabel).append(fmt::format_int(row.version.value).c_str()).append("}\n");
}

void AppendJsonChange(std::string& out, const client::Change& change, bool with_old) {
  out += '{';
  AppendField(out, "key", change.key);
  AppendFieldOrNull(out, "value", change.value);
  out.append(kVersionLabel).append(fmt::format_int(change.version.value).c_str());
  if (with_old) AppendFieldOrNull(out, "old", change.old);
  out += "}\n";
}

Status JsonLinesParser::Parse(std::string_view text, uint64_t line, FileRows& rows) {
  const size_t first = text.find_first_not_of(" \t");
  if (first == std::string_view::npos) return kOk;
  if (text[first] == '[') {
    return BadLine(line, "this is a JSON array. Put one object on each line, as jq -c '.[]' does");
  }
  if (text[first] != '{') {
    return BadLine(line, "{} is not a JSON object. For CSV, name the key column with --key",
                   Quoted(text));
  }

  RowHandler handler;
  rapidjson::StringStream stream(text.data());  // NOLINT(*-stringview-data-usage)
  const rapidjson::ParseResult result = rapidjson::Reader().Parse(stream, handler);
  if (!result.IsError()) {
    rows.push_back({*std::move(handler.key), *std::move(handler.value), line, handler.expires_ts});
    NoteMark(text);
    last_line_ = line;
    return kOk;
  }
  if (!handler.refusal.empty()) return BadLine(line, "{}", handler.refusal);
  if (result.Offset() >= text.size()) {
    return BadLine(line,
                   "it ends inside an object. Each row must be whole, on one line. If an export "
                   "wrote this, it did not finish");
  }
  return BadLine(line, "bad JSON at byte {}: {}", result.Offset() + 1,
                 rapidjson::GetParseError_En(result.Code()));
}

void JsonLinesParser::NoteMark(std::string_view text) {
  if (!text.ends_with(" }")) return;
  text.remove_suffix(1);
  const std::string_view fields = text.substr(0, text.find_last_not_of(' ') + 1);
  if (!fields.substr(0, fields.find_last_not_of("0123456789") + 1).ends_with(kVersionLabel)) return;
  const std::string_view mark = text.substr(fields.size());
  if (mark == kFirstRowMark) ++open_exports_;
  if (mark == kLastRowMark) --open_exports_;
}

Status JsonLinesParser::Finish(FileRows& /*rows*/) {
  if (parts_ || open_exports_ <= 0) return kOk;
  return BadLine(last_line_ + 1,
                 "the input ends here, without the last row of the export that it holds, so it may "
                 "have been cut short. If you meant to import only a part, give --partial");
}

}  // namespace varve::transfer
