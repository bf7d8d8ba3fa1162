#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace varve::bench {

// Numbers one key's writes. The loaded value is write 0.
using WriteId = uint32_t;

// The shipments or the documents: keys numbered from 0 in key order, and the value of each write.
// A value starts with a seal over the seed, its key and all its bytes, and then names its write.
class Dataset {
 public:
  enum class Kind : uint8_t {
    kShipments,  // JSON of 200 to 1,200 bytes.
    kDocuments,  // 4 KB to 1 MB of noise.
    // The same sizes, but zeros with a word of noise in each 32 KiB, for bench/blob_server.
    kSparseDocuments,
  };

  static constexpr uint64_t kMaxKeys = 999'999'999;
  static constexpr uint64_t kMeanShipmentBytes = 600;
  static constexpr uint64_t kMeanDocumentBytes = 75'000;

  Dataset(Kind kind, uint64_t size, uint64_t seed) : kind_(kind), size_(size), seed_(seed) {}

  bool documents() const { return kind_ != Kind::kShipments; }
  std::string_view name() const { return documents() ? "document" : "shipment"; }
  uint64_t size() const { return size_; }
  // How many keys a commit of the load has. Terabytes load faster in larger blobs.
  uint64_t batch_keys() const {
    if (kind_ == Kind::kSparseDocuments) return 64;
    return documents() ? 16 : 1000;
  }

  std::string Key(uint64_t number) const;
  // Nothing if `key` is not one of this dataset's.
  std::optional<uint64_t> Number(std::string_view key) const;

  // The size that this `fraction` of all values is under.
  size_t ValueBytes(double fraction) const;
  std::string Value(uint64_t key, WriteId write) const;
  // The write whose value for `key` this is, or nothing if any byte of it is wrong.
  std::optional<WriteId> Identify(uint64_t key, std::string_view value) const;
  // Whether this is a value of some key, under some seed.
  bool IsGenerated(std::string_view value) const;

 private:
  // What the seed and the key add to a seal.
  uint64_t Salt(uint64_t key) const;
  std::string SaltedValue(uint64_t salt, WriteId write) const;

  Kind kind_;
  uint64_t size_;
  uint64_t seed_;
};

}  // namespace varve::bench
