include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)

add_executable(client_test
  channel_test.cpp conviction_test.cpp ended_rule_test.cpp protocol_sample_test.cpp
  record_test.cpp ticket_test.cpp)
target_link_libraries(client_test PRIVATE holdfast holdfast_control PkgConfig::isal GTest::gtest_main)
gtest_discover_tests(client_test)

# Needs a daemon and namespaces, which test_kernel.py gives to each of its cases.
add_executable(client_kernel_test
  asio_test.cpp claim_test.cpp concurrency_test.cpp forwarding_test.cpp misuse_test.cpp
  session_test.cpp stage.cpp stream_rules_test.cpp stream_test.cpp version_test.cpp)
target_link_libraries(client_kernel_test PRIVATE holdfast holdfast_base PkgConfig::isal GTest::gtest_main)

holdfast_add_pytest(FILES test_kernel.py JOBS 8 LABELS tsan)
holdfast_add_pytest(FILES test_absences.py test_dropped.py test_owner.py test_records.py JOBS 8)
holdfast_add_pytest(FILES test_laps.py JOBS 4 LABELS nosan)

if(HOLDFAST_FUZZ AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  add_executable(ticket_fuzz ticket_fuzz.cpp)
  target_link_libraries(ticket_fuzz PRIVATE holdfast holdfast_base PkgConfig::isal)
  target_link_options(ticket_fuzz PRIVATE -fsanitize=fuzzer)
  add_executable(record_fuzz record_fuzz.cpp)
  target_link_libraries(record_fuzz PRIVATE holdfast_control)
  target_link_options(record_fuzz PRIVATE -fsanitize=fuzzer)
endif()
