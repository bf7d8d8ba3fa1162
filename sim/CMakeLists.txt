file(GLOB world_sources CONFIGURE_DEPENDS world/*.cc)
add_library(varve_sim_world STATIC ${world_sources})
target_link_libraries(varve_sim_world PUBLIC varve_custody)

file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cc)
add_library(varve_sim STATIC ${cluster_sources})
target_link_libraries(varve_sim PUBLIC varve_sim_world varve_session)

# The real stores, the disk cache and the server do not run in the simulator.
set(src ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE simulated_sources CONFIGURE_DEPENDS ${src}/store/create.cc ${src}/cache/*
     ${src}/table/* ${src}/layers/* ${src}/catalog/* ${src}/log/* ${src}/proposal/* ${src}/compaction/*
     ${src}/sequencer/* ${src}/cluster/* ${src}/session/* ${src}/base/read_budget.cc)
list(FILTER simulated_sources EXCLUDE REGEX /cache/disk/)
add_custom_command(
  OUTPUT branches.inc
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${simulated_sources}" -DOUTPUT=branches.inc
          -P ${CMAKE_CURRENT_SOURCE_DIR}/branches.cmake
  DEPENDS ${simulated_sources} branches.cmake
  VERBATIM)
# A target of its own lets `make lint` have the file without compiling anything.
add_custom_target(sim_branches DEPENDS branches.inc)

file(GLOB run_sources CONFIGURE_DEPENDS run/*.cc)
list(FILTER run_sources EXCLUDE REGEX "/(main|sweep)\\.cc$")
add_library(varve_sim_run STATIC ${run_sources})
target_link_libraries(varve_sim_run PUBLIC varve_sim)
foreach(library varve_sim_world varve_sim varve_sim_run)
  target_precompile_headers(${library} REUSE_FROM common_headers)
endforeach()

# The simulator has one thread. Under TSan, only the libraries that unit tests use are built.
if(VARVE_SANITIZE STREQUAL thread)
  set_target_properties(varve_sim varve_sim_run PROPERTIES EXCLUDE_FROM_ALL ON)
  return()
endif()

add_executable(varve-sim run/main.cc run/sweep.cc)
add_dependencies(varve-sim sim_branches)
target_include_directories(varve-sim PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(varve-sim PRIVATE varve_sim_run CLI11::CLI11)

# A sanitizer leaves time for too few seeds to reach every marked branch.
if(VARVE_SANITIZE)
  add_test(NAME Simulation.FixedSeeds COMMAND varve-sim --jobs 4 --count 200)
else()
  add_test(NAME Simulation.FixedSeeds COMMAND varve-sim --jobs 4 --count 3000 --require-branches)
  add_test(NAME Simulation.FailingMinio
           COMMAND varve-sim --jobs 1 --count 500 --failing-minio 71002596)
  set_tests_properties(Simulation.FailingMinio PROPERTIES COST 100 LABELS sweep)
  # It takes about 10 minutes of one core. Its bound is on events, so that load cannot fail it.
  add_test(NAME Simulation.LargeCluster COMMAND varve-sim --nodes 256 --most-events 25600000 3)
  set_tests_properties(Simulation.LargeCluster PROPERTIES LABELS large)
endif()
file(STRINGS failed-seeds.txt failed_seeds REGEX "^[0-9]+$")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS failed-seeds.txt)
add_test(NAME Simulation.SeedsThatOnceFailed COMMAND varve-sim --jobs 4 ${failed_seeds})
# ctest starts the costliest tests first, and has no times of its own in a new build.
set_tests_properties(Simulation.FixedSeeds Simulation.SeedsThatOnceFailed
                     PROPERTIES PROCESSORS 4 COST 100 LABELS sweep)
