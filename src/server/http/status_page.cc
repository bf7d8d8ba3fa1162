#include "server/http/status_page.h"

#include <array>

#pragma clang diagnostic ignored "-Wc23-extensions"

namespace varve {

std::string_view StatusPage() {
  static constexpr auto kPage = std::to_array<unsigned char>({
#embed "status_page.html"
  });
  return {reinterpret_cast<const char*>(kPage.data()), kPage.size()};
}

}  // namespace varve
