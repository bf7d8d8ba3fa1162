#include "net/login.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "net/signature.h"

namespace varve {
namespace {

std::string Prove(std::string_view side, const LoginTerms& terms, std::string_view password) {
  const std::string statement =
      fmt::format("{} {} {} {}{}{}", side, terms.node_challenge, terms.client_challenge,
                  terms.address, terms.user.empty() ? "" : " ", terms.user);
  return absl::BytesToHexString(Sign(password, statement));
}

}  // namespace

std::string NewChallenge() { return absl::BytesToHexString(NewSecret()); }

std::string LoginTerms::ClientProof(std::string_view password) const {
  return Prove("client", *this, password);
}

std::string LoginTerms::NodeProof(std::string_view password) const {
  return Prove("node", *this, password);
}

std::string LoginTerms::ReferralProof(std::string_view password, std::string_view own) const {
  return Prove("moved", {node_challenge, client_challenge, std::string(own), user}, password);
}

}  // namespace varve
