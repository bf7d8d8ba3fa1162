#pragma once

#include <memory>

namespace varve {

// Whether no other owner is left, so that the caller may change the object. Unlike a bare
// use_count(), this orders the caller after all that other threads did before they let go.
template <typename T>
bool IsSoleOwner(const std::shared_ptr<T>& pointer) {
  if (pointer.use_count() != 1) return false;
  // Dropping a copy acquires the count. A fence would too, but ThreadSanitizer cannot follow one.
  std::shared_ptr<T>(pointer).reset();
  return true;
}

}  // namespace varve
