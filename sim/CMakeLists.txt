file(GLOB world_sources CONFIGURE_DEPENDS world/*.cc)
add_library(varve_sim_world STATIC ${world_sources})
target_link_libraries(varve_sim_world PUBLIC varve_store)
