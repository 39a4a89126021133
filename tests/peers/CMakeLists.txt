include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
pkg_check_modules(lwip REQUIRED IMPORTED_TARGET lwip)

add_executable(holdfast-peer-lwip lwip_peer.cpp)
target_link_libraries(holdfast-peer-lwip PRIVATE holdfast_base PkgConfig::lwip)

# Not through pkg-config, which would ask for GLib's development files.
add_executable(holdfast-peer-slirp slirp_peer.cpp)
target_link_libraries(holdfast-peer-slirp PRIVATE holdfast_base slirp)

# From Debian's Go sources alone, with no module proxy.
set(gvisor ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/holdfast-peer-gvisor)
add_custom_command(OUTPUT ${gvisor} DEPENDS gvisor_peer.go VERBATIM
  COMMAND ${CMAKE_COMMAND} -E env GO111MODULE=off GOPATH=/usr/share/gocode CGO_ENABLED=0
          GOCACHE=${CMAKE_CURRENT_BINARY_DIR}/go-cache
          go build -o ${gvisor} ${CMAKE_CURRENT_SOURCE_DIR}/gvisor_peer.go)
if(NOT HOLDFAST_SANITIZE)
  add_custom_target(gvisor_peer ALL DEPENDS ${gvisor})
endif()

holdfast_add_pytest(JOBS 16 LABELS nosan FILES test_model.py test_small_stacks.py test_stacks.py)
holdfast_add_pytest(JOBS 4 LABELS nosan FILES test_lwip.py)
set_tests_properties(peers.test_model peers.test_stacks PROPERTIES COST 80)
