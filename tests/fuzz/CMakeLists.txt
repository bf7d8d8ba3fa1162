add_library(varve_fuzz STATIC cache_targets.cc filter_targets.cc import_targets.cc node_targets.cc
                              part_targets.cc storage_targets.cc
                              wire_targets.cc migration_targets.cc ../migration/old_cluster.cc
                              ../scenarios/test_cluster.cc)
target_link_libraries(varve_fuzz PUBLIC varve_admin varve_sim varve_server GTest::gmock)

add_executable(fuzz_test fuzz_test.cc)
target_link_libraries(fuzz_test PRIVATE varve_fuzz GTest::gtest_main)
gtest_discover_tests(fuzz_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES LABELS ${label})

if(VARVE_SANITIZE MATCHES fuzzer)
  add_executable(varve-fuzz main.cc)
  target_link_libraries(varve-fuzz PRIVATE varve_fuzz)
  target_link_options(varve-fuzz PRIVATE -fsanitize=fuzzer)
endif()
