#include "bench/workload/dataset.h"

#include <xxhash.h>

#include <array>
#include <cmath>
#include <cstring>

#include <fmt/compile.h>

#include "base/split_mix.h"
#include "base/types.h"
#include "client/resp.h"

namespace varve::bench {
namespace {

using client::ToNumber;

// Every value starts {"etag":"<the seal, 16 hex digits>","rev":<its write>,
constexpr std::string_view kBeforeSeal = R"({"etag":")";
constexpr size_t kSealDigits = 16;
constexpr size_t kSealEnd = kBeforeSeal.size() + kSealDigits;
constexpr std::string_view kBeforeWrite = R"(","rev":)";
constexpr size_t kWriteStart = kSealEnd + kBeforeWrite.size();
constexpr size_t kKeyDigits = 9;
// A blob's chunk, so that no two chunks are alike.
constexpr size_t kSparseStride = 32 * kKiB;

constexpr auto kStatuses = std::to_array<std::string_view>(
    {"booked", "collected", "loaded", "in_transit", "at_customs", "held", "released", "delivered"});
constexpr auto kPorts = std::to_array<std::string_view>(
    {"NLRTM", "DEHAM", "BEANR", "GBFXT", "ESVLC", "GRPIR", "CNSHA", "CNNGB", "SGSIN", "KRPUS",
     "JPYOK", "INNSA", "AEJEA", "USLAX", "USNYC", "USSAV", "CAVAN", "BRSSZ", "ZADUR", "AUMEL"});
constexpr auto kWords = std::to_array<std::string_view>(
    {"fragile", "keep", "dry", "call", "before", "delivery", "gate", "pallets", "chilled", "dock",
     "signature", "required", "tail", "lift", "weekdays", "only", "stack", "seal", "checked"});

template <size_t kSize>
std::string_view Pick(const std::array<std::string_view, kSize>& choices, SplitMix& random) {
  return choices[random.Below(kSize)];
}

template <typename Format, typename... Args>
void Append(std::string& out, const Format& format, const Args&... args) {
  std::array<char, 192> text;  // NOLINT(*-member-init)
  out.append(text.data(), fmt::format_to(text.data(), format, args...));
}

void AppendShipment(std::string& out, size_t size, SplitMix& random) {
  constexpr size_t kRoomForEvent = 110;
  out.reserve(size + kRoomForEvent);
  Append(out, FMT_COMPILE(R"("status":"{}","from":"{}","to":"{}","customer":{},"weight_kg":{},)"),
         Pick(kStatuses, random), Pick(kPorts, random), Pick(kPorts, random),
         100'000 + random.Below(900'000), 20 + random.Below(26'000));
  Append(out, FMT_COMPILE(R"("unit":"HGFU{}","events":[)"), 1'000'000 + random.Below(9'000'000));
  for (uint64_t at = 1'790'000'000 + random.Below(9'000'000); out.size() + kRoomForEvent <= size;
       at += random.Below(200'000)) {
    if (out.back() == '}') out += ',';
    Append(out, FMT_COMPILE(R"({{"at":{},"status":"{}","port":"{}","scanner":"{:x}"}})"), at,
           Pick(kStatuses, random), Pick(kPorts, random), random.Next() >> 32U);
  }
  out += R"(],"note":")";
  while (out.size() < size) out.append(Pick(kWords, random)).push_back(' ');
  out.resize(size - 2);
  out += "\"}";
}

// Zeros, with a word of noise every `stride` bytes.
void AppendDocument(std::string& out, size_t size, size_t stride, SplitMix& random) {
  size_t filled = out.size();
  out.resize(size + sizeof(uint64_t));
  for (; filled < size; filled += stride) {
    const uint64_t noise = random.Next();
    std::memcpy(&out[filled], &noise, sizeof(noise));
  }
  out.resize(size);
}

uint64_t Seal(uint64_t salt, std::string_view value) {
  const std::string_view sealed = value.substr(kSealEnd);
  return XXH3_64bits(sealed.data(), sealed.size()) ^ salt;
}

struct Label {
  uint64_t salt;
  WriteId write;
};

std::optional<Label> ReadLabel(std::string_view value) {
  if (value.size() <= kWriteStart || !value.starts_with(kBeforeSeal)) return std::nullopt;
  const auto seal = ToNumber<uint64_t>(value.substr(kBeforeSeal.size(), kSealDigits), 16);
  const std::string_view rest = value.substr(kWriteStart);
  const auto write = ToNumber<WriteId>(rest.substr(0, rest.find(',')));
  if (!seal || !write) return std::nullopt;
  return Label{*seal ^ Seal(0, value), *write};
}

}  // namespace

std::string Dataset::Key(uint64_t number) const {
  return fmt::format(FMT_COMPILE("{}/{:09}"), name(), number);
}

std::optional<uint64_t> Dataset::Number(std::string_view key) const {
  const size_t slash = name().size();
  if (key.size() != slash + 1 + kKeyDigits || !key.starts_with(name()) || key[slash] != '/') {
    return std::nullopt;
  }
  const auto number = ToNumber<uint64_t>(key.substr(slash + 1));
  return number < size_ ? number : std::nullopt;
}

uint64_t Dataset::Salt(uint64_t key) const {
  return SplitMix(seed_ ^ SplitMix((2 * key) + (documents() ? 1 : 0)).Next()).Next();
}

size_t Dataset::ValueBytes(double fraction) const {
  if (!documents()) return static_cast<size_t>(200 + (1001 * std::pow(fraction, 1.5)));
  // A power law, whose exponent makes the mean 75 KB.
  constexpr double kSmallest = 4'000;
  constexpr double kLargest = 1'000'000;
  constexpr double kExponent = 0.425;
  const double tail = 1 - (fraction * (1 - std::pow(kSmallest / kLargest, kExponent)));
  return static_cast<size_t>(kSmallest * std::pow(tail, -1 / kExponent));
}

std::string Dataset::Value(uint64_t key, WriteId write) const {
  return SaltedValue(Salt(key), write);
}

std::string Dataset::SaltedValue(uint64_t salt, WriteId write) const {
  std::string value;
  Append(value, FMT_COMPILE("{}{:016x}{}{},"), kBeforeSeal, 0, kBeforeWrite, write);
  SplitMix random(Seal(salt, value));
  const size_t size = ValueBytes(random.Fraction());
  if (documents()) {
    AppendDocument(value, size, kind_ == Kind::kDocuments ? sizeof(uint64_t) : kSparseStride,
                   random);
  } else {
    AppendShipment(value, size, random);
  }
  fmt::format_to(&value[kBeforeSeal.size()], FMT_COMPILE("{:016x}"), Seal(salt, value));
  return value;
}

std::optional<WriteId> Dataset::Identify(uint64_t key, std::string_view value) const {
  const std::optional<Label> label = ReadLabel(value);
  if (!label || label->salt != Salt(key)) return std::nullopt;
  return label->write;
}

bool Dataset::IsGenerated(std::string_view value) const {
  const std::optional<Label> label = ReadLabel(value);
  return label && SaltedValue(label->salt, label->write) == value;
}

}  // namespace varve::bench
