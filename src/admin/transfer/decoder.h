#pragma once

#include <iconv.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace varve::transfer {

// Turns text of another encoding into UTF-8, in pieces that may end within a character.
class Decoder {
 public:
  // Takes any name that iconv knows.
  static Result<Decoder> From(const std::string& encoding);

  // Appends the whole characters to `out`. An empty piece ends the text. If some bytes are no
  // character, it appends those before them, and fails.
  Status Decode(std::string_view piece, std::string& out);

 private:
  Decoder(std::string encoding, iconv_t converter)
      : encoding_(std::move(encoding)), converter_(converter, iconv_close) {}

  std::string encoding_;
  std::unique_ptr<void, int (*)(iconv_t)> converter_;
  std::string undecoded_;
};

}  // namespace varve::transfer
