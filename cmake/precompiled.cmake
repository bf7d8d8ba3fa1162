# The libraries' headers that nearly every source includes are compiled once for each build. A source
# must still include what it uses, since `make lint` reads it without them.

# Two things would keep ccache from sharing objects between checkouts: the path in CMake's own form
# of this option, and the paths inside a precompiled header. It reads the .sum file instead.
set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -include-pch <PCH_FILE>)

# Makes a target whose headers others can take, with target_precompile_headers(REUSE_FROM).
function(varve_precompiled name)
  cmake_parse_arguments(PARSE_ARGV 1 more "" "" "HEADERS;LIBRARIES")
  set(headers <algorithm> <array> <atomic> <bit> <chrono> <coroutine> <deque> <functional> <list>
      <map> <memory> <mutex> <optional> <ranges> <set> <span> <string> <variant> <vector>
      <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
      <absl/container/inlined_vector.h> <absl/functional/any_invocable.h> <boost/intrusive/list.hpp>
      <boost/mp11/algorithm.hpp> <boost/pfr/core.hpp> <fmt/format.h> <spdlog/spdlog.h>
      ${more_HEADERS})
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  file(CONFIGURE OUTPUT CMakeFiles/${name}.dir/cmake_pch.hxx.pch.sum CONTENT "@headers@")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE fmt::fmt spdlog::spdlog ${more_LIBRARIES})
  target_precompile_headers(${name} PRIVATE ${headers})
  target_compile_options(${name} PRIVATE "SHELL:-Xclang -fno-pch-timestamp")
endfunction()

varve_precompiled(common_headers)
