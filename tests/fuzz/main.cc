// Usage: varve-fuzz --TARGET CORPUS [libFuzzer's flags]. With no arguments, lists the targets.
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include <fmt/format.h>

#include "base/codec.h"
#include "sim/world/random.h"
#include "tests/fuzz/target.h"

namespace {

const varve::fuzz::Target* chosen = nullptr;

void WriteSeeds(const std::filesystem::path& corpus) {
  int number = 0;
  for (const std::string& seed : chosen->seeds()) {
    std::ofstream(corpus / fmt::format("seed-{}", ++number), std::ios::binary) << seed;
  }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  for (const auto* target : varve::fuzz::kTargets) {
    if (*argc < 3) {
      fmt::print("{}\n", target->name);
    } else if ((*argv)[1] == fmt::format("--{}", target->name)) {
      chosen = target;
    }
  }
  if (chosen == nullptr) std::exit(*argc == 1 ? 0 : 2);  // NOLINT(concurrency-mt-unsafe)
  if (std::filesystem::is_directory((*argv)[2])) WriteSeeds((*argv)[2]);
  return 0;
}

extern "C" size_t LLVMFuzzerMutate(char* data, size_t size, size_t max_size);

// Now and then puts a number near a power of two in place of a varint, which takes many changes of
// single bytes.
extern "C" size_t LLVMFuzzerCustomMutator(char* data, size_t size, size_t max_size, unsigned seed) {
  varve::sim::Random random(seed);
  if (size == 0 || random.Chance(0.75)) return LLVMFuzzerMutate(data, size, max_size);
  std::string changed(data, random.Below(size));
  while (!changed.empty() && static_cast<uint8_t>(changed.back()) >= 0x80) changed.pop_back();
  std::string_view rest(data + changed.size(), size - changed.size());
  while (rest.size() > 1 && static_cast<uint8_t>(rest.front()) >= 0x80) rest.remove_prefix(1);
  rest.remove_prefix(1);
  const uint64_t bits = random.Chance(0.5) ? 63 : random.Below(64);
  varve::EncodeTo(changed, (uint64_t{1} << bits) - random.Below(3));
  return changed.append(rest).copy(data, max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  chosen->run({data, size});
  return 0;
}
