#pragma once

#include <stop_token>

#include "store/s3/keys/source.h"

namespace varve {

// Blocks while it gets the source's present key. It reads each file afresh, since tokens rotate.
// Fails with kInvalid if the source refuses or is set up wrongly, and with kUnavailable if trying
// again may help. `ca_file` is as in S3Settings.
Result<S3Key> FetchKey(const KeySource& source, const std::string& ca_file,
                       const std::stop_token& stop);

}  // namespace varve
