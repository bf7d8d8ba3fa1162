#include "admin/transfer/text.h"

#include <array>
#include <clocale>
#include <cstdint>
#include <cstring>
#include <cwctype>
#include <iterator>

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <rapidjson/encodings.h>
#include <rapidjson/memorystream.h>

namespace varve::transfer {
namespace {

struct Character {
  unsigned code = 0;
  size_t bytes = 0;  // Zero if they are not UTF-8.

  bool control() const { return code < 0x20 || (code >= 0x7f && code < 0xa0); }
};

Character FirstCharacter(std::string_view bytes) {
  rapidjson::MemoryStream stream(bytes.data(), bytes.size());
  unsigned code = 0;
  if (!rapidjson::UTF8<>::Decode(stream, &code)) return {};
  return {code, stream.Tell()};
}

// By way of the capital, since some letters have two small forms, as sigma does.
unsigned Folded(unsigned code) {
  if (code < 0x80) return absl::ascii_tolower(code);
  static const locale_t unicode = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  return unicode == nullptr ? code : towlower_l(towupper_l(code, unicode), unicode);
}

// For each byte, the letter that follows a backslash, kExamine, or zero if it stands for itself.
using Escapes = std::array<char, 256>;
constexpr char kExamine = '?';

constexpr Escapes MakeEscapes(bool quotes) {
  Escapes escapes{};
  for (size_t byte = 0; byte < escapes.size(); ++byte) {
    if (byte < 0x20 || byte >= 0x7f) escapes[byte] = kExamine;
  }
  escapes['\t'] = 't';
  escapes['\n'] = 'n';
  escapes['\r'] = 'r';
  escapes['\\'] = '\\';
  if (quotes) escapes['"'] = '"';
  return escapes;
}

// Appends the bytes before the first that is marked kExamine, and removes them from `bytes`.
// Returns whether any are left. Values that are JSON need an escape every few bytes, so those cost
// no branch.
bool MoveSimpleBytes(std::string& out, std::string_view& bytes, const Escapes& escapes) {
  constexpr size_t kChunkBytes = 1024;
  std::array<char, 2 * kChunkBytes> buffer;
  for (size_t taken = kChunkBytes; taken == kChunkBytes; bytes.remove_prefix(taken)) {
    char* next = buffer.data();
    taken = 0;
    for (const char byte : bytes.substr(0, kChunkBytes)) {
      const char escape = escapes[static_cast<uint8_t>(byte)];
      if (escape == kExamine) break;
      *next = '\\';
      next += escape != 0;
      *next++ = escape != 0 ? escape : byte;
      ++taken;
    }
    out.append(buffer.data(), next - buffer.data());
  }
  return !bytes.empty();
}

}  // namespace

size_t Utf8Prefix(std::string_view bytes) {
  constexpr uint64_t kHighBits = 0x8080'8080'8080'8080;
  uint8_t all_bits = 0;
  for (const char byte : bytes) all_bits |= static_cast<uint8_t>(byte);
  if (all_bits < 0x80) return bytes.size();
  std::string_view rest = bytes;
  while (!rest.empty()) {
    uint64_t word = kHighBits;
    if (rest.size() >= sizeof(word)) std::memcpy(&word, rest.data(), sizeof(word));
    const size_t step = (word & kHighBits) == 0 ? sizeof(word) : FirstCharacter(rest).bytes;
    if (step == 0) break;
    rest.remove_prefix(step);
  }
  return bytes.size() - rest.size();
}

bool EqualsInAnyCase(std::string_view one, std::string_view other) {
  while (!one.empty() && !other.empty()) {
    const Character a = FirstCharacter(one);
    const Character b = FirstCharacter(other);
    if (a.bytes == 0 || b.bytes == 0 || Folded(a.code) != Folded(b.code)) return false;
    one.remove_prefix(a.bytes);
    other.remove_prefix(b.bytes);
  }
  return one.empty() && other.empty();
}

bool AppendJsonString(std::string& out, std::string_view bytes) {
  static constexpr Escapes kEscapes = MakeEscapes(/*quotes=*/true);
  if (Utf8Prefix(bytes) < bytes.size()) return false;
  out += '"';
  while (MoveSimpleBytes(out, bytes, kEscapes)) {
    const Character character = FirstCharacter(bytes);
    if (character.control()) {
      fmt::format_to(std::back_inserter(out), "\\u{:04x}", character.code);
    } else {
      out += bytes.substr(0, character.bytes);
    }
    bytes.remove_prefix(character.bytes);
  }
  out += '"';
  return true;
}

void AppendEscaped(std::string& out, std::string_view bytes) {
  static constexpr Escapes kEscapes = MakeEscapes(/*quotes=*/false);
  static constexpr std::string_view kDigits = "0123456789abcdef";
  while (MoveSimpleBytes(out, bytes, kEscapes)) {
    const Character character = FirstCharacter(bytes);
    if (character.bytes == 0 || character.control()) {
      const auto byte = static_cast<uint8_t>(bytes.front());
      out += {'\\', 'x', kDigits[byte / 16], kDigits[byte % 16]};
      bytes.remove_prefix(1);
    } else {
      out += bytes.substr(0, character.bytes);
      bytes.remove_prefix(character.bytes);
    }
  }
}

}  // namespace varve::transfer
