#pragma once

#include <string_view>

namespace varve {

// status_page.html, which draws what it fetches from /status.json.
std::string_view StatusPage();

}  // namespace varve
