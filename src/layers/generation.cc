#include "layers/generation.h"

#include <algorithm>

#include <boost/container/static_vector.hpp>

#include "base/hooks.h"
#include "base/prefetch.h"
#include "layers/index/ingest_entries.h"
#include "table/blob_format.h"
#include "table/filter.h"

namespace varve {
namespace {

class GenerationCursor final : public RowCursor {
 public:
  GenerationCursor(const KeyTree& tree, const CursorStart& start)
      : tree_(tree), reverse_(start.reverse) {
    Enter(reverse_ && !start.key ? tree.Before(std::nullopt) : tree.At(start.key.value_or("")));
    while (start.key && next_ < stretch_.count &&
           (reverse_ ? Upcoming().key() > *start.key : Upcoming().key() < *start.key)) {
      ++next_;
    }
    MoveToNextKey();
    if (!done() && row_.key == start.key && row_.ts > start.ts) SkipTo(start.ts);
  }

  void SkipTo(Timestamp ts) override {
    const RowNode* row = ts > Timestamp{} ? row_node_->AtOrBefore(ts) : nullptr;
    row == nullptr ? MoveToNextKey() : LandOn(row_.key, row);
  }

  void SkipOutside(const Period& period) override {
    const RowNode* row = row_.ts > period.at ? row_node_->AtOrBefore(period.at) : nullptr;
    if (row != nullptr) return LandOn(row_.key, row);
    next_ == stretch_.count&& FarBound() != nullptr ? Leap(period) : MoveToNextKey();
  }

 private:
  const KeyNode* FarBound() const { return reverse_ ? stretch_.lower : stretch_.upper; }

  // From the end of a stretch, moves to the next that meets the period, or to the edge if that is
  // nearer.
  void Leap(const Period& period) {
    const KeyNode* bound = tree_.BoundBefore(period, FarBound(), reverse_);
    if (bound != FarBound()) REACHED("ingest.stretches_skipped");
    std::optional<std::string_view> edge = period.edge;
    if (bound != nullptr && !(edge && IsPastEdge(bound->key(), *edge, reverse_)))
      edge = bound->key();
    state_ = State::kDone;
    if (!edge) return;
    EnterPast(*edge);
    while (next_ < stretch_.count && !IsPastEdge(Upcoming().key(), *edge, reverse_)) ++next_;
    MoveToNextKey();
  }

  void EnterPast(std::string_view edge) { Enter(reverse_ ? tree_.Before(edge) : tree_.At(edge)); }

  const KeyNode& Upcoming() const {
    return *stretch_.keys[reverse_ ? stretch_.count - 1 - next_ : next_];
  }

  void Enter(const KeyTree::Stretch& stretch) {
    stretch_ = stretch;
    next_ = 0;
    for (size_t i = 0; i < stretch.count; ++i) Prefetch(stretch.keys[i]->newest(), sizeof(RowNode));
  }

  void MoveToNextKey() {
    if (next_ == stretch_.count) {
      state_ = State::kDone;
      if (FarBound() == nullptr) return;
      EnterPast(FarBound()->key());
    }
    LandOn(Upcoming().key(), Upcoming().newest());
    ++next_;
  }

  void LandOn(std::string_view key, const RowNode* row) {
    row_node_ = row;
    row_ = row->Row(key);
    state_ = State::kOnRow;
  }

  const KeyTree& tree_;
  bool reverse_;
  KeyTree::Stretch stretch_;
  size_t next_ = 0;  // How many of the stretch's keys the cursor has reached.
  const RowNode* row_node_ = nullptr;
};

// Fetches what finding or adding rows with these hashes will read, one link of every chain at a
// time.
void PrefetchChains(const KeyIndex& index, std::span<const uint64_t> hashes) {
  for (const uint64_t hash : hashes) index.PrefetchSlot(hash);
  boost::container::static_vector<const KeyNode*, KeyTree::kGroupKeys> nodes;
  for (const uint64_t hash : hashes) {
    if (const KeyNode* node = index.Guess(hash))
      Prefetch(nodes.emplace_back(node), 2 * sizeof(KeyNode));
  }
  for (const KeyNode* node : nodes) Prefetch(node->newest(), sizeof(RowNode));
  for (const KeyNode* node : nodes) node->newest()->PrefetchJump();
}

}  // namespace

size_t Generation::bytes() const {
  return sizeof(*this) + key_arena_.bytes() + row_arena_.bytes() +
         (entries_ ? entries_->bytes() : 0);
}

void Generation::Add(Space space, std::span<const RowView> rows) {
  for (const RowView& row : rows) {
    sizes_.flushed += FlushedBytes(row);
    if (entries_ && space == Space::kRows) sizes_.flushed += entries_->MostFlushedBytes(row);
    if (!IsPointer(row.kind)) continue;
    if (const Result<BlobPointer> pointer = DecodeBlobPointer(row.body()); pointer.ok()) {
      sizes_.in_blobs += pointer->value_size;
      sizes_.largest_blob = std::max(sizes_.largest_blob, pointer->blob_size);
    }
  }
  for (size_t first = 0; first < rows.size(); first += KeyTree::kGroupKeys) {
    AddGroup(KeysOf(space),
             rows.subspan(first, std::min(KeyTree::kGroupKeys, rows.size() - first)));
  }
}

void Generation::AddGroup(Keys& keys, std::span<const RowView> rows) {
  boost::container::static_vector<uint64_t, KeyTree::kGroupKeys> hashes;
  for (const RowView& row : rows) hashes.push_back(KeyHash(row.key));
  PrefetchChains(keys.index, {hashes.data(), hashes.size()});

  boost::container::static_vector<const KeyNode*, KeyTree::kGroupKeys> new_keys;
  int64_t keys_added = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    const RowView& row = rows[i];
    KeyNode* node = keys.index.Find(row.key, hashes[i]);
    const RowNode* older = node == nullptr ? nullptr : node->newest();
    const Timestamp previous_ts = older == nullptr ? after_ts_ : older->ts();
    INVARIANT_LT(previous_ts, row.ts, "a row is newer than the cut and than its key's other rows");

    const bool deletes = row.kind == RowKind::kDelete;
    if (older == nullptr || (older->kind() == RowKind::kDelete) != deletes) {
      keys_added += deletes ? -1 : 1;
    }

    const RowNode* added = RowNode::Create(row_arena_, row, older);
    if (node != nullptr) {
      node->set_newest(added);
      if (row.kind != RowKind::kDelete && !PresentAt(older->Row(row.key), row.ts)) {
        keys.sorted.NoteArrival(row.key, row.ts);
      }
    } else {
      node = KeyNode::Create(key_arena_, row.key, added);
      keys.index.Insert(node, hashes[i]);
      new_keys.push_back(node);
    }
    if (&keys == &KeysOf(Space::kRows)) commit_order_.Append(node, added);
  }
  keys.sorted.Insert({new_keys.data(), new_keys.size()});
  if (&keys == &KeysOf(Space::kRows)) keys_added_.fetch_add(keys_added, std::memory_order_relaxed);
}

std::optional<RowView> Generation::Find(Space space, std::string_view key, uint64_t key_hash,
                                        Timestamp at) const {
  const KeyNode* node = KeysOf(space).index.Find(key, key_hash);
  const RowNode* row = node == nullptr ? nullptr : node->newest()->AtOrBefore(at);
  if (row == nullptr) return std::nullopt;
  return row->Row(node->key());
}

void Generation::PrefetchKeys(Space space, std::span<const uint64_t> key_hashes) const {
  PrefetchChains(KeysOf(space).index, key_hashes);
}

std::unique_ptr<RowCursor> Generation::NewCursor(Space space, const CursorStart& start) const {
  return std::make_unique<GenerationCursor>(KeysOf(space).sorted, start);
}

}  // namespace varve
