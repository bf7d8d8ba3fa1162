#include "server/resp/request.h"

namespace varve::resp {
namespace {

constexpr size_t kAllocationOverhead = 80;
constexpr size_t kKeptSpans = 64;

}  // namespace

std::string_view Request::operator[](size_t index) const {
  const Span& span = spans_[index];
  if (span.own) return *own_[span.place];
  return {shared_.data() + span.place, span.size};
}

Bytes Request::Value(size_t index) const {
  const Span& span = spans_[index];
  return span.own ? Bytes(own_[span.place], (*this)[index]) : Bytes::Copy((*this)[index]);
}

void Request::Begin(size_t size) {
  const bool own = shared_.size() + size > kSharedBytes;
  spans_.push_back({static_cast<uint32_t>(own ? own_.size() : shared_.size()),
                    static_cast<uint32_t>(size), own});
  if (own) own_.emplace_back(std::make_shared<std::string>())->reserve(size);
  bytes_ += size + sizeof(Span) + (own ? kAllocationOverhead : 0);
}

void Request::Append(std::string_view part) {
  if (spans_.back().own) {
    own_.back()->append(part);
  } else {
    // Inserting a range into an InlinedVector goes byte by byte.
    shared_.resize(shared_.size() + part.size());
    part.copy(shared_.end() - part.size(), part.size());
  }
}

void Request::Skip(bool oversized) {
  const std::string name(size() > 0 ? (*this)[0].substr(0, kSharedBytes) : "");
  Clear();
  Begin(name.size());
  Append(name);
  skipped_ = true;
  oversized_ = oversized;
}

void Request::Unwrap(Deadline deadline) {
  spans_.resize(size() - 2);
  spans_.erase(spans_.begin());
  deadline_ = deadline;
}

void Request::Clear() {
  if (spans_.size() > kKeptSpans) {
    *this = {};
    return;
  }
  // Unlike clear(), this keeps their memory.
  spans_.resize(0);
  shared_.resize(0);
  own_.clear();
  bytes_ = 0;
  deadline_ = {};
  skipped_ = oversized_ = false;
}

}  // namespace varve::resp
