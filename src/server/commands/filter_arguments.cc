#include "server/commands/filter_arguments.h"

#include "layers/filter/filter.h"

namespace varve::resp {
namespace {

Status TakeCondition(Arguments& arguments, Filter& filter) {
  if (arguments.left() < 3) return Invalid("WHERE takes a field, a comparison and a value");
  const std::string_view field = *arguments.Text();
  const std::string_view op = *arguments.Text();
  return filter.Where(field, op, *arguments.Text());
}

Status TakeFields(Arguments& arguments, Filter& filter) {
  if (!filter.shown().empty()) return Invalid("FIELDS is given twice");
  const Result<int64_t> count = arguments.Number();
  if (!count.ok() || *count < 1 || std::cmp_greater(*count, arguments.left())) {
    return Invalid("FIELDS takes a count of at least 1, and then that many fields");
  }
  for (int64_t i = 0; i < *count; ++i) RETURN_IF_ERROR(filter.Show(*arguments.Text()));
  return kOk;
}

}  // namespace

Result<bool> TakeFilter(Arguments& arguments, RangeQuery& query) {
  const bool is_condition = arguments.Take("where");
  if (!is_condition && !arguments.Take("fields")) return false;
  auto filter = std::make_shared<Filter>(query.filter ? *query.filter : Filter());
  RETURN_IF_ERROR(is_condition ? TakeCondition(arguments, *filter)
                               : TakeFields(arguments, *filter));
  query.filter = std::move(filter);
  return true;
}

Status CheckFilter(const RangeQuery& query) {
  if (!query.keys_only || !query.filter || query.filter->shown().empty()) return kOk;
  return Invalid("KEYSONLY returns no value, so it cannot go with FIELDS");
}

}  // namespace varve::resp
