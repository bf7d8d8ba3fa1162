#include "generator/grpc_channel.h"

#include <array>
#include <utility>

#include "generator/big_endian.h"
#include "generator/socket.h"

namespace varve::peers {
namespace {

// Before each message: whether it is compressed, and its size.
constexpr size_t kPrefixBytes = 5;

std::string_view Text(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

nghttp2_nv Field(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

GrpcChannel& Self(void* channel) { return *static_cast<GrpcChannel*>(channel); }

}  // namespace

nghttp2_session_callbacks* GrpcChannel::Callbacks() {
  nghttp2_session_callbacks* callbacks = nullptr;
  nghttp2_session_callbacks_new(&callbacks);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks, [](auto, auto, auto, const uint8_t* bytes, size_t size, void* channel) {
        Self(channel).reply_ += Text(bytes, size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_header_callback(
      callbacks, [](auto, auto, const uint8_t* name, size_t name_size, const uint8_t* value,
                    size_t value_size, auto, void* channel) {
        if (Text(name, name_size) == "grpc-message" && value_size > 0) {
          Self(channel).host_.OnError(Text(value, value_size));
        }
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks,
                                                         [](auto, auto, auto, void* channel) {
                                                           Self(channel).replied_ = true;
                                                           return 0;
                                                         });
  return callbacks;
}

GrpcChannel::GrpcChannel(Driver::Host& host) : host_(host) {
  static const nghttp2_session_callbacks* const callbacks = Callbacks();
  nghttp2_session_client_new(&session_, callbacks, this);
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE,
                                      NGHTTP2_MAX_WINDOW_SIZE};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE);
}

void GrpcChannel::Call(std::string_view method, std::string_view message) {
  request_.assign(1, '\0');
  AppendBigEndian<uint32_t>(request_, message.size());
  unsent_ = request_ += message;
  const std::array fields{Field(":method", "POST"),
                          Field(":scheme", "http"),
                          Field(":path", method),
                          Field(":authority", "localhost"),
                          Field("content-type", "application/grpc"),
                          Field("te", "trailers")};
  const nghttp2_data_provider body{.read_callback = [](auto, auto, uint8_t* into, size_t room,
                                                       uint32_t* flags, auto, void* channel) {
    std::string_view& unsent = Self(channel).unsent_;
    const size_t size = unsent.copy(reinterpret_cast<char*>(into), room);
    unsent.remove_prefix(size);
    if (unsent.empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }};
  nghttp2_submit_request(session_, nullptr, fields.data(), fields.size(), &body, nullptr);
  Flush();
}

std::optional<std::string> GrpcChannel::Take(std::string_view bytes) {
  const ssize_t taken = nghttp2_session_mem_recv(
      session_, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  if (taken < 0) Quit(nghttp2_strerror(taken));
  Flush();
  if (!std::exchange(replied_, false)) return std::nullopt;
  return std::exchange(reply_.erase(0, kPrefixBytes), {});
}

void GrpcChannel::Flush() {
  const uint8_t* bytes = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &bytes)) > 0;) {
    out_ += Text(bytes, size);
  }
  host_.Send(out_);
  out_.clear();
}

}  // namespace varve::peers
