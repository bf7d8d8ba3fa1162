#include "server/access/ownership.h"

#include <absl/strings/escaping.h>

#include "base/envelope.h"
#include "base/executor.h"
#include "net/signature.h"
#include "server/access/accounts.h"

namespace varve {
namespace {

constexpr std::string_view kOwnTokenStart = "\x01user:";

// These ids lie above the timestamps that other pins have for ids, and still fit the numbers of
// JavaScript. Two pins that draw the same id share one, which keeps what both were promised.
constexpr uint64_t kLeastPinId = uint64_t{1} << 52;
constexpr uint64_t kPinIdsPerMark = uint64_t{1} << 32;

uint64_t FirstPinIdOf(const User& user) {
  return kLeastPinId + PinMarkOf(user.name) * kPinIdsPerMark;
}

}  // namespace

// The default user's tokens stay as they are, since stores from before there were users hold them.
void MakeTokenOwn(const User& user, std::string& token) {
  if (token.empty() || (user.name == kDefaultUser && !token.starts_with(kOwnTokenStart))) return;
  token = std::string(kOwnTokenStart) + absl::Base64Escape(Sign(user.name, token));
}

int64_t NewPinId(const User& user, std::string token) {
  MakeTokenOwn(user, token);
  if (user.unlimited()) {
    return token.empty() ? 0 : static_cast<int64_t>(kLeastPinId + Checksum(token) % kLeastPinId);
  }
  const uint64_t drawn = token.empty() ? Executor::Current().Random() : Checksum(token);
  return static_cast<int64_t>(FirstPinIdOf(user) + drawn % kPinIdsPerMark);
}

bool OwnsPin(const User& user, int64_t id) {
  return user.unlimited() || static_cast<uint64_t>(id) - FirstPinIdOf(user) < kPinIdsPerMark;
}

Status CheckOwnsPin(const User& user, int64_t id) {
  if (OwnsPin(user, id)) return kOk;
  return MakeError(ErrorCode::kNoPerm, "{} is not a pin of user {}", id, Quoted(user.name));
}

uint32_t PinMarkOf(std::string_view name) {
  return static_cast<uint32_t>(Checksum(name) % (kLeastPinId / kPinIdsPerMark));
}

}  // namespace varve
