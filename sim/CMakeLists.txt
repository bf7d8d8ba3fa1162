file(GLOB world_sources CONFIGURE_DEPENDS world/*.cc)
add_library(varve_sim_world STATIC ${world_sources})
target_link_libraries(varve_sim_world PUBLIC varve_store)

file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cc)
add_library(varve_sim STATIC ${cluster_sources})
target_link_libraries(varve_sim PUBLIC varve_sim_world varve_cluster)

set(src ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE probed_sources CONFIGURE_DEPENDS ${src}/store/create.cc ${src}/cache/* ${src}/table/*
     ${src}/layers/* ${src}/log/* ${src}/leader/* ${src}/cluster/*)
add_custom_command(
  OUTPUT probes.inc
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${probed_sources}" -DOUTPUT=probes.inc
          -DUNREACHABLE=${CMAKE_CURRENT_SOURCE_DIR}/unreachable-probes.txt
          -P ${CMAKE_CURRENT_SOURCE_DIR}/probes.cmake
  DEPENDS ${probed_sources} probes.cmake unreachable-probes.txt
  VERBATIM)

file(GLOB run_sources CONFIGURE_DEPENDS run/*.cc)
add_executable(varve-sim ${run_sources} probes.inc)
target_include_directories(varve-sim PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(varve-sim PRIVATE varve_sim CLI11::CLI11)
