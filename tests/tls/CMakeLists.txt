if(HOLDFAST_FUZZ)
  add_executable(tls_records_fuzz records_fuzz.cpp)
  target_link_libraries(tls_records_fuzz PRIVATE holdfast_stream_core)
  target_link_options(tls_records_fuzz PRIVATE -fsanitize=fuzzer)
endif()

if(NOT TARGET holdfast-testbed)
  return()
endif()

# The server layer's test application, unchanged but for its options.
add_executable(holdfast-testbed-tls ../server/testbed.cpp with_tls.cpp)
target_link_libraries(holdfast-testbed-tls PRIVATE holdfast fmt::fmt)
target_link_options(holdfast-testbed-tls PRIVATE
                    LINKER:--wrap=_ZN8holdfast5serveERKNS_13ServerOptionsERKNS_7HandlerEj)

add_executable(tls_channel_test channel_test.cpp records_test.cpp stored_test.cpp)
target_compile_definitions(tls_channel_test PRIVATE
  HOLDFAST_STORED_SESSIONS="${CMAKE_CURRENT_SOURCE_DIR}/sessions-of-0.4.0.txt")
target_link_libraries(tls_channel_test PRIVATE holdfast holdfast_stream_core drill_parts
                      GTest::gtest_main)
target_link_options(tls_channel_test PRIVATE LINKER:--wrap=_ZNSt6chrono3_V212steady_clock3nowEv)
gtest_discover_tests(tls_channel_test TEST_PREFIX tls. DISCOVERY_MODE PRE_TEST)

add_library(holdfast-test-slow-exit MODULE slow_exit.cpp)

include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
holdfast_add_pytest(FILES test_callbacks.py)
holdfast_add_pytest(JOBS 4 FILES test_clients.py test_gateway.py test_nonces.py test_trust.py
                               test_upstreams.py test_blinding.py test_files.py test_floods.py)
# An ordinary interpreter cannot load a sanitized library.
holdfast_add_pytest(JOBS 2 LABELS nosan FILES test_endings.py test_python.py)
if(HOLDFAST_JAVA)
  holdfast_add_pytest(FILES test_java.py)
endif()
