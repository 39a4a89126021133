add_executable(protocol_test backlog_test.cpp
               coincidence_test.cpp header_test.cpp live_test.cpp pace_test.cpp probe_test.cpp
  queue_test.cpp refill_test.cpp shift_test.cpp splice_test.cpp standards_test.cpp states_test.cpp
  timer_test.cpp echo_test.cpp hole_test.cpp fragment_test.cpp rest_test.cpp repair_test.cpp)
target_compile_definitions(protocol_test PRIVATE
  ARCHITECTURE_PAGE="${PROJECT_SOURCE_DIR}/docs/architecture.md")
target_include_directories(protocol_test PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(protocol_test PRIVATE fmt::fmt GTest::gtest_main)
gtest_discover_tests(protocol_test TEST_PREFIX protocol.)

if(HOLDFAST_FUZZ AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  add_executable(packet_fuzz packet_fuzz.cpp)
  target_include_directories(packet_fuzz PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_options(packet_fuzz PRIVATE -fsanitize=fuzzer)
endif()
