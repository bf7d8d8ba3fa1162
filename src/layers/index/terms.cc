#include "layers/index/terms.h"

#include <algorithm>
#include <deque>

#include "base/async.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "base/turn_meter.h"
#include "table/blob.h"
#include "table/blob_format.h"

namespace varve {
namespace {

constexpr size_t kRowCostBytes = 128;
constexpr size_t kFetchesInFlight = 32;
// Of a large value, between chances to let other work run.
constexpr size_t kSliceBytes = 32 * kKiB;

// Any two scalars that `=` finds equal are spelled alike here. So are a few that it does not, such
// as the strings "1" and "1.0".
class TermHasher {
 public:
  void Add(const Field& field) {
    using enum Field::Type;
    complete_ &= field.type != kMissing && field.type != kObjectOrArray;
    const bool may_be_number = field.type == kNumber || field.type == kString;
    const std::optional<Number> number = may_be_number ? Number::Parse(field.text) : std::nullopt;
    hash_ = number && !PLANTED_BUG("index_keeps_spelling") ? Checksum(number->Spelling(), hash_)
                                                           : Checksum(field.text, hash_ + 1);
  }

  Term term() const { return complete_ ? std::max(hash_, kUnreadTerm + 1) : kNoTerm; }

 private:
  uint64_t hash_ = 0;
  bool complete_ = true;
};

std::vector<FieldReader::Wanted> FieldsOf(std::span<const IndexDefinition> indexes) {
  std::vector<FieldReader::Wanted> wanted;
  for (const IndexDefinition& index : indexes) {
    for (const std::string& field : index.fields) wanted.push_back({*ParseFieldPath(field)});
  }
  return wanted;
}

Task<Result<Bytes>> Fetch(Storage storage, std::string_view encoded_pointer) {
  CO_ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(encoded_pointer));
  Backoff backoff(10ms, 250ms);
  for (int tries = 1;; ++tries, co_await backoff.Wait()) {
    Result<Bytes> value = co_await ReadBlobValue(storage, pointer);
    if (value.ok() || tries == kIndexingTries) co_return value;
  }
}

// Gives the large values of some rows in order, and keeps the next few under way.
class LargeValues {
 public:
  LargeValues(const Storage& storage, std::deque<const RowView*> rows)
      : storage_(storage), rows_(std::move(rows)) {}

  Future<Result<Bytes>> Next() {
    while (fetches_.size() < std::min(rows_.size(), kFetchesInFlight) &&
           bytes_ < storage_.tuning.page_bytes) {
      const RowView& row = *rows_[fetches_.size()];
      bytes_ += IndexingBytes(row);
      fetches_.push_back(Start(scope_, Fetch(storage_, row.body())));
    }
    bytes_ -= IndexingBytes(*rows_.front());
    Future<Result<Bytes>> next = std::move(fetches_.front());
    rows_.pop_front();
    fetches_.pop_front();
    return next;
  }

 private:
  const Storage& storage_;
  std::deque<const RowView*> rows_;
  std::deque<Future<Result<Bytes>>> fetches_;  // Of the first of those.
  uint64_t bytes_ = 0;
  TaskScope scope_;
};

Task<bool> ReadInSlices(FieldReader& reader, Bytes value) {
  bool sound = true;
  TurnMeter turn;
  for (size_t at = 0; sound && at <= value.size(); at += kSliceBytes) {
    const std::string_view slice = value.view().substr(at, kSliceBytes);
    sound = reader.Read(slice, /*is_last=*/slice.size() < kSliceBytes);
    if (turn.Spend(slice.size())) co_await Yield();
  }
  co_return sound;
}

bool IsIndexed(const RowView& row, std::span<const IndexDefinition> indexes) {
  const auto holds = [&](const IndexDefinition& index) {
    return row.key.starts_with(index.prefix);
  };
  return row.kind != RowKind::kDelete && std::ranges::any_of(indexes, holds);
}

// `reader` has just read the key's value, or is null if that could not be had.
void SetTerms(std::string_view key, const FieldReader* reader,
              std::span<const IndexDefinition> indexes, std::span<Term> terms) {
  for (size_t index = 0, first = 0; index < indexes.size();
       first += indexes[index++].fields.size()) {
    if (!key.starts_with(indexes[index].prefix)) continue;
    terms[index] = kUnreadTerm;
    if (reader == nullptr) continue;
    TermHasher hasher;
    for (size_t i = 0; i < indexes[index].fields.size(); ++i) hasher.Add(reader->field(first + i));
    terms[index] = hasher.term();
  }
}

}  // namespace

std::optional<Term> TermOf(const Filter& filter, const IndexDefinition& index) {
  TermHasher hasher;
  for (const std::string& field : index.fields) {
    const FieldPath path = *ParseFieldPath(field);
    const auto equality = std::ranges::find_if(filter.conditions(), [&](const Condition& given) {
      return given.path == path && !given.orders.less && !given.orders.greater;
    });
    if (equality == filter.conditions().end()) return std::nullopt;
    hasher.Add({equality->operand.type, equality->operand.text});
  }
  return hasher.term();
}

Task<Result<Terms>> Terms::Read(Storage storage, std::span<const IndexDefinition> indexes,
                                std::span<const RowView> rows) {
  std::deque<const RowView*> pointers;
  for (const RowView& row : rows) {
    if (IsPointer(row.kind) && IsIndexed(row, indexes)) pointers.push_back(&row);
  }
  LargeValues large(storage, std::move(pointers));

  Terms terms(rows.size(), indexes.size());
  FieldReader reader(FieldsOf(indexes));
  TurnMeter turn;
  for (size_t place = 0; place < rows.size(); ++place) {
    const RowView& row = rows[place];
    if (!IsIndexed(row, indexes)) continue;
    if (turn.Spend(row.payload.size())) co_await Yield();
    const auto own = std::span(terms.terms_).subspan(place * indexes.size(), indexes.size());
    if (!IsPointer(row.kind)) {
      if (reader.Read(row.body())) SetTerms(row.key, &reader, indexes, own);
    } else if (const Result<Bytes> value = co_await large.Next(); value.ok()) {
      REACHED("index.large_value_read");
      const bool sound = co_await ReadInSlices(reader, *value);
      if (sound) SetTerms(row.key, &reader, indexes, own);
    } else if (IsLostOrDamaged(value.error())) {
      SetTerms(row.key, nullptr, indexes, own);
    } else {
      co_return value.error();
    }
  }
  co_return terms;
}

uint64_t IndexingBytes(const RowView& row) {
  const uint64_t own = kRowCostBytes + row.key.size() + row.payload.size();
  if (!IsPointer(row.kind)) return own;
  const Result<BlobPointer> pointer = DecodeBlobPointer(row.body());
  return own + (pointer.ok() ? pointer->value_size : 0);
}

}  // namespace varve
