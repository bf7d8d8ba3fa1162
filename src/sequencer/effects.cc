#include "sequencer/effects.h"

#include "base/hooks.h"
#include "layers/timer.h"
#include "table/blob_format.h"

namespace varve {
namespace {

Timestamp LiveExpiry(const KeyState& key) { return key.present ? key.expires_ts() : Timestamp{}; }

}  // namespace

Status Effects::Add(Op& op, const KeyState& key) {
  switch (op.kind) {
    case OpKind::kCheck:
      break;
    case OpKind::kDelete:
    case OpKind::kDel:
      if (key.present) changed_ += op.delta == 0 ? 1 : op.delta;
      Delete(op, key);
      break;
    case OpKind::kReap:
      if (key.present || key.expires_ts() == Timestamp{}) break;
      REACHED("expiry.row_reaped");
      ++changed_;
      op.value = Bytes(ClearingPayload(key.expires_ts()));
      verdict_.mutations.push_back(
          {.key = op.key, .kind = RowKind::kDelete, .payload = op.value.view()});
      break;
    case OpKind::kExpire: {
      const Expiry* expiry = ExpiryOf(commit_, op);
      if (expiry == nullptr || !key.present || !expiry->Applies(ts(), key.expires_ts())) break;
      ++changed_;
      if (!IsExpiredAt(expiry->Resolve(ts(), key.expires_ts()), ts())) {
        RETURN_IF_ERROR(TakeOldValue(op, key, *expiry));
      }
      Write(op, key, key.row().later_fields());
      break;
    }
    case OpKind::kIncrement: {
      const Result<int64_t> sum = Incremented(key.present, key.number(), op.delta);
      if (!MayFailAlone(op)) {
        ASSIGN_OR_RETURN(sum_, sum);
      } else if (!sum.ok()) {
        REACHED("judge.increment_skipped");
        if (key.number()) changed_ |= OverflowMask(op);
        break;
      }
      op.value = Bytes(std::to_string(*sum));
      [[fallthrough]];
    }
    case OpKind::kPut:
    case OpKind::kInsert:
    case OpKind::kUpdate:
      Write(op, key,
            commit_.row_headers.empty() ? std::string_view()
                                        : commit_.row_headers[&op - commit_.ops.data()]);
  }
  return kOk;
}

void Effects::Write(Op& op, const KeyState& key, std::string_view later_fields) {
  Timestamp expires_ts = op.kind == OpKind::kIncrement ? LiveExpiry(key) : Timestamp{};
  if (const Expiry* expiry = ExpiryOf(commit_, op)) {
    expires_ts = expiry->Resolve(ts(), LiveExpiry(key));
  }
  if (IsExpiredAt(expires_ts, ts())) return Delete(op, key);
  RowKind kind = op.separated ? RowKind::kPointer : RowKind::kInline;
  if (expires_ts != Timestamp{} || !later_fields.empty()) {
    const std::string header = HeaderOf(expires_ts, later_fields);
    kind = KindOf(header, op.separated);
    op.value = Bytes(PayloadOf(header, std::string(op.value.view())));
  }
  verdict_.mutations.push_back({.key = op.key, .kind = kind, .payload = op.value.view()});
  MoveTimer(op, key, expires_ts);
}

void Effects::Delete(const Op& op, const KeyState& key) {
  if (!key.present) return;
  verdict_.mutations.push_back({.key = op.key, .kind = RowKind::kDelete});
  MoveTimer(op, key, {});
}

// A blob whose ticket has closed may be on its way out, and must gain no pointer (B2). So the
// receiving node uploads a large value again. It can have missed only one that is newer than its
// evidence, whose ticket is nearly always open.
Status Effects::TakeOldValue(Op& op, const KeyState& key, const Expiry& expiry) const {
  if (expiry.copied_version == key.version()) return kOk;
  const RowView row = key.row();
  if (row.kind == RowKind::kDelete) {
    return Error{ErrorCode::kInvalid, "the write came without the value whose expiry it changes"};
  }
  op.separated = IsPointer(row.kind);
  op.value = Bytes::Copy(row.body());
  if (!op.separated) return kOk;
  ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.body()));
  if (pointer.blob.ticket > state_.closed_blob_ticket || PLANTED_BUG("closed_blob_shared")) {
    REACHED("expiry.pointer_shared");
    return kOk;
  }
  return CouldNotCopy();
}

// The timer of a row that has expired is left to the horizon of timers.
void Effects::MoveTimer(const Op& op, const KeyState& key, Timestamp expires_ts) {
  const Timestamp before = LiveExpiry(key);
  if (before == expires_ts) return;
  const auto add = [&](Timestamp due, RowKind kind) {
    if (due == Timestamp{}) return;
    const Bytes& timer = timer_keys_.emplace_back(TimerKey(due, op.key));
    verdict_.mutations.push_back({Space::kTimers, timer.view(), kind});
  };
  add(before, RowKind::kDelete);
  add(expires_ts, RowKind::kInline);
}

}  // namespace varve
