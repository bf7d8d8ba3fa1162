#include "admin/transfer/decoder.h"

#include <array>
#include <bit>
#include <cerrno>

namespace varve::transfer {

Result<Decoder> Decoder::From(const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (std::bit_cast<intptr_t>(converter) != -1) return Decoder(encoding, converter);
  return MakeError(ErrorCode::kInvalid, "no encoding is named {}. `iconv --list` gives the names",
                   Quoted(encoding));
}

Status Decoder::Decode(std::string_view piece, std::string& out) {
  undecoded_ += piece;
  char* from = undecoded_.data();
  size_t left = undecoded_.size();
  // Some encodings hold a letter back in case an accent follows. No input makes them give it up.
  char** const input = piece.empty() && left == 0 ? nullptr : &from;
  int stop = E2BIG;
  while (stop == E2BIG) {
    std::array<char, 4096> decoded{};
    char* to = decoded.data();
    size_t room = decoded.size();
    stop = iconv(converter_.get(), input, &left, &to, &room) == static_cast<size_t>(-1) ? errno : 0;
    out.append(decoded.data(), to);
  }
  undecoded_.erase(0, undecoded_.size() - left);
  if (stop == 0 || (stop == EINVAL && !piece.empty())) return kOk;
  return MakeError(ErrorCode::kInvalid, "this is not {} text: the byte 0x{:02x} {}", encoding_,
                   static_cast<uint8_t>(undecoded_.front()),
                   stop == EINVAL ? "starts a character that is cut off" : "is no character");
}

}  // namespace varve::transfer
