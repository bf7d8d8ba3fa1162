// A source that is compiled after this header writes and reads one more field in each manifest and
// in each message to the leader, as a later release might.
#pragma once

#include "base/envelope.h"
#include "cluster/messages/messages.h"
#include "layers/manifest.h"

namespace varve {

Bytes Encode(const ToLeader& message);
Bytes Seal(ClusterId cluster, std::string_view name, const Manifest& manifest);

template <>
Result<ToLeader> Decode(const Bytes& bytes);
template <>
Result<Manifest> Decode(const Bytes& bytes);

}  // namespace varve
