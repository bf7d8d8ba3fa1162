#pragma once

namespace varve {

// Fields that a stored struct has gained since format 1. While each has its default they take no
// bytes, so objects of format 1 read as they always did. New fields go at the end of `Fields`, and
// each needs an operator==.
//
// A zero byte announces them, so this must stand before a field whose encoding never starts with
// one.
template <typename Fields>
struct Added {
  Fields* operator->() { return &fields; }
  const Fields* operator->() const { return &fields; }

  Fields fields;
};

}  // namespace varve
