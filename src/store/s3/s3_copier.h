#pragma once

#include <memory>
#include <string>

#include "store/copier.h"

namespace varve {

// Copies with S3's CopyObject, between two s3:// stores. One key must be able to read the first and
// write the second.
Result<std::unique_ptr<Copier>> OpenS3Copier(const std::string& from_url,
                                             const std::string& to_url);

}  // namespace varve
