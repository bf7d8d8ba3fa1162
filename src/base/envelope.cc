#include "base/envelope.h"

#include <xxhash.h>
#include <boost/endian/conversion.hpp>

namespace varve {
namespace {

constexpr std::string_view kMagic = "VARVE";
constexpr size_t kChecksumOffset = kMagic.size() + sizeof(FormatNumber);
constexpr size_t kHeaderBytes = kChecksumOffset + sizeof(uint64_t);
static_assert(kHeaderBytes == internal::kEnvelopeHeaderBytes);

FormatNumber VersionOf(std::string_view envelope) { return envelope[kMagic.size()]; }

// It covers the version, which decides how the body is read. Versions 1 and 2 are read alike, and
// their checksums left it out.
uint64_t BodyChecksum(ClusterId cluster, std::string_view name, std::string_view envelope) {
  const FormatNumber version = VersionOf(envelope);
  const bool covered = version != 1 && version != 2;
  return Checksum(envelope.substr(kHeaderBytes),
                  Checksum(name, cluster.value) + (covered ? version : 0));
}

}  // namespace

uint64_t Checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

FormatNumber EnvelopeVersion(const Bytes& object) { return VersionOf(object.view()); }

namespace internal {

void FinishEnvelope(ClusterId cluster, std::string_view name, std::span<char> envelope,
                    FormatNumber version) {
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
  if (EnvelopeVersion(object) > kEnvelopeVersion) {
    return MakeError(ErrorCode::kCorrupt,
                     "{} has format version {}, and this release reads up to {}", name,
                     EnvelopeVersion(object), NewestFormat());
  }
  if (boost::endian::load_little_u64(header + kChecksumOffset) !=
      BodyChecksum(cluster, name, object.view())) {
    return MakeError(ErrorCode::kCorrupt, "{} fails its checksum", name);
  }
  return object.Slice(kHeaderBytes);
}

}  // namespace internal
}  // namespace varve
