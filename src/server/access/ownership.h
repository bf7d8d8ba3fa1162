// Tokens and pins have no key, so a user's name keeps them apart from other users'. It becomes part
// of the token or of the pin's id, and the cluster stores nothing else about their owner.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "server/access/user.h"

namespace varve {

// Makes a token one that no other user can send. It depends only on the user's name, so a write
// that is sent again after a change of the user's rights still applies once.
void MakeTokenOwn(const User& user, std::string& token);

// The id for a new pin, or zero to let the leader choose. `token` may be empty.
int64_t NewPinId(const User& user, std::string token);
// An admin with no prefixes owns all pins.
bool OwnsPin(const User& user, int64_t id);
Status CheckOwnsPin(const User& user, int64_t id);

// What the ids of that user's pins start with. No two users of a node may have the same.
uint32_t PinMarkOf(std::string_view name);

}  // namespace varve
