#include "tests/net/test_network.h"

#include <cstdlib>
#include <filesystem>
#include <random>

namespace varve {
namespace {

Task<bool> Poll(std::function<bool()> condition) {
  const Instant deadline = Now() + 60s;
  // The condition may hold only for a moment, so it is not asked again once it has held.
  while (!condition()) {
    if (Now() >= deadline) co_return false;
    co_await Sleep(200us);
  }
  co_return true;
}

}  // namespace

TlsContextPtr SelfSignedFor(const std::string& address) {
  const std::string file = fmt::format("{}varve-tls-{}.pem", testing::TempDir(), getpid());
  const std::string command = fmt::format(
      "openssl req -x509 -newkey ed25519 -noenc -subj /CN=test -addext subjectAltName=IP:{1} "
      "-keyout {0} -out {0} 2>/dev/null",
      file, address);
  EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(concurrency-mt-unsafe)
  TlsContextPtr context = *TlsContext::Load({file, file, file});
  std::filesystem::remove(file);
  return context;
}

std::string Pattern(size_t size) {
  std::minstd_rand random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

bool NetworkTest::RunUntil(const std::function<bool()>& condition) {
  return loop_.Run(Poll(condition));
}

void NetworkTest::RunTurns(int count) {
  ASSERT_TRUE(RunUntil([&count] { return --count <= 0; }));
}

}  // namespace varve
