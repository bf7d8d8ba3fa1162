// The benchmark's server that only replies, for the peers' generator. It answers GET with the row
// as loaded, which it makes on the spot. Usage: ceiling PORT THREADS ROWS SEED VALUE_BYTES
#include "bench/floor/reply_server.h"
#include "client/resp.h"
#include "generator/ledger.h"
#include "generator/socket.h"
#include "net/ports.h"

namespace varve::peers {
namespace {

class RowResponder final : public bench::Responder {
 public:
  RowResponder(const Ledger& rows, uint32_t value_bytes)
      : rows_(rows), value_bytes_(value_bytes), header_(fmt::format("${}\r\n", value_bytes)) {}

  void Answer(std::span<const std::string_view> words, WriteQueue& out) override {
    thread_local std::string value;
    rows_.values().Make(rows_.keys().Number(words.back()).value_or(0), 0, value_bytes_, value);
    out.Append(header_);
    out.Append(value);
    out.Append("\r\n");
  }

 private:
  const Ledger& rows_;
  const uint32_t value_bytes_;
  const std::string header_;
};

void Main(std::span<char*> arguments) {
  const auto number = [&](size_t i) {
    const auto parsed =
        i < arguments.size() ? client::ToNumber<uint32_t>(arguments[i]) : std::nullopt;
    if (!parsed) Quit("usage: ceiling PORT THREADS ROWS SEED VALUE_BYTES");
    return *parsed;
  };
  auto listener = Listener::Open({kDefaultHost, static_cast<uint16_t>(number(1))});
  if (!listener.ok()) Quit(listener.error().message);
  const Ledger rows(number(3), number(4));
  RunTask(bench::ServeReplies(*std::move(listener), number(2), [&rows, value_bytes = number(5)] {
    return std::make_unique<RowResponder>(rows, value_bytes);
  }));
}

}  // namespace
}  // namespace varve::peers

int main(int argc, char** argv) { varve::peers::Main(std::span(argv, argc)); }
