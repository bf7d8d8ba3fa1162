// What a stranger can send: RESP, and the start of a peer link.
#include "net/peer_handshake.h"
#include "server/commands/arguments.h"
#include "server/commands/redis/glob.h"
#include "server/resp/request_parser.h"
#include "tests/fuzz/target.h"

namespace varve::fuzz {
namespace {

using resp::RequestParser;

constexpr resp::FrameLimits kSmallLimits{.arguments = 16,
                                         .argument_bytes = 8 * kKiB,
                                         .request_bytes = 16 * kKiB,
                                         .inline_bytes = 256,
                                         .room_bytes = 10 * kKiB};

void ParseArguments(const resp::Request& request) {
  for (size_t i = 0; i < request.size(); ++i) {
    std::ignore = resp::ParseWhen(request[i]);
    std::ignore = resp::Arguments(request, i).Stamp();
    if (const auto number = resp::ParseNumber(request[i]); number.ok()) {
      INVARIANT_EQ(std::to_string(*number), request[i], "a number has one spelling");
    }
  }
  if (request.size() < 2) return;
  std::ignore = resp::ParseRange(request, /*paged=*/true);
  if (resp::CheckPattern(request[0]).ok() && resp::MatchesGlob(request[0], request[1])) {
    INVARIANT(request[1].starts_with(resp::GlobPrefix(request[0])), "a match has the prefix");
  }
}

struct Transcript {
  std::vector<Inputs> requests;  // Empty for one that was skipped.
  bool refused = false;

  friend bool operator==(const Transcript&, const Transcript&) = default;
};

Transcript Parse(std::string_view stream, size_t piece_bytes) {
  RequestParser parser;
  Transcript seen;
  for (std::string_view piece; !seen.refused && (!piece.empty() || !stream.empty());) {
    if (piece.empty()) {
      piece = stream.substr(0, piece_bytes);
      stream.remove_prefix(piece.size());
    }
    const RequestParser::Outcome outcome = parser.Parse(piece, kSmallLimits);
    INVARIANT_LT(parser.bytes(), 2 * kSmallLimits.request_bytes, "the limits bound the memory");
    if (outcome == RequestParser::Outcome::kIncomplete) continue;
    seen.refused = outcome >= RequestParser::Outcome::kMalformed;
    Inputs& words = seen.requests.emplace_back();
    if (outcome == RequestParser::Outcome::kRequest) {
      words = resp::Strings(parser.request(), 0);
      if (piece_bytes == SIZE_MAX) ParseArguments(parser.request());
    }
    parser.request().Clear();
  }
  return seen;
}

bool RunResp(const std::string& input) {
  const Transcript whole = Parse(input, SIZE_MAX);
  INVARIANT(whole == Parse(input, 1 + (input.size() % 7)), "splitting a stream changes nothing");
  return !whole.refused;
}

Inputs RespSeeds() {
  return {"*3\r\n$3\r\nPUT\r\n$1\r\nk\r\n$5\r\nhello\r\n*1\r\n$3\r\nNOW\r\n",
          "RANGE -30s FROM a BEFORE \"z\\xff\\n\" PREFIX 'p' REV LIMIT 10 KEYSONLY\r\n",
          "DIGEST 2027-01-05T09:30:00.5+01:00 AFTER a TO b\nGETAT 1799148221123456 LATEST RECENT\n",
          "ship*[^a-c]?\\* shipment/x1*\r\n"};
}

const PeerHandshake kDialler{PeerRole::kDialler, "secret", "binding"};
const PeerHandshake kAcceptor{PeerRole::kAcceptor, "secret", "binding"};

bool RunHandshake(const std::string& input) {
  INVARIANT(!kDialler.Read(input).ok(), "only the secret makes an acceptor's introduction");
  const Result<Introduction> read = kAcceptor.Read(input);
  if (!read.ok()) return false;
  INVARIANT_EQ(kDialler.Write(*read), input, "only what a dialler wrote is taken");
  INVARIANT_LT(static_cast<size_t>(read->service), kPeerServices, "only a known service is taken");
  return AgreeOnVersion(OwnPeerVersions(), read->versions).ok();
}

Inputs HandshakeSeeds() {
  Inputs seeds;
  for (size_t service = 0; service < kPeerServices; ++service) {
    seeds.push_back(kDialler.Write({static_cast<PeerService>(service), OwnPeerVersions()}));
  }
  return seeds;
}

}  // namespace

const Target kResp{"resp", RunResp, RespSeeds};
const Target kHandshake{"handshake", RunHandshake, HandshakeSeeds};

}  // namespace varve::fuzz
