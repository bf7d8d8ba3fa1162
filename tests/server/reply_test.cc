#include "server/resp/reply.h"

#include <array>

#include <gtest/gtest.h>

namespace varve::resp {
namespace {

std::string Written(Reply& reply) {
  std::array<iovec, 8> parts{};
  std::string text;
  for (const iovec& part : reply.bytes().Peek(parts)) {
    text.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return text;
}

std::string Sample(Protocol protocol) {
  Reply reply(protocol);
  reply.Map(1);
  reply.Nil();
  reply.NilArray();
  reply.Text("hi");
  reply.Integer(INT64_MIN);
  return Written(reply);
}

TEST(Reply, EncodesEachProtocolInItsOwnWay) {
  EXPECT_EQ(Sample(Protocol::kResp2), "*2\r\n$-1\r\n*-1\r\n$2\r\nhi\r\n:-9223372036854775808\r\n");
  EXPECT_EQ(Sample(Protocol::kResp3), "%1\r\n_\r\n_\r\n=6\r\ntxt:hi\r\n:-9223372036854775808\r\n");
}

TEST(Reply, AMessageCannotEndItsLineEarly) {
  Reply reply;
  reply.Fail(Error{ErrorCode::kConflict, "key a\r\n+OK"});
  EXPECT_EQ(Written(reply), "-CONFLICT key a  +OK\r\n");
}

TEST(Reply, SplicedRepliesKeepTheirOrder) {
  const std::string large(100'000, 'v');
  Reply inner;
  inner.Bulk(Bytes(large));
  Reply outer;
  outer.Array(1);
  outer.bytes().Splice(inner.bytes());
  EXPECT_EQ(Written(outer), "*1\r\n$100000\r\n" + large + "\r\n");
  EXPECT_EQ(inner.size(), 0);
}

}  // namespace
}  // namespace varve::resp
