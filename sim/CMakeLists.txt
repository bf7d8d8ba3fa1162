file(GLOB world_sources CONFIGURE_DEPENDS world/*.cc)
add_library(varve_sim_world STATIC ${world_sources})
target_link_libraries(varve_sim_world PUBLIC varve_store)

file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cc)
add_library(varve_sim STATIC ${cluster_sources})
target_link_libraries(varve_sim PUBLIC varve_sim_world varve_cluster)
