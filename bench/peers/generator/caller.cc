#include "generator/caller.h"

#include <fmt/format.h>

namespace varve::peers {

void Tally::Merge(const Tally& other) {
  reads += other.reads;
  writes += other.writes;
  read_waits.Merge(other.read_waits);
  write_waits.Merge(other.write_waits);
  if (faults == 0) first_fault = other.first_fault;
  faults += other.faults;
}

Caller::Caller(MakeDriver make_driver, uint16_t port, Crew& crew, Ledger& ledger, Tally& tally,
               uint64_t seed)
    : crew_(crew),
      ledger_(ledger),
      tally_(tally),
      random_(seed),
      ranking_(ledger.rows()),
      socket_(Socket::Dial(port)),
      driver_(make_driver(*this, crew.duty)) {
  driver_->Open();
  while (busy_) Receive();
}

bool Caller::Ask() {
  keys_.clear();
  if (crew_.duty.scans()) {
    scanned_.assign(ledger_.rows(), false);
  } else {
    crew_.popularity ? DrawKeys() : TakeKeys();
    if (keys_.empty()) return false;
  }
  batch_.resize(keys_.size());
  for (size_t i = 0; i < keys_.size(); ++i) {
    Item& item = batch_[i];
    item.number = keys_[i];
    item.key = ledger_.keys().Key(item.number);
    item.writes_before = ledger_.acknowledged(item.number);
    if (!crew_.duty.writes()) continue;
    item.version = ledger_.version(item.number);
    ledger_.values().Make(item.number, item.writes_before, crew_.value_bytes, item.value);
  }
  expected_ = crew_.duty.scans() ? ledger_.rows() : batch_.size();
  answered_ = 0;
  busy_ = true;
  asked_at_ = Clock::now();
  driver_->Ask(batch_);
  return true;
}

void Caller::DrawKeys() {
  while (keys_.size() < crew_.depth) {
    const uint32_t key = ranking_.Key(crew_.popularity->Draw(random_));
    const bool free =
        crew_.duty.writes() ? ledger_.Begin(key) : std::ranges::count(keys_, key) == 0;
    if (free) keys_.push_back(key);
  }
  std::ranges::sort(keys_);
}

void Caller::TakeKeys() {
  const uint32_t first = crew_.next_key.fetch_add(crew_.depth);
  for (uint32_t key = first; key < std::min(first + crew_.depth, crew_.end_key); ++key) {
    if (!crew_.duty.writes() || ledger_.Begin(key)) keys_.push_back(key);
  }
}

void Caller::Receive() {
  if (!socket_.Receive()) Quit("the server closed a connection: " + tally_.first_fault);
  while (!socket_.unread().empty()) {
    const size_t taken = driver_->Take(socket_.unread());
    if (taken == 0) return;
    socket_.Consume(taken);
  }
}

void Caller::Send(std::string_view bytes) {
  if (!bytes.empty() && !socket_.Send(bytes)) Quit("the server closed a connection");
}

void Caller::Check(const Item& item, std::string_view value) {
  const std::optional<WriteId> write = ledger_.values().Identify(item.number, value);
  if (!write) return OnError(fmt::format("row {} is absent or damaged", item.number));
  const When when = crew_.duty.when;
  const WriteId oldest = when == When::kLatest ? item.writes_before - 1 : 0;
  const WriteId newest = when == When::kPast ? 0 : ledger_.begun(item.number) - 1;
  if (*write == oldest || (*write > oldest && *write <= newest)) return;
  OnError(fmt::format("row {} shows write {}, not {} to {}", item.number, *write, oldest, newest));
}

const Item* Caller::NextItem() {
  return answered_++ < batch_.size() ? &batch_[answered_ - 1] : nullptr;
}

void Caller::OnValue(std::string_view value) {
  if (const Item* item = NextItem()) Check(*item, value);
}

void Caller::OnWritten(int64_t version) {
  if (const Item* item = NextItem()) ledger_.Acknowledge(item->number, version);
}

void Caller::OnRow(std::string_view key, std::string_view value) {
  const std::optional<uint64_t> number = ledger_.keys().Number(key);
  if (!number || *number >= scanned_.size() || scanned_[*number] ||
      (driver_->scans_in_order() && *number != answered_)) {
    return OnError(fmt::format("the scan gave {} after {} rows", key, answered_));
  }
  scanned_[*number] = true;
  ++answered_;
  if (crew_.duty.job == Job::kScan) Check({.number = static_cast<uint32_t>(*number)}, value);
}

void Caller::OnError(std::string_view message) {
  if (tally_.faults++ == 0) tally_.first_fault = message;
}

void Caller::OnDone() {
  busy_ = false;
  if (answered_ != expected_) return OnError(fmt::format("{} answers of {}", answered_, expected_));
  if (expected_ == 0) return;
  const bool wrote = crew_.duty.writes();
  (wrote ? tally_.writes : tally_.reads) += answered_;
  (wrote ? tally_.write_waits : tally_.read_waits)
      .Add(std::chrono::duration_cast<Duration>(Clock::now() - asked_at_));
}

}  // namespace varve::peers
