#include "cache/peers/piece_server.h"

#include "base/async.h"
#include "base/codec.h"
#include "base/counter.h"
#include "cache/pieces/unit_store.h"

namespace varve {
namespace {

Counter served_bytes("cache_served_bytes",
                     "Bytes of tables, blobs and records that were sent to peers.");

constexpr size_t kLongestName = 300;

}  // namespace

PieceServer::PieceServer(const PeerAccess& access, Source source) : source_(std::move(source)) {
  access.executor->Post([this, transport = access.transport] {
    transport->OnAccept(PeerService::kCache,
                        [this](std::unique_ptr<Link> link) { Accept(std::move(link)); });
  });
}

void PieceServer::Accept(std::unique_ptr<Link> link) {
  const auto asker = askers_.emplace(askers_.end());
  asker->link = std::move(link);
  asker->link->Start(
      {.on_message = [this, asker](const Bytes& message) { OnRequest(asker, message); },
       .on_close = [this, asker] { askers_.erase(asker); }});
}

void PieceServer::OnRequest(Handle asker, const Bytes& message) {
  const Result<PieceRequest> request = Decode<PieceRequest>(message);
  // An asker is allowed twice its own limits, since those leave out pings and the replies' headers.
  if (!source_ || !request.ok() || request->question.most_bytes() > kMaxUnitBytes ||
      request->question.name.size() > kLongestName ||
      asker->open_requests >= 2 * kMaxAwaitedRequests ||
      asker->open_bytes + asker->link->queued_bytes() > 2 * kMaxAwaitedBytes) {
    askers_.erase(asker);
  } else if (request->question.want == Want::kPing) {
    asker->link->Send(Encode(PieceReply{request->id, Bytes()}));
  } else {
    asker->tasks.Spawn(Answer(*asker, *request));
  }
}

Task<> PieceServer::Answer(Asker& asker, PieceRequest request) {
  const Question& question = request.question;
  const uint64_t size = question.most_bytes();
  ++asker.open_requests;
  asker.open_bytes += size;
  const Result<Bytes> bytes = co_await Within(Now() + question.patience(), source_(question));
  --asker.open_requests;
  asker.open_bytes -= size;
  PieceReply reply{request.id};
  if (bytes.ok() && bytes->size() <= size) {
    served_bytes.Add(bytes->size());
    reply.bytes = *bytes;
  }
  asker.link->Send(Encode(reply));
}

}  // namespace varve
