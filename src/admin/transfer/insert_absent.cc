#include "admin/transfer/insert_absent.h"

#include <span>
#include <vector>

#include "base/async.h"

namespace varve::transfer {
namespace {

// INSERT, a key and a value, and perhaps EXPIRES and a timestamp.
using Insert = std::span<const std::string>;

std::vector<Insert> Split(std::span<const std::string> ops) {
  std::vector<Insert> inserts;
  for (; !ops.empty(); ops = ops.subspan(inserts.back().size())) {
    inserts.push_back(ops.first(ops.size() > 3 && ops[3] == "EXPIRES" ? 5 : 3));
  }
  return inserts;
}

// A conflict names only one key, and GETAT would fetch every value.
Task<Result<std::vector<Insert>>> OfAbsentKeys(client::Client& client,
                                               std::vector<Insert> inserts) {
  TaskScope asking;
  std::vector<Future<Result<int64_t>>> answers;
  answers.reserve(inserts.size());
  for (const Insert insert : inserts) {
    answers.push_back(Start(asking, client.CallForInteger({"EXISTS", insert[1]})));
  }
  std::vector<Insert> absent;
  for (size_t i = 0; i < inserts.size(); ++i) {
    CO_ASSIGN_OR_RETURN(const int64_t exists, co_await answers[i]);
    if (exists == 0) absent.push_back(inserts[i]);
  }
  co_return absent;
}

}  // namespace

// Each conflict after the first takes another client's write, and nearly always removes a key.
Task<Result<Timestamp>> InsertAbsent(client::Client& client, client::Request ops,
                                     uint64_t& inserted) {
  for (std::vector<Insert> inserts = Split(ops); !inserts.empty();) {
    client::Request words;
    for (const Insert insert : inserts) words.insert(words.end(), insert.begin(), insert.end());
    const Result<Timestamp> ts = co_await client.Commit(std::move(words));
    if (ts.ok()) inserted += inserts.size();
    if (!ts.Is(ErrorCode::kConflict)) co_return ts;
    CO_ASSIGN_OR_RETURN(inserts, co_await OfAbsentKeys(client, std::move(inserts)));
  }
  co_return Timestamp{};
}

}  // namespace varve::transfer
