#include "bench/report/tally.h"

#include <algorithm>

namespace varve::bench {

Histogram& Tally::WaitsAt(size_t node, Kind kind) {
  if (node >= nodes.size()) nodes.resize(node + 1);
  return nodes[node][static_cast<size_t>(kind)];
}

Histogram Tally::Waits(size_t node, Kinds kinds) const {
  Histogram waits;
  if (node >= nodes.size()) return waits;
  for (const Kind kind : kinds) waits.Merge(nodes[node][static_cast<size_t>(kind)]);
  return waits;
}

Histogram Tally::Waits(Kinds kinds) const {
  Histogram waits;
  for (size_t node = 0; node < nodes.size(); ++node) waits.Merge(Waits(node, kinds));
  return waits;
}

uint64_t Tally::failed() const {
  uint64_t count = 0;
  for (const auto& [word, of_word] : failures) count += of_word.count;
  return count;
}

void Tally::NoteFailure(const Error& error) {
  Failures& of_word = failures[std::string(ErrorWord(error.code))];
  if (of_word.count++ == 0) of_word.example = error.message;
}

void Tally::NoteRead(size_t node, Tenths due, double wait_ms) {
  double& longest = longest_read_ms[{node, due.count()}];
  longest = std::max(longest, wait_ms);
}

void Tally::Merge(const Tally& other) {
  for (size_t node = 0; node < other.nodes.size(); ++node) {
    for (const Kind kind : kAllKinds) {
      WaitsAt(node, kind).Merge(other.nodes[node][static_cast<size_t>(kind)]);
    }
  }
  send_delay.Merge(other.send_delay);
  commits += other.commits;
  conflicts += other.conflicts;
  routed_reads += other.routed_reads;
  scan_rows += other.scan_rows;
  document_bytes_read += other.document_bytes_read;
  document_bytes_written += other.document_bytes_written;
  for (const auto& [where, ms] : other.longest_read_ms)
    NoteRead(where.first, Tenths(where.second), ms);
  for (const auto& [word, theirs] : other.failures) {
    Failures& ours = failures[word];
    if (ours.count == 0) ours.example = theirs.example;
    ours.count += theirs.count;
  }
}

}  // namespace varve::bench
