#include "layers/filter/field_reader.h"

#include <algorithm>
#include <deque>

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/serialize.hpp>

namespace varve {
namespace {

using Type = Field::Type;
using boost::json::error_code;
using boost::json::string_view;

// One name of the wanted paths, and what the present value has there.
struct Node {
  // Most names differ in size, which is quicker to compare.
  static bool Precedes(const Node* node, std::string_view name) {
    return node->name.size() != name.size() ? node->name.size() < name.size() : node->name < name;
  }

  auto PlaceOf(std::string_view child) {
    return std::lower_bound(children.begin(), children.end(), child, Precedes);  // NOLINT(*-ranges)
  }

  Node* Find(std::string_view child) {
    const auto found = PlaceOf(child);
    return found != children.end() && (*found)->name == child ? *found : nullptr;
  }

  void Forget() {
    if (std::exchange(type, Type::kMissing) == Type::kMissing) return;
    for (Node* child : children) child->Forget();
  }

  std::string name;
  Node* parent = nullptr;
  std::vector<Node*> children;
  bool wants_nested = false;

  Type type = Type::kMissing;
  // Of its text: for an object or array in the handler's JSON, and otherwise among its scalars.
  size_t begin = 0;
  size_t end = 0;
};

// Takes the events of Boost's parser. It follows the wanted paths, and writes out again each object
// or array that is wanted whole.
class Handler {
 public:
  // NOLINTBEGIN(readability-identifier-naming): the parser sets these names.
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  explicit Handler(std::span<const FieldReader::Wanted> wanted) {
    for (const auto& [path, even_if_nested] : wanted) {
      Node* node = &nodes_.front();
      for (const std::string& name : path) {
        if (node->Find(name) == nullptr) {
          node->children.insert(node->PlaceOf(name), &nodes_.emplace_back(name, node));
        }
        node = node->Find(name);
      }
      node->wants_nested |= even_if_nested;
      wanted_.push_back(node);
    }
  }

  Field field(size_t index) const {
    const Node& node = *wanted_[index];
    const bool nested = node.type == Type::kObjectOrArray;
    if (node.type == Type::kMissing || (nested && !node.wants_nested)) return {node.type};
    const std::string_view texts = nested ? json_ : scalars_;
    return {node.type, texts.substr(node.begin, node.end - node.begin)};
  }

  bool on_document_begin(error_code& /*failure*/) {
    next_ = &nodes_.front();
    next_->Forget();
    inner_ = nullptr;
    unwanted_depth_ = copies_ = 0;
    within_text_ = false;
    name_.clear();
    scalars_.clear();
    json_.clear();
    return true;
  }

  bool on_object_begin(error_code& /*failure*/) { return Open('{'); }
  bool on_array_begin(error_code& /*failure*/) { return Open('['); }
  bool on_object_end(size_t /*size*/, error_code& /*failure*/) { return Close('}'); }
  bool on_array_end(size_t /*size*/, error_code& /*failure*/) { return Close(']'); }

  bool on_key_part(string_view part, size_t /*size*/, error_code& /*failure*/) {
    if (copies_ > 0) Copy(Type::kString, part, /*ends=*/false);
    // A longer name is none that is wanted.
    if (name_.size() <= kMaxFieldBytes) name_.append(part.substr(0, kMaxFieldBytes + 1));
    return true;
  }

  bool on_key(string_view part, size_t /*size*/, error_code& /*failure*/) {
    if (copies_ > 0) {
      Copy(Type::kString, part, /*ends=*/true);
      json_ += ':';
    }
    if (unwanted_depth_ == 0) {
      next_ = inner_->Find(name_.empty() ? std::string_view(part) : name_.append(part));
      if (next_ != nullptr) next_->Forget();
    }
    name_.clear();
    return true;
  }

  bool on_string_part(string_view part, size_t /*size*/, error_code& /*failure*/) {
    return Take(Type::kString, part, /*ends=*/false);
  }
  bool on_string(string_view part, size_t /*size*/, error_code& /*failure*/) {
    return Take(Type::kString, part);
  }
  bool on_number_part(string_view part, error_code& /*failure*/) {
    return Take(Type::kNumber, part, /*ends=*/false);
  }
  bool on_int64(int64_t /*value*/, string_view part, error_code& /*failure*/) {
    return Take(Type::kNumber, part);
  }
  bool on_uint64(uint64_t /*value*/, string_view part, error_code& /*failure*/) {
    return Take(Type::kNumber, part);
  }
  bool on_double(double /*rounded*/, string_view part, error_code& /*failure*/) {
    return Take(Type::kNumber, part);
  }
  bool on_bool(bool value, error_code& /*failure*/) {
    return Take(Type::kBoolean, value ? "true" : "false");
  }
  bool on_null(error_code& /*failure*/) { return Take(Type::kNull, "null"); }

  bool on_comment_part(string_view /*part*/, error_code& /*failure*/) { return true; }
  bool on_comment(string_view /*part*/, error_code& /*failure*/) { return true; }
  bool on_document_end(error_code& /*failure*/) { return true; }

 private:
  // The names within an array are no part of a path, since only an object's member has one.
  bool Open(char bracket) {
    Node* const node = std::exchange(next_, nullptr);
    if (node == nullptr) {
      ++unwanted_depth_;
    } else {
      inner_ = node;
      node->type = Type::kObjectOrArray;
    }
    if (copies_ > 0) Separate();
    if (node != nullptr && node->wants_nested) {
      ++copies_;
      node->begin = json_.size();
    }
    if (copies_ > 0) json_ += bracket;
    return true;
  }

  bool Close(char bracket) {
    if (copies_ > 0) json_ += bracket;
    if (unwanted_depth_ > 0) {
      --unwanted_depth_;
      return true;
    }
    copies_ -= inner_->wants_nested ? 1 : 0;
    inner_->end = json_.size();
    inner_ = inner_->parent;
    return true;
  }

  bool Take(Type type, std::string_view part, bool ends = true) {
    if (copies_ > 0) Copy(type, part, ends);
    if (next_ == nullptr) return true;
    if (std::exchange(next_->type, type) == Type::kMissing) next_->begin = scalars_.size();
    next_->end = scalars_.append(part).size();
    if (ends) next_ = nullptr;
    return true;
  }

  void Copy(Type type, std::string_view part, bool ends) {
    const bool begins = !std::exchange(within_text_, !ends);
    if (begins) Separate();
    if (type != Type::kString) {
      json_ += part;
      return;
    }
    const std::string quoted = boost::json::serialize(string_view(part));
    json_.append(quoted.begin() + (begins ? 0 : 1), quoted.end() - (ends ? 0 : 1));
  }

  void Separate() {
    if (json_.back() != '{' && json_.back() != '[' && json_.back() != ':') json_ += ',';
  }

  std::deque<Node> nodes_{1};  // The first is the value itself.
  std::vector<const Node*> wanted_;

  Node* inner_ = nullptr;      // The innermost open object or array that is on a path.
  size_t unwanted_depth_ = 0;  // How many are open within that.
  Node* next_ = nullptr;       // Of the value that comes next, if it is on a path.
  size_t copies_ = 0;          // How many of the open ones are wanted whole.
  bool within_text_ = false;   // Whether part of a scalar or a name has been copied.
  std::string name_;           // The parts so far of one that comes in several.
  std::string scalars_;
  std::string json_;
};

}  // namespace

// Boost's parser takes a pointer to itself to mean that it has failed. So no value may end where it
// begins, as one in the allocation just before it would. This lies between them.
struct ParserMargin {
  char unused = 0;
};

class FieldReader::Parser : ParserMargin, public boost::json::basic_parser<Handler> {
 public:
  explicit Parser(std::span<const Wanted> wanted) : basic_parser(Options(), wanted) {}

  bool Write(std::string_view slice, bool is_last) {
    error_code failure;
    return write_some(!is_last, slice.data(), slice.size(), failure) == slice.size() && !failure;
  }

 private:
  static boost::json::parse_options Options() {
    boost::json::parse_options options;
    options.max_depth = kMaxJsonDepth;
    return options;
  }
};

FieldReader::FieldReader(std::span<const Wanted> wanted)
    : parser_(std::make_unique<Parser>(wanted)) {}

FieldReader::~FieldReader() = default;

bool FieldReader::Read(std::string_view slice, bool is_last) {
  if (!within_value_) {
    // Only white space may come before the brace.
    slice.remove_prefix(std::min(slice.find_first_not_of(" \t\r\n"), slice.size()));
    if (slice.empty()) return !is_last;
    if (slice[0] != '{') return false;
    parser_->reset();
  }
  const bool sound = parser_->Write(slice, is_last);
  within_value_ = sound && !is_last;
  return sound;
}

Field FieldReader::field(size_t index) const { return parser_->handler().field(index); }

void Field::AppendTo(std::string& json) const {
  if (type == Type::kString) {
    json += boost::json::serialize(string_view(text));
  } else {
    json += text;
  }
}

Scalar Scalar::Parse(std::string_view text) {
  const FieldReader::Wanted itself;
  FieldReader::Parser parser({&itself, 1});
  if (parser.Write(text, /*is_last=*/true)) {
    const Field field = parser.handler().field(0);
    if (field.type != Type::kObjectOrArray) return {field.type, std::string(field.text)};
  }
  return {Type::kString, std::string(text)};
}

Result<FieldPath> ParseFieldPath(std::string_view text) {
  const auto refuse = [text](std::string_view fault) {
    return MakeError(ErrorCode::kInvalid, "the field {} {}", Quoted(text), fault);
  };
  if (text.size() > kMaxFieldBytes) return refuse(fmt::format("is over {} bytes", kMaxFieldBytes));
  FieldPath path(1);
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '.') {
      path.emplace_back();
      continue;
    }
    const std::string_view pair = text.substr(i, 2);
    path.back() += text[pair == R"(\.)" || pair == R"(\\)" ? ++i : i];
  }
  if (path.size() > kMaxFieldNames) return refuse(fmt::format("has over {} names", kMaxFieldNames));
  if (std::ranges::any_of(path, &std::string::empty)) {
    return refuse(R"(has an empty name: write \. for a dot that is part of one)");
  }
  return path;
}

}  // namespace varve
