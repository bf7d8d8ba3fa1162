#include "layers/searches.h"

#include <ranges>
#include <vector>

#include "base/async.h"

namespace varve {
namespace {

Task<Done> Finish(Search& search) {
  co_await search.Finish();
  co_return kOk;
}

}  // namespace

void AdvanceAll(std::span<Search> searches) {
  for (size_t first = 0; first < searches.size(); first += Search::kGroupSize) {
    Search::Group group;
    for (Search& search : searches.subspan(first) | std::views::take(Search::kGroupSize)) {
      group.push_back(&search);
    }
    Search::Advance(group);
  }
}

Task<> FinishAll(std::span<Search> searches) {
  TaskScope scope;
  std::vector<Future<Done>> loads;
  for (Search& search : searches) {
    if (!search.over()) loads.push_back(Start(scope, Finish(search)));
  }
  for (const Future<Done>& load : loads) co_await load;
}

}  // namespace varve
