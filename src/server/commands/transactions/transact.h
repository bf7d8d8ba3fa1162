#pragma once

#include <span>

#include "server/commands/client.h"

namespace varve::resp {

// Runs the steps as if at one timestamp, and starts again if a key that they read has changed.
// Gives their replies, or nothing if a watched key has changed. A step's own error is its reply;
// any other error fails them all.
Task<Result<std::optional<Reply>>> Transact(Client& client, std::span<const Step> steps,
                                            const Watches& watches);

}  // namespace varve::resp
