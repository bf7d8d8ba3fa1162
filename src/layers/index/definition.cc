#include "layers/index/definition.h"

#include <algorithm>

#include "base/limits.h"
#include "layers/cluster_state.h"
#include "layers/filter/field_reader.h"

namespace varve {

Status CheckDefinition(const IndexDefinition& index) {
  RETURN_IF_ERROR(CheckName("an index", index.name));
  if (index.prefix.size() > kMaxKeyBytes) {
    return MakeError(ErrorCode::kInvalid, "an index's prefix has at most {} bytes", kMaxKeyBytes);
  }
  if (index.fields.empty() || index.fields.size() > kMaxIndexFields) {
    return MakeError(ErrorCode::kInvalid, "an index has 1 to {} fields", kMaxIndexFields);
  }
  std::vector<FieldPath> paths;
  for (const std::string& field : index.fields) {
    ASSIGN_OR_RETURN(FieldPath path, ParseFieldPath(field));
    if (std::ranges::count(paths, path) > 0) {
      return MakeError(ErrorCode::kInvalid, "the index has the field {} twice", Quoted(field));
    }
    paths.push_back(std::move(path));
  }
  return kOk;
}

}  // namespace varve
