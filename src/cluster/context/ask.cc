#include "cluster/context/ask.h"

namespace varve {

Future<std::optional<Bytes>> FirstMessage(Link& link, Duration patience,
                                          std::function<void()> on_opening) {
  const Promise<std::optional<Bytes>> heard;
  link.Start({.on_message = [heard](Bytes message) { heard.Set(std::move(message)); },
              .on_close = [heard] { heard.Set(std::nullopt); },
              .on_opening =
                  [restart = GiveUpAfter(patience, heard, {}), on_opening = std::move(on_opening)] {
                    restart();
                    if (on_opening) on_opening();
                  }});
  return heard.future();
}

Task<std::optional<Bytes>> AskOnce(Transport& transport, std::string address, PeerService service,
                                   Bytes request, Duration patience,
                                   std::function<void()> on_opening) {
  const std::unique_ptr<Link> link = transport.Dial(address, service);
  const auto answer = FirstMessage(*link, patience, std::move(on_opening));
  link->Send(std::move(request));
  co_return co_await answer;
}

}  // namespace varve
