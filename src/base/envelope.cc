#include "base/envelope.h"

#include <xxhash.h>
#include <boost/endian/conversion.hpp>

namespace varve {
namespace {

constexpr std::string_view kMagic = "VARVE";
constexpr size_t kChecksumOffset = kMagic.size() + sizeof(kFormatVersion);
constexpr size_t kHeaderBytes = kChecksumOffset + sizeof(uint64_t);
static_assert(kHeaderBytes == internal::kEnvelopeHeaderBytes);

uint64_t BodyChecksum(ClusterId cluster, std::string_view name, std::string_view envelope) {
  return Checksum(envelope.substr(kHeaderBytes), Checksum(name, cluster.value));
}

}  // namespace

uint64_t Checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

bool IsMarked(const Bytes& object) {
  return object.size() >= kHeaderBytes && object.view()[kMagic.size()] == kMarkedVersion;
}

namespace internal {

void FinishEnvelope(ClusterId cluster, std::string_view name, std::span<char> envelope,
                    uint8_t version) {
  kMagic.copy(envelope.data(), kMagic.size());
  envelope[kMagic.size()] = static_cast<char>(version);
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&envelope[kChecksumOffset]),
                                  BodyChecksum(cluster, name, {envelope.data(), envelope.size()}));
}

Result<Bytes> OpenEnvelope(ClusterId cluster, std::string_view name, const Bytes& object) {
  if (object.size() < kHeaderBytes || !object.view().starts_with(kMagic)) {
    return MakeError(ErrorCode::kCorrupt, "{} is not a Varve object", name);
  }
  const auto* header = reinterpret_cast<const unsigned char*>(object.data());
  if (header[kMagic.size()] != kFormatVersion && !IsMarked(object)) {
    return MakeError(ErrorCode::kCorrupt,
                     "{} has format version {}, and this release reads up to {}", name,
                     header[kMagic.size()], kMarkedVersion);
  }
  if (boost::endian::load_little_u64(header + kChecksumOffset) !=
      BodyChecksum(cluster, name, object.view())) {
    return MakeError(ErrorCode::kCorrupt, "{} fails its checksum", name);
  }
  return object.Slice(kHeaderBytes);
}

}  // namespace internal
}  // namespace varve
