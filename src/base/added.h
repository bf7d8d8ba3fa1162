#pragma once

namespace varve {

// How structs gained fields before format 3, kept only for the frozen copies of those structs. New
// code uses OptionalFields.
//
// While each field has its default they take no bytes. Otherwise a zero byte announces them, so
// this stands before a field whose encoding never starts with one.
template <typename Fields>
struct Added {
  Fields* operator->() { return &fields; }
  const Fields* operator->() const { return &fields; }

  Fields fields;
};

}  // namespace varve
