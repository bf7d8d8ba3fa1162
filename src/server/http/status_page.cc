#include "server/http/status_page.h"

namespace varve {

std::string_view StatusPage() {
#pragma clang diagnostic ignored "-Wc23-extensions"
  static constexpr unsigned char kPage[] = {
      // NOLINT(modernize-avoid-c-arrays)
#embed "status_page.html"
  };
  return {reinterpret_cast<const char*>(kPage), sizeof(kPage)};
}

}  // namespace varve
