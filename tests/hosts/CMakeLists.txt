include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)

if(HOLDFAST_FUZZ)
  return()
endif()

add_executable(obstacles_test obstacles_test.cpp)
target_link_libraries(obstacles_test PRIVATE holdfast_daemon GTest::gmock_main)
gtest_discover_tests(obstacles_test)

holdfast_add_pytest(JOBS 6 FILES test_made_segments.py test_no_listener.py test_other_traffic.py
                                 test_unprotectable.py test_host_changes.py test_redials.py
                                 test_unreachable_peers.py test_bypass.py test_diverted_syns.py)
holdfast_add_pytest(JOBS 12 FILES test_set_ups.py)  # Each waits out an outage.
