#pragma once

namespace varve {

// Ends the fields that a stored or exchanged struct had in format 3, and takes one byte. A later
// release adds its fields after this one, at the end. An older reader skips those, and a newer
// reader leaves at its default each one that the writer did not know.
//
// An older node also drops them from any copy that it writes. So nothing may rely on a new field
// until the cluster's format is one that every node must read (docs/formats.md).
struct OptionalFields {
  friend bool operator==(const OptionalFields&, const OptionalFields&) = default;
};

}  // namespace varve
