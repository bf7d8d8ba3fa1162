// LOGIN, by which a client and a node each prove that they know the password.
#pragma once

#include <string>
#include <string_view>

namespace varve {

std::string NewChallenge();

// What both proofs are made of. The client's goes first, so that a node gives a stranger nothing to
// test guesses of the password against.
struct LoginTerms {
  std::string ClientProof(std::string_view password) const;
  std::string NodeProof(std::string_view password) const;
  // From a node that advertises `own` in place of `address`, for the client to dial that.
  std::string ReferralProof(std::string_view password, std::string_view own) const;

  std::string node_challenge;
  std::string client_challenge;
  // Only the node that advertises this takes the proof, so whatever has taken over an address
  // cannot pass it on to another. Empty for any node, as behind a balancer.
  std::string address;
  std::string user;  // Empty for the default user.
};

}  // namespace varve
