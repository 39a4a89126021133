if(HOLDFAST_SANITIZE)
  return()
endif()

include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
holdfast_add_pytest(JOBS 6 FILES test_from_0_3_0.py)
set_tests_properties(releases.test_from_0_3_0 PROPERTIES FIXTURES_REQUIRED release_0_3_0)
holdfast_add_pytest(JOBS 2 FILES test_unrelated_ids.py)
set_tests_properties(releases.test_unrelated_ids PROPERTIES FIXTURES_REQUIRED release_0_3_0)
holdfast_add_pytest(JOBS 6 FILES test_shifted_sockets.py)
set_tests_properties(releases.test_shifted_sockets PROPERTIES
                     FIXTURES_REQUIRED "release_0_3_0;release_0_4_0")
holdfast_add_pytest(FILES test_too_old.py)
set_tests_properties(releases.test_too_old PROPERTIES FIXTURES_REQUIRED release_0_3_0)
