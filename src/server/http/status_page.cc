#include "server/http/status_page.h"

#pragma clang diagnostic ignored "-Wc23-extensions"

namespace varve {

std::string_view StatusPage() {
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  static constexpr unsigned char kPage[] = {
#embed "status_page.html"
  };
  return {reinterpret_cast<const char*>(kPage), sizeof(kPage)};
}

}  // namespace varve
