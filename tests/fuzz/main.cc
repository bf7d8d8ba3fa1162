// Usage: varve-fuzz --TARGET CORPUS [libFuzzer's flags]. With no arguments, lists the targets.
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include <fmt/format.h>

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

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  chosen->run({data, size});
  return 0;
}
