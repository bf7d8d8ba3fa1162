#include "table/hash_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/envelope.h"
#include "base/prefetch.h"
#include "base/split_mix.h"
#include "table/filter.h"

namespace varve {
namespace {

using Word = HashIndex::Word;

struct Header {
  boost::endian::little_uint64_t checksum;
  uint8_t version;
  boost::endian::little_uint32_t slots;
  boost::endian::little_uint32_t homes;
  boost::endian::little_uint32_t blocks;
};

// A key's home is a line of the processor's cache. It takes the first free slot from there on.
constexpr size_t kLineSlots = 16;
struct alignas(kLineSlots * sizeof(Word)) Line {
  std::array<Word, kLineSlots> slots;
};

// A slot's low bits are a code, and the others are bits of its key's hash. The codes after these
// are twice a block's number, counted from 1, plus 1 if the key continues in the next block.
constexpr uint32_t kFree = 0;
constexpr uint32_t kShared = 1;  // By keys whose hashes are too alike.

// More would leave too few bits of the hash to tell keys apart.
constexpr size_t kMaxBlocks = (1 << 20) - 1;

uint32_t CodeMask(size_t blocks) { return std::bit_ceil<uint32_t>(2 * (blocks + 1)) - 1; }

// The salt keeps anyone from choosing keys that crowd one home.
uint32_t SaltOf(ObjectId table) { return static_cast<uint32_t>(table.nonce); }
uint64_t Salted(uint64_t key_hash, uint32_t salt) { return SplitMix(key_hash + salt).Next(); }

size_t HomeOf(uint64_t salted, size_t homes) {
  return (((salted >> 32) * homes) >> 32) * kLineSlots;
}

// The first slot from the key's home on that is free, or has its bits. The last slot must be free.
size_t SlotOf(const Word* slots, size_t homes, uint32_t code_mask, uint64_t salted) {
  size_t slot = HomeOf(salted, homes);
  while (slots[slot] != kFree && (slots[slot] ^ static_cast<uint32_t>(salted)) > code_mask) ++slot;
  return slot;
}

}  // namespace

Result<Piece> HashIndex::Locate(const TableInfo& table, const Block& root) {
  const Piece after = RootPiece(table);
  const uint64_t begin = root.offset(root.count());
  if (begin > after.offset) return DamagedBlock(after, "overlaps its index blocks");
  return TablePiece(table, begin, after.offset);
}

Result<HashIndex> HashIndex::Decode(ClusterId cluster, const Piece& piece, std::string_view stored,
                                    std::shared_ptr<const void> charge) {
  RETURN_IF_ERROR(CheckSeal(cluster, piece, stored));
  const auto malformed = [&] { return DamagedBlock(piece, "is a malformed hash index"); };
  if (stored.size() < sizeof(Header)) return malformed();
  const auto& header = *reinterpret_cast<const Header*>(stored.data());
  const std::string_view body = stored.substr(sizeof(Header));
  const uint64_t words = uint64_t{header.slots} + header.blocks + 1;
  if (header.homes == 0 || header.homes * kLineSlots > header.slots || header.blocks > kMaxBlocks ||
      body.size() != words * sizeof(Word)) {
    return malformed();
  }

  struct Memory {
    std::shared_ptr<const void> charge;
    std::vector<Line> lines;
  };
  const auto memory =
      std::make_shared<Memory>(std::move(charge), std::vector<Line>((words / kLineSlots) + 1));
  body.copy(reinterpret_cast<char*>(memory->lines.data()), body.size());
  HashIndex index;
  index.slots_ = {memory, reinterpret_cast<const Word*>(memory->lines.data())};
  index.slot_count_ = header.slots;
  index.homes_ = header.homes;
  index.blocks_ = header.blocks;
  index.salt_ = SaltOf(piece.object);

  const std::span<const Word> bounds = index.bounds();
  if (index.slots_.get()[index.slot_count_ - 1] != kFree || bounds.back() > piece.offset ||
      std::ranges::adjacent_find(bounds, std::greater_equal<>()) != bounds.end()) {
    return malformed();
  }
  return index;
}

// A third of homes overflow into the next line.
void HashIndex::Prefetch(uint64_t key_hash) const {
  varve::Prefetch(slots_.get() + HomeOf(Salted(key_hash, salt_), homes_), sizeof(Line) + 1);
}

HashIndex::Lead HashIndex::Find(uint64_t key_hash) const {
  const uint32_t mask = CodeMask(blocks_);
  const Word* slots = slots_.get();
  const uint32_t code = slots[SlotOf(slots, homes_, mask, Salted(key_hash, salt_))] & mask;
  if (code <= kShared || code / 2 > blocks_) return {.possible = code != kFree};
  return {true, &bounds()[(code / 2) - 1], code % 2 == 1};
}

HashIndexBuilder::HashIndexBuilder(ObjectId table) : salt_(SaltOf(table)) {}

void HashIndexBuilder::AddBlock(const BlockBuilder& entries, uint64_t end) {
  const auto code = static_cast<uint32_t>(2 * bounds_.size());
  bounds_.push_back(end);
  rows_ += entries.count();
  for (size_t entry = 0; entry < entries.count(); ++entry) {
    const std::string_view key = entries.Key(entry);
    if (keys_.empty() || key != (entry == 0 ? last_key_ : entries.Key(entry - 1))) {
      keys_.push_back({Salted(KeyHash(key), salt_), code});
    } else if (entry == 0) {
      keys_.back().code |= 1;
    }
  }
  last_key_ = entries.Key(entries.count() - 1);
}

bool HashIndexBuilder::IsWanted() const {
  const size_t blocks = bounds_.size() - 1;
  return blocks > 1 && blocks <= kMaxBlocks && bounds_.back() <= UINT32_MAX &&
         HashIndex::Pays(rows_, bounds_.back());
}

size_t HashIndexBuilder::estimated_size() const {
  if (!IsWanted()) return 0;
  return (keys_.size() * HashIndex::kBytesPerKey) + (bounds_.size() * sizeof(Word));
}

std::string HashIndexBuilder::Finish() const {
  if (!IsWanted()) return {};
  const size_t blocks = bounds_.size() - 1;
  const size_t homes = (keys_.size() * HashIndex::kBytesPerKey / sizeof(Line)) + 1;
  const uint32_t mask = CodeMask(blocks);
  std::vector<Word> words(homes * kLineSlots, kFree);
  for (const Key& key : keys_) {
    Word& slot = words[SlotOf(words.data(), homes, mask, key.hash)];
    slot = (static_cast<uint32_t>(key.hash) & ~mask) | (slot == kFree ? key.code : kShared);
    if (words.back() != kFree) words.emplace_back(kFree);
  }

  const Header header{
      .version = kTableVersion, .slots = words.size(), .homes = homes, .blocks = blocks};
  for (const uint64_t bound : bounds_) words.emplace_back(bound);
  std::string out(reinterpret_cast<const char*>(&header), sizeof(header));
  out.append(reinterpret_cast<const char*>(words.data()), words.size() * sizeof(Word));
  return out;
}

}  // namespace varve
