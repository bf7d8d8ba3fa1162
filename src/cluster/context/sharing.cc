#include "cluster/context/sharing.h"

#include <algorithm>

namespace varve {
namespace {

constexpr FormatNumber kFirstFormatWithRanges = 4;
// With fewer, the leader's part of the clients is too much for the others to take over.
constexpr size_t kLeastFollowersForClients = 3;

}  // namespace

bool AllKnowRanges(std::span<const Member> members) {
  return std::ranges::all_of(
      members, [](const Member& member) { return member.newest_format >= kFirstFormatWithRanges; });
}

std::set<std::string> StrangersTo(const Member& self, std::span<const Member> members) {
  std::set<std::string> strangers;
  for (const Member& member : members) {
    if (member.zone != self.zone || member.cache_disk_bytes == 0) {
      strangers.insert(member.peer_address);
    }
  }
  return strangers;
}

std::vector<uint64_t> DisksOf(std::span<const Member> members) {
  std::vector<uint64_t> disks;
  for (const Member& member : members) {
    if (member.cache_disk_bytes > 0) disks.push_back(member.cache_disk_bytes);
  }
  return disks;
}

std::vector<Member> MembersForClients(const Member& self, std::vector<Member> members,
                                      std::string_view leader) {
  const bool spares_leader = members.size() > kLeastFollowersForClients;
  if (AllKnowRanges(members)) {
    std::erase_if(members, [&self](const Member& member) { return member.zone != self.zone; });
  }
  if (spares_leader && members.size() > 1) {
    std::erase_if(members, [leader](const Member& member) { return member.name == leader; });
  }
  return members;
}

}  // namespace varve
