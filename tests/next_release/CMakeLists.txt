# varve-next stands in for the next release, in the tests of upgrades. It takes all but these few
# objects from this build's libraries, whose own copies the linker then has no need of.
set(changed cluster/following/upstream.cc cluster/messages/messages.cc layers/manifest_store.cc)
list(TRANSFORM changed PREPEND ${PROJECT_SOURCE_DIR}/src/)
set_source_files_properties(${changed} PROPERTIES COMPILE_OPTIONS
                            "-include;tests/next_release/next_release.h")
add_executable(varve-next ${changed} next_release.cc)
target_link_libraries(varve-next PRIVATE $<TARGET_OBJECTS:varve> $<TARGET_PROPERTY:varve,LINK_LIBRARIES>)
target_include_directories(varve-next PRIVATE ${PROJECT_SOURCE_DIR})
set_target_properties(varve-next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
