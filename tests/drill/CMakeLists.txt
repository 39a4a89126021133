if(NOT TARGET holdfast-drill)
  return()
endif()

add_executable(drill_test bottleneck_test.cpp checkers_test.cpp cores_test.cpp crash_test.cpp
               excuses_test.cpp far_bottleneck_test.cpp figures_test.cpp flows_test.cpp
               packet_test.cpp scenario_test.cpp verdicts_test.cpp)
target_link_libraries(drill_test PRIVATE drill_parts GTest::gmock_main)
target_compile_definitions(drill_test PRIVATE SCENARIOS="${PROJECT_SOURCE_DIR}/scenarios")
gtest_discover_tests(drill_test)

include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
holdfast_add_pytest(JOBS 4 FILES test_applications.py test_narrow_link.py test_traffic.py
                    test_watch.py)
set_tests_properties(drill.test_traffic PROPERTIES COST 70)
holdfast_add_pytest(JOBS 4 LABELS timed FILES test_checkers.py test_faults.py test_figures.py
                    test_paced_recovery.py test_problems.py test_rig.py test_stale_stores.py)
holdfast_add_pytest(JOBS 2 LABELS timed FILES test_crowds.py test_fleet.py
                    test_separate_machines.py test_tls.py)
holdfast_add_pytest(FILES test_soak.py LABELS timed soak TIMEOUT 900)
holdfast_add_pytest(FILES test_main_job.py LABELS heavy TIMEOUT 900)
