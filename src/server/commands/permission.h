// Whether a user may run a request. The interpreter asks about every request, and again about the
// read or commit that it plans. Each refusal is kNoPerm.
#pragma once

#include "server/access/user.h"
#include "server/commands/command.h"

namespace varve::resp {

// Checks the role, and the keys that the spec says where to find. A user with prefixes is refused
// any command whose keys nobody checks.
Status Permit(const User& user, const CommandSpec& spec, const Request& request);
// For EXEC, since the user may have lost rights after its commands were queued.
Status Permit(const User& user, const Multi& multi, const Watches& watches);

// Each runs a command's planner, and checks the keys and the range of what it has planned. A
// commit's token becomes the user's own.
Status PlanAllowed(const Reader& reader, const Call& call, Read& read);
Result<Write> PlanAllowed(const User& user, Planner plan, const Request& request);

}  // namespace varve::resp
