#include "compaction/part_crew.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "base/async.h"
#include "compaction/write_part.h"

namespace varve {
namespace {

Counter taken_back("compaction_parts_taken_back",
                   "Parts of compactions that the leader wrote because their owner did not");

// What one thread writes, with a distant store and some time to spare.
constexpr double kThreadBytesPerSecond = 40 * kMiB;
// Each piece leaves a table that is not full. At the end of a range there is one anyway.
constexpr uint64_t kLeastTablesInPiece = 2;
constexpr uint64_t kRangePiecesInTable = 32;
constexpr Duration kSteerInterval = 100ms;

using Tables = std::vector<TableInfo>;

double RateOf(const Job& job) {
  return job.bytes_per_second ? job.bytes_per_second->load()
                              : std::numeric_limits<double>::infinity();
}

bool HasPointers(const Part& part) {
  return std::ranges::any_of(part.sources, [](const Part::Source& source) {
    return std::ranges::any_of(source.tables, &TableInfo::blob_bytes);
  });
}

// Writes pieces at once, each with a rewriter of its own.
class Crew {
 public:
  Crew(Rewriter& rewriter, OwnerList owners, size_t pieces_with_pointers)
      : rewriter_(rewriter),
        job_(rewriter.job()),
        owners_(std::move(owners.ranges)),
        storage_(rewriter.uploader().storage()),
        idle_threads_(job_.part_threads) {
    // They share what a step may move of values.
    storage_.tuning.step_bytes =
        (storage_.tuning.step_bytes / std::max<size_t>(pieces_with_pointers, 1)) + 1;
    tasks_.Spawn(Steer());
  }

  Future<Result<Tables>> Begin(Part piece) { return Start(tasks_, Write(std::move(piece))); }

 private:
  Task<Result<Tables>> Write(Part piece) {
    const Manifest& base = job_.base->manifest();
    const PartOrder order{std::move(piece), job_.ticket, base.cut.state, base.ranges,
                          storage_.tuning.table_bytes};
    std::optional<WrittenPart> written;
    if (const std::string owner = OwnerOf(order.part); !owner.empty()) {
      written = co_await Delegate(owner, order);
      if (!written && PLANTED_BUG("failed_part_is_empty")) co_return Tables();
    }
    if (!written) {
      Result<WrittenPart> here = co_await WriteHere(order);
      if (!here.ok()) {
        // The others fail for being cancelled, which says nothing.
        if (!failure_) failure_ = here.error();
        steering_->cancelled = true;
        co_return *failure_;
      }
      written = *std::move(here);
    }
    rewriter_.Absorb(*written);
    co_return std::move(written->tables);
  }

  // Empty if the piece is for this node. Moving values is, since only its store keeps to the
  // budget.
  std::string OwnerOf(const Part& piece) const {
    if (owners_.empty() || piece.space != Space::kRows) return {};
    if (!rewriter_.draining().empty() && HasPointers(piece)) return {};
    return std::ranges::upper_bound(owners_, piece.first_key(), {},
                                    &OwnerList::Range::first_key)[-1]
        .owner;
  }

  Task<std::optional<WrittenPart>> Delegate(std::string owner, const PartOrder& order) {
    while (orders_.count(owner) >= kMostOrdersAtOwner) co_await freed_.Wait();
    const auto place = orders_.insert(owner);
    ShareRate();
    auto asked = job_.delegate(owner, order, steering_);
    std::optional<WrittenPart> written = co_await asked;
    orders_.erase(place);
    freed_.Notify();
    if (written && !job_.retry) storage_.NoteProgress();
    if (!written) taken_back.Add();
    co_return written;
  }

  Task<Result<WrittenPart>> WriteHere(const PartOrder& order) {
    while (idle_threads_.empty()) co_await freed_.Wait();
    if (steering_->cancelled) co_return Error{ErrorCode::kUnavailable, "the job was cancelled"};
    Executor* const thread = idle_threads_.back();
    idle_threads_.pop_back();
    ShareRate();
    auto writing = RunOn(*thread, std::bind_front(FillOrder, storage_, order, steering_,
                                                  LocalTerms{rewriter_.draining(), job_.retry}));
    Result<WrittenPart> written = co_await writing;
    idle_threads_.push_back(thread);
    freed_.Notify();
    co_return written;
  }

  void ShareRate() {
    const size_t running = orders_.size() + job_.part_threads.size() - idle_threads_.size();
    steering_->bytes_per_second = RateOf(job_) / static_cast<double>(std::max<size_t>(running, 1));
  }

  Task<> Steer() {
    for (;; co_await Sleep(kSteerInterval)) {
      ShareRate();
      if (job_.cancelled && *job_.cancelled) steering_->cancelled = true;
    }
  }

  Rewriter& rewriter_;
  const Job& job_;
  const std::vector<OwnerList::Range> owners_;
  Storage storage_;
  const std::shared_ptr<Steering> steering_ = std::make_shared<Steering>();
  std::vector<Executor*> idle_threads_;
  std::multiset<std::string> orders_;  // The owners of those that are out.
  std::optional<Error> failure_;
  Signal freed_;
  TaskScope tasks_;
};

Task<Result<std::vector<Tables>>> WriteInTurn(Rewriter& rewriter, const std::vector<Part>& parts) {
  std::vector<Tables> tables;
  for (const Part& part : parts) {
    CO_ASSIGN_OR_RETURN(tables.emplace_back(), co_await WritePart(rewriter, part));
  }
  co_return tables;
}

}  // namespace

Task<Result<std::vector<Tables>>> WriteParts(Rewriter& rewriter, std::vector<Part> parts) {
  const Job& job = rewriter.job();
  if (job.part_threads.empty() || job.room != Room::kAmple || job.most_bytes != kAnyBytes) {
    co_return co_await WriteInTurn(rewriter, parts);
  }
  OwnerList owners = job.delegate ? job.base->storage().cache->ListOwners() : OwnerList();
  const auto threads =
      static_cast<uint64_t>(std::clamp(std::ceil(RateOf(job) / kThreadBytesPerSecond), 1.0,
                                       static_cast<double>(job.part_threads.size())));
  const uint64_t table_bytes = rewriter.tuning().table_bytes;
  const uint64_t bytes = parts.front().bytes();
  if (owners.ranges.empty() && (threads == 1 || bytes < 2 * kLeastTablesInPiece * table_bytes)) {
    co_return co_await WriteInTurn(rewriter, parts);
  }

  REACHED("compaction.in_pieces");
  const uint64_t most_bytes = std::max(bytes / threads, kLeastTablesInPiece * table_bytes);
  std::vector<std::pair<size_t, Part>> pieces;
  for (size_t part = 0; part < parts.size(); ++part) {
    std::span<const OwnedRange> ranges;
    if (parts[part].space == Space::kRows) ranges = job.base->manifest().ranges;
    for (Part& piece :
         Divide(std::move(parts[part]), ranges, table_bytes / kRangePiecesInTable, most_bytes)) {
      pieces.emplace_back(part, std::move(piece));
    }
  }
  Crew crew(rewriter, std::move(owners),
            std::ranges::count_if(pieces, HasPointers, &std::pair<size_t, Part>::second));
  std::vector<Future<Result<Tables>>> begun;
  begun.reserve(pieces.size());
  for (auto& [part, piece] : pieces) begun.push_back(crew.Begin(std::move(piece)));
  // Even after a failure it waits for all, so that none uploads once the job's ticket has closed.
  std::vector<Tables> tables(parts.size());
  Status all = kOk;
  for (size_t piece = 0; piece < pieces.size(); ++piece) {
    const Result<Tables> written = co_await begun[piece];
    if (!written.ok()) all = written.error();
    if (all.ok()) std::ranges::copy(*written, std::back_inserter(tables[pieces[piece].first]));
  }
  CO_RETURN_IF_ERROR(all);
  co_return tables;
}

}  // namespace varve
