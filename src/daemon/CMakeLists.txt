find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)
set(HOLDFAST_DAEMON_LIBRARIES cpp-httplib libbpf libmnl libnftables libsystemd tomlplusplus
    CACHE INTERNAL "What the daemon links with")
pkg_check_modules(daemon_libraries REQUIRED IMPORTED_TARGET ${HOLDFAST_DAEMON_LIBRARIES})

set(layout ${CMAKE_CURRENT_BINARY_DIR}/layout.bpf.o)
holdfast_compile_bpf(${layout} layout.bpf.cpp)
set_source_files_properties(layout.cpp PROPERTIES OBJECT_DEPENDS ${layout}
                            COMPILE_DEFINITIONS HOLDFAST_LAYOUT_OBJECT="${layout}")

add_library(holdfast_daemon STATIC
  admin.cpp archivist.cpp bpf.cpp breaches.cpp census.cpp checkup.cpp client.cpp common.cpp
  config.cpp control_server.cpp daemon.cpp datapath.cpp datapath_cover.cpp detach.cpp files.cpp
  firewall.cpp handshakes.cpp history.cpp hooks.cpp host_rules.cpp keeper.cpp layout.cpp links.cpp
  listing.cpp log.cpp marks.cpp metrics.cpp move.cpp netlink.cpp nudges.cpp object.cpp orphans.cpp
  owner_files.cpp owner_service.cpp owners.cpp process.cpp recoveries.cpp report.cpp selection.cpp
  self_test.cpp setup.cpp sockets.cpp subnet.cpp syncer.cpp table_ids.cpp tables.cpp
  tcp_options.cpp ticker.cpp turn.cpp)
target_compile_definitions(holdfast_daemon PUBLIC HOLDFAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(holdfast_daemon
  PUBLIC holdfast_control absl::strings nlohmann_json::nlohmann_json
  PRIVATE holdfast_filter_object PkgConfig::daemon_libraries)
