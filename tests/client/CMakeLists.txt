include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)

add_executable(client_test channel_test.cpp protocol_sample_test.cpp ticket_test.cpp witness_test.cpp)
target_link_libraries(client_test PRIVATE holdfast holdfast_control PkgConfig::isal GTest::gtest_main)
gtest_discover_tests(client_test)

# The library does not export these, and the test replaces a function of libc.
add_executable(client_witness_test witness_file_test.cpp
  ${PROJECT_SOURCE_DIR}/src/client/birthplace.cpp ${PROJECT_SOURCE_DIR}/src/client/witness.cpp)
target_link_libraries(client_witness_test PRIVATE holdfast holdfast_control GTest::gtest_main)
gtest_discover_tests(client_witness_test)

# Needs a daemon and namespaces, which test_kernel.py gives to each of its cases.
add_executable(client_kernel_test
  asio_test.cpp concurrency_test.cpp misuse_test.cpp raw_writer_test.cpp session_test.cpp stage.cpp
  stream_test.cpp)
target_link_libraries(client_kernel_test PRIVATE holdfast holdfast_base PkgConfig::isal GTest::gtest_main)

holdfast_add_pytest(FILES test_kernel.py JOBS 8 LABELS tsan)
holdfast_add_pytest(FILES test_owner.py test_witness.py JOBS 8)
holdfast_add_pytest(FILES test_marks.py JOBS 4 LABELS nosan)

if(HOLDFAST_FUZZ AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  add_executable(ticket_fuzz ticket_fuzz.cpp)
  target_link_libraries(ticket_fuzz PRIVATE holdfast holdfast_base PkgConfig::isal)
  target_link_options(ticket_fuzz PRIVATE -fsanitize=fuzzer)
  add_executable(witness_fuzz witness_fuzz.cpp ${PROJECT_SOURCE_DIR}/src/client/marks.cpp)
  target_link_libraries(witness_fuzz PRIVATE holdfast holdfast_control PkgConfig::isal)
  target_link_options(witness_fuzz PRIVATE -fsanitize=fuzzer)
endif()
