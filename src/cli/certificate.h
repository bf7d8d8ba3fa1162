// A node's own TLS certificate.
#pragma once

#include <functional>
#include "base/task.h"
#include "net/address.h"
#include "net/tls.h"

namespace varve {

// Fails if peers that know the node as `host` would refuse it, since such a node must not get the
// lead. But a lone node needs no authority.
Status CheckCertificate(const TlsContext& tls, const TlsOptions& files, const std::string& host);

// Changes whenever one of the files is written or replaced.
std::string StampOf(const TlsOptions& files);

// Gives `tls` what the files hold whenever they change, if that passes CheckCertificate and none of
// the `peers` refuses it. `stamp` is from before it was loaded. It never ends.
Task<> KeepRenewed(TlsContextPtr tls, TlsOptions files, std::string stamp, std::string host,
                   std::function<std::vector<Address>()> peers);

}  // namespace varve
