add_executable(watch_test stall_test.cpp)
target_link_libraries(watch_test PRIVATE holdfast_order GTest::gtest_main)
gtest_discover_tests(watch_test TEST_PREFIX watch.)
