#pragma once

#include <concepts>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace varve {

// Immutable bytes that are cheap to copy, slice and hand to another thread.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `owner` keeps `view` alive and unchanged.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  // `fill` is given the new bytes, and must write them all.
  template <std::invocable<char*> Function>
  static Bytes Fill(size_t size, Function fill) {
    auto owner = std::make_shared_for_overwrite<char[]>(size);  // NOLINT(*-c-arrays)
    const std::string_view view(owner.get(), size);
    fill(owner.get());
    return {std::move(owner), view};
  }
  static Bytes Copy(std::string_view bytes) {
    return Fill(bytes.size(), [bytes](char* out) { bytes.copy(out, bytes.size()); });
  }

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  // These keep all of these bytes alive. `part` must lie within view().
  Bytes Slice(size_t offset, size_t size = std::string_view::npos) const& {
    return {owner_, view_.substr(offset, size)};
  }
  Bytes Slice(size_t offset, size_t size = std::string_view::npos) && {
    return {std::move(owner_), view_.substr(offset, size)};
  }
  Bytes Share(std::string_view part) const { return {owner_, part}; }

  friend bool operator==(const Bytes& a, const Bytes& b) { return a.view_ == b.view_; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace varve
