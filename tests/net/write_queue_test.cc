#include "net/write_queue.h"

#include <array>
#include <random>

#include "tests/net/test_network.h"

namespace varve {
namespace {

TEST(WriteQueue, GivesBackWhatWasAppendedWhateverThePieces) {
  const Bytes source(Pattern(8 * kMiB));
  std::minstd_rand random(1);
  const auto draw_size = [&random] { return random() % (size_t{1} << random() % 19); };
  WriteQueue queue;
  size_t appended = 0;
  std::string taken;
  while (taken.size() < source.size()) {
    const Bytes piece = source.Slice(appended, draw_size());
    appended += piece.size();
    random() % 2 == 0 ? queue.Append(piece) : queue.Append(piece.view());

    std::array<iovec, 3> room{};
    const size_t before = taken.size();
    const size_t wanted = before + draw_size();
    for (const iovec& part : queue.Peek(room)) {
      taken.append(static_cast<char*>(part.iov_base),
                   std::min(part.iov_len, wanted - taken.size()));
    }
    queue.Consume(taken.size() - before);
    ASSERT_EQ(queue.size(), appended - taken.size());
  }
  EXPECT_TRUE(taken == source.view());
}

TEST(WriteQueue, JoinsSmallPiecesAndSharesLargeOnes) {
  const Bytes large(Pattern(kMiB));
  WriteQueue queue;
  queue.Append("a");
  queue.Append(Bytes::Copy("b"));
  queue.Append(large);
  std::array<iovec, 4> room{};
  const auto parts = queue.Peek(room);
  ASSERT_EQ(parts.size(), 2);
  EXPECT_EQ(parts[0].iov_len, 2);
  EXPECT_EQ(parts[1].iov_base, large.data());
}

}  // namespace
}  // namespace varve
