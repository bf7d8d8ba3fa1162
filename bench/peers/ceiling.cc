// A server that only replies. It answers GET with the row as loaded, which it makes on the spot, at
// one receive and one send for each batch. Usage: ceiling PORT THREADS ROWS SEED VALUE_BYTES
#include <sys/socket.h>

#include <deque>
#include <thread>

#include "client/resp.h"
#include "generator/ledger.h"
#include "generator/socket.h"

namespace varve::peers {
namespace {

void Serve(Poller& poller, const Ledger& rows, uint32_t value_bytes) {
  const std::string header = fmt::format("${}\r\n", value_bytes);
  std::string value;
  std::string out;
  const auto answer = [&](Socket& socket) {
    out.clear();
    while (true) {
      const Result<size_t> size = client::ReplyFramer().Measure(socket.unread());
      if (!size.ok() || *size == 0) return size.ok() && socket.Send(out);
      client::ReplyReader request(socket.unread());
      request.ExpectArray(2);
      request.Text();
      rows.values().Make(rows.keys().Number(request.Text()).value_or(0), 0, value_bytes, value);
      out.append(header).append(value).append("\r\n");
      socket.Consume(*size);
    }
  };
  while (true) {
    for (const epoll_event& event : poller.Wait(1h)) {
      auto* socket = static_cast<Socket*>(event.data.ptr);
      if (!socket->Receive() || !answer(*socket)) delete socket;
    }
  }
}

[[noreturn]] void Main(std::span<char*> arguments) {
  const auto number = [&](size_t i) {
    const auto parsed =
        i < arguments.size() ? client::ToNumber<uint32_t>(arguments[i]) : std::nullopt;
    if (!parsed) Quit("usage: ceiling PORT THREADS ROWS SEED VALUE_BYTES");
    return *parsed;
  };
  const int listener = Socket::Listen(number(1));
  const Ledger rows(number(3), number(4));
  std::deque<Poller> pollers(number(2));
  for (Poller& poller : pollers) {
    std::thread(Serve, std::ref(poller), std::cref(rows), number(5)).detach();
  }
  for (size_t accepted = 0;; ++accepted) {
    auto* socket = new Socket(accept(listener, nullptr, nullptr));  // Its thread deletes it.
    pollers[accepted % pollers.size()].Watch(*socket, socket);
  }
}

}  // namespace
}  // namespace varve::peers

int main(int argc, char** argv) { varve::peers::Main(std::span(argv, argc)); }
