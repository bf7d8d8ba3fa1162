pkg_check_modules(bson REQUIRED IMPORTED_TARGET libbson-1.0)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)

add_library(peers_common STATIC generator/socket.cc generator/values.cc)
target_include_directories(peers_common PUBLIC .)
target_link_libraries(peers_common PUBLIC varve_bench PkgConfig::jemalloc)

file(GLOB sources CONFIGURE_DEPENDS generator/*.cc)
list(FILTER sources EXCLUDE REGEX "/(socket|values)\\.cc$")
add_executable(peers_generator ${sources})
target_link_libraries(peers_generator PRIVATE peers_common PkgConfig::bson PkgConfig::nghttp2
                                              CLI11::CLI11)

add_executable(peers_ceiling ceiling.cc)
target_link_libraries(peers_ceiling PRIVATE peers_common)
