add_executable(recovery_test admission_test.cpp start_test.cpp)
target_link_libraries(recovery_test PRIVATE holdfast_recovery GTest::gtest_main)
gtest_discover_tests(recovery_test TEST_PREFIX recovery.)
