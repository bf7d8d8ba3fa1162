#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "store/object_id.h"
#include "store/store.h"

namespace varve {

// A range of a table or a blob.
struct Piece {
  ObjectKind kind = ObjectKind::kTable;
  ObjectId object;
  uint64_t object_size = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Checks a piece's stored bytes and turns them into the form that readers use. Fails with kCorrupt.
using PieceDecoder = Result<Bytes> (*)(ClusterId cluster, const Piece& piece, const Bytes& stored);

}  // namespace varve
