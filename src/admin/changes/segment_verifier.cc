#include "admin/changes/segment_verifier.h"

#include "admin/backup_store.h"
#include "admin/changes/segment_store.h"
#include "admin/overlap.h"

namespace varve {
namespace {

Task<Status> Check(Storage storage, Segment segment, VerifyReport& report) {
  const Result<SegmentBody> body = co_await LoadSegment(storage, segment);
  const Result<RowBatch> rows = body.ok() ? UnpackRows(segment, body->packed_rows) : body.error();
  if (!rows.ok()) co_return report.Note(SegmentName(segment), rows.error());
  report.changes += rows->rows.size();
  co_return kOk;
}

}  // namespace

Task<Status> CheckSegments(Storage storage, VerifyReport& report) {
  CO_ASSIGN_OR_RETURN(const Backups backups, co_await LoadBackups(storage));
  CO_ASSIGN_OR_RETURN(const std::vector<Segment> segments,
                      co_await ListSegments(*backups.checkpoint));
  Overlap<Status> checks(kSegmentsAtOnce, kSegmentBytesAtOnce);
  for (const Segment& segment : segments) {
    checks.Add(Check(storage, segment, report), segment.size);
    while (checks.due()) CO_RETURN_IF_ERROR(co_await checks.Next());
  }
  while (!checks.empty()) CO_RETURN_IF_ERROR(co_await checks.Next());
  for (const Segment& orphan : FindOrphans(segments, backups.checkpoint->manifest())) {
    CO_RETURN_IF_ERROR(report.Note(SegmentName(orphan), LostBefore(*storage.store, orphan)));
  }
  co_return kOk;
}

}  // namespace varve
