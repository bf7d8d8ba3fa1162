// The program's allocator puts no header between two allocations, so one can end where another
// begins.
#include <gmock/gmock.h>

#include "layers/filter/field_reader.h"

namespace varve {
namespace {

TEST(Neighbours, AValueThatEndsWhereItsParserBeginsIsRead) {
  const FieldReader::Wanted wanted{{"s"}};
  for (size_t size = 16; size <= 1'024; size += 16) {
    std::vector<std::vector<char>> values;
    std::vector<std::unique_ptr<FieldReader>> readers;
    for (int i = 0; i < 32; ++i) {
      std::ranges::copy(std::string_view(R"({"s":1})"), values.emplace_back(size, ' ').begin());
      readers.push_back(std::make_unique<FieldReader>(std::span(&wanted, 1)));
    }
    int unread = 0;
    for (const auto& reader : readers) {
      for (const auto& value : values) unread += reader->Read({value.data(), size}) ? 0 : 1;
    }
    EXPECT_EQ(unread, 0) << size << " bytes";
  }
}

}  // namespace
}  // namespace varve
