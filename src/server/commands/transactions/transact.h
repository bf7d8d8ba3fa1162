#pragma once

#include <span>

#include "server/commands/client.h"

namespace varve::resp {

// A transaction gives other connections their turn after this much.
inline constexpr size_t kStepsPerTurn = 256;
inline constexpr size_t kWordsPerTurn = 4'096;

// Whether EXEC must be refused, because the connection's name requires a watch that it lacks.
bool HasLostWatch(const Client& client, const Watches& watches);
// Whether the connection's name says that a plain write can only be part of a transaction.
bool RequiresMulti(const Client& client);
// Nil or ERR would say that it was not applied, but a library also resends what it had no reply to.
Error LostPartOfTransaction(std::string_view command);
// Whether the commit was refused because a key that it watched or read has changed.
bool IsBroken(const Result<Receipt>& verdict);

// Runs the steps as if at one timestamp, and starts again if a key that they read has changed.
// Gives their replies, or nothing if a watched key has changed. A step's own error is its reply;
// any other error fails them all.
Task<Result<std::optional<Reply>>> Transact(Client& client, std::span<const Step> steps,
                                            const Watches& watches);

}  // namespace varve::resp
