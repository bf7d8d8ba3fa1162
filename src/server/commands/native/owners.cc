#include "server/commands/native/owners.h"

#include <algorithm>
#include <map>

#include "cluster/context/sharing.h"

namespace varve::resp {
namespace {

void AddNodes(const std::vector<Member>& members, std::string_view leader, Reply& reply) {
  reply.Array(members.size());
  for (const Member& member : members) {
    reply.Array(3);
    reply.Bulk(member.name);
    reply.Bulk(member.client_address);
    reply.Bulk(member.name == leader ? "leader" : "follower");
  }
}

// The same owners for all the keys that have one of the prefixes, with no other key shown.
std::vector<OwnerList::Range> Within(const User& user, std::vector<OwnerList::Range> ranges) {
  if (!user.prefixes || ranges.empty()) return ranges;
  std::map<std::string, std::string> owners = {{"", ""}};
  for (const std::string& prefix : *user.prefixes) {
    owners[prefix] =
        std::ranges::upper_bound(ranges, prefix, {}, &OwnerList::Range::first_key)[-1].owner;
  }
  for (const OwnerList::Range& range : ranges) {
    if (user.Reaches(range.first_key)) owners[range.first_key] = range.owner;
  }
  ranges.clear();
  for (const auto& [first_key, owner] : owners) ranges.push_back({first_key, owner});
  return ranges;
}

}  // namespace

Status RunNodes(Call call) {
  const Node& node = call.client.service.node;
  AddNodes(node.members(), node.view()->leadership->name, call.reply);
  return kOk;
}

Status RunOwners(Call call) {
  const Service& service = call.client.service;
  const std::vector<Member> members = service.node.members();
  const std::string leader = service.node.view()->leadership->name;
  const auto add_owner = [&](const std::string& peer_address) {
    const auto owner = std::ranges::find(members, peer_address, &Member::peer_address);
    owner == members.end() ? call.reply.Nil() : call.reply.Bulk(owner->client_address);
  };
  OwnerList owners = service.cache.ListOwners();
  owners.ranges = Within(call.client.user(), std::move(owners.ranges));
  call.reply.Array(3);
  AddNodes(MembersForClients(service.node.self(), members, leader), leader, call.reply);
  call.reply.Array(owners.ranges.size());
  for (const OwnerList::Range& range : owners.ranges) {
    call.reply.Array(2);
    call.reply.Bulk(range.first_key);
    add_owner(range.owner);
  }
  call.reply.Array(owners.slots.size());
  std::ranges::for_each(owners.slots, add_owner);
  return kOk;
}

}  // namespace varve::resp
