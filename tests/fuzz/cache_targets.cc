// A node's shared cache in simulated time, with a peer that asks it or answers it.
#include <functional>
#include <map>

#include "cache/peers/messages.h"
#include "log/record.h"
#include "sim/world/sandbox.h"
#include "sim/world/sim_disk.h"
#include "sim/world/sim_network.h"
#include "tests/cache/pieces.h"
#include "tests/fuzz/target.h"

namespace varve::fuzz {
namespace {

constexpr uint64_t kUnit = 32;
constexpr int64_t kRecords = 4;

// Its last unit is short.
Piece Table() { return WholeObject(1, (8 * kUnit) + 5); }
Piece Blob() { return WholeObject(2, 4 * kUnit, ObjectKind::kBlob); }
std::string SampleRecordName(int64_t slot) { return RecordName({{1, 1}, Slot{slot}}); }

// A cache over a sound store, which also holds an object that no peer may be given.
class CacheRig : public sim::Sandbox {
 public:
  CacheRig() {
    for (const Piece& object : {Table(), Blob()})
      objects().Write(NameOf(object), ContentOf(object));
    for (int64_t slot = 0; slot < kRecords; ++slot) {
      objects().Write(SampleRecordName(slot), Bytes(fmt::format("record {}", slot)));
    }
    objects().Write("cluster", Bytes("secret"));
    cache_->ExpectTables({Table()});
  }
  ~CacheRig() {
    other_.Crash();
    Stop();
  }

  Cache& cache() { return *cache_; }
  Transport& peer() { return *peer_; }
  const std::string& address() { return process().name(); }

  // What a sound peer answers, if it holds everything.
  std::optional<Bytes> Truth(const Question& question) {
    if (question.want == Want::kPing) return Bytes();
    if (question.want == Want::kMeet) return Encode(Inputs{address(), "peer"});
    if (question.want == Want::kRecord) return objects().Read(question.name);
    const Piece& piece = question.piece;
    const std::optional<Bytes> object = objects().Read(NameOf(piece));
    if (!object || question.want == Want::kDiscard || piece.offset > object->size() ||
        piece.size > object->size() - piece.offset) {
      return std::nullopt;
    }
    return object->Slice(piece.offset, piece.size);
  }

  void CheckReads() {
    for (uint64_t offset = 1; offset + kUnit <= Table().size; offset += 2 * kUnit) {
      INVARIANT(Run(FindOrLoad(cache(), Part(Table(), offset, kUnit))).ok(),
                "no peer can make a read of a sound store fail");
    }
  }

 private:
  sim::SimNetwork network_{world()};
  sim::Process& other_ = world().AddProcess("peer");
  std::unique_ptr<Transport> peer_ = network_.Listen(other_);
  std::unique_ptr<Transport> transport_ = network_.Listen(process());
  std::unique_ptr<Cache> cache_ = Cache::Over(store(), kCluster,
                                              {.memory_bytes = 16 * kKiB,
                                               .disk_unit_bytes = kUnit,
                                               .peers = {transport_.get(), &executor(), address()}},
                                              std::make_unique<sim::SimDisk>(12 * kUnit));
};

bool MayBeShared(std::string_view name) {
  return name.find('.') == std::string_view::npos &&
         (name.starts_with(kLogPrefix) || name.starts_with(ObjectPrefix(ObjectKind::kTable)) ||
          name.starts_with(ObjectPrefix(ObjectKind::kBlob)));
}

void CheckAnswer(CacheRig& rig, const Question& question, const Bytes& answer) {
  if (question.want == Want::kMeet) {
    INVARIANT(Decode<Inputs>(answer).ok(), "a meeting gives addresses");
  } else if (question.want == Want::kLacked) {
    INVARIANT(answer.empty(), "word that a piece is lacked holds nothing");
  } else {
    INVARIANT(rig.Truth(question) == answer, "a peer is given just what it asked for");
  }
}

// The input is requests, which are renumbered. They come in pairs, so that some overlap and some
// find what earlier ones left on the disk.
bool RunCacheRequests(const std::string& input) {
  CacheRig rig;
  const sim::SimStore::Trap store_requests(rig.objects(), {}, sim::Fate::kNormal);
  std::map<uint64_t, Question> open;
  bool hung_up = false;
  bool gave = false;
  const auto on_reply = [&](const Bytes& message) {
    const PieceReply reply = *Decode<PieceReply>(message);
    const auto asked = open.extract(reply.id);
    INVARIANT(!asked.empty(), "a request has one reply");
    if (reply.bytes) CheckAnswer(rig, asked.mapped(), *reply.bytes);
    gave |= reply.bytes.has_value();
  };
  const std::unique_ptr<Link> link = rig.peer().Dial(rig.address(), PeerService::kCache);
  link->Start({.on_message = on_reply, .on_close = [&] { hung_up = true; }});
  uint64_t id = 0;
  for (std::string& message : Split(input)) {
    if (const auto request = Decode<PieceRequest>(Bytes(message)); request.ok()) {
      open.emplace(++id, request->question);
      message = Text(PieceRequest{id, request->question});
    }
    link->Send(Bytes(message));
    if (id % 2 == 0) rig.RunFor(10ms);
  }
  rig.RunFor(kLongestPatience + 2s);
  INVARIANT(hung_up || open.empty(), "each request is answered in time");
  INVARIANT(std::ranges::all_of(store_requests.caught(), MayBeShared),
            "a peer reaches only tables, blobs and the log");
  rig.CheckReads();
  return gave && !hung_up;
}

Inputs CacheRequestSeeds() {
  const auto seed = [](const std::vector<Question>& questions) {
    Inputs requests;
    for (const Question& question : questions) requests.push_back(Text(PieceRequest{1, question}));
    return Join(requests);
  };
  const Piece block = Part(Table(), kUnit + 1, 8);
  const Piece value = Part(Blob(), 3, 2 * kUnit);
  const Question record{Want::kRecord, {}, SampleRecordName(1)};
  Piece past_the_end = Part(Table(), 8 * kUnit, 5);
  past_the_end.object_size = UINT64_MAX;
  return {seed({{Want::kPiece, block}}),
          seed({{Want::kPiece, value}}),
          seed({{Want::kPiece, past_the_end}}),
          seed({{Want::kUnit, Part(Table(), 8 * kUnit, 5)}}),
          seed({{Want::kMeet, {}, "peer"}, {Want::kPing}, {Want::kPiece, block}}),
          seed({record, record, record, {Want::kRecord, {}, "log/../cluster"}}),
          seed({{Want::kPiece, block},
                {Want::kUnit, Part(Table(), kUnit, kUnit)},
                {Want::kHeld, block},
                {Want::kDiscard, block},
                {Want::kHeld, block}})};
}

// Makes the cache ask each kind of question.
void UseCache(CacheRig& rig) {
  Cache& cache = rig.cache();
  cache.MeetAt("peer");
  rig.RunFor(10ms);
  for (int64_t slot = 0; slot < kRecords; ++slot) {
    std::ignore = rig.Run(cache.FindRecord(SampleRecordName(slot)));
  }
  cache.SetMembers({rig.address(), "peer"}, {});
  for (const Piece& piece : {Table(), Part(Blob(), 0, 9), Part(Blob(), 9, 9), Blob()}) {
    const Result<Bytes> stored = rig.Run(cache.ReadStored(piece, Lane::kClient));
    INVARIANT(stored.ok() && stored->size() == piece.size, "stored bytes have the piece's size");
  }
  rig.CheckReads();
  rig.Run(cache.Prefetch({Table()}));
  INVARIANT(rig.Run(cache.Refetch(Table())).ok(), "the store has the last word");
  rig.RunFor(10ms);
}

// The peer answers each request with what `reply_to` gives, if anything. False if it was dropped.
bool AskPeer(const std::function<std::optional<Bytes>(CacheRig&, const PieceRequest&)>& reply_to) {
  CacheRig rig;
  std::vector<std::unique_ptr<Link>> links;
  bool hung_up = false;
  rig.peer().OnAccept(PeerService::kCache, [&](std::unique_ptr<Link> accepted) {
    Link* const link = links.emplace_back(std::move(accepted)).get();
    const auto on_request = [&, link](const Bytes& request) {
      if (const auto reply = reply_to(rig, *Decode<PieceRequest>(request))) link->Send(*reply);
    };
    link->Start({.on_message = on_request, .on_close = [&] { hung_up = true; }});
  });
  UseCache(rig);
  return !hung_up;
}

// The input is the peer's replies, in order. After the last it falls silent.
bool RunCacheReplies(const std::string& input) {
  const Inputs replies = Split(input);
  auto next = replies.begin();
  return AskPeer([&](CacheRig& /*rig*/, const PieceRequest& /*request*/) {
    return next == replies.end() ? std::nullopt : std::optional(Bytes(*next++));
  });
}

// A peer that holds everything, and one that holds nothing.
Inputs CacheReplySeeds() {
  Inputs seeds;
  for (const bool holds : {true, false}) {
    Inputs replies;
    AskPeer([&](CacheRig& rig, const PieceRequest& request) {
      const PieceReply reply{request.id, holds ? rig.Truth(request.question) : std::nullopt};
      return Bytes(replies.emplace_back(Text(reply)));
    });
    seeds.push_back(Join(replies));
  }
  return seeds;
}

}  // namespace

const Target kCacheRequests{"cache_requests", RunCacheRequests, CacheRequestSeeds};
const Target kCacheReplies{"cache_replies", RunCacheReplies, CacheReplySeeds};

}  // namespace varve::fuzz
