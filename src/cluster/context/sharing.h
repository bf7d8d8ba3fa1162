// How the members share the work of caching tables, and of serving clients.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/messages/member.h"

namespace varve {

// Whether all the members know of ranges and zones. Release 0.4.0 takes every peer for a home, by
// hash. While one of its nodes is a member, the others do the same.
bool AllKnowRanges(std::span<const Member> members);

// The peer addresses of those that are no homes for `self`, once all know of zones: they are in
// another zone, or have no disk cache.
std::set<std::string> StrangersTo(const Member& self, std::span<const Member> members);

// The sizes of the disk caches that there are.
std::vector<uint64_t> DisksOf(std::span<const Member> members);

// The members that a client of `self` should use: those of its zone, and not the leader if there
// are followers enough.
std::vector<Member> MembersForClients(const Member& self, std::vector<Member> members,
                                      std::string_view leader);

}  // namespace varve
