add_executable(journal_test rows_test.cpp seal_test.cpp sessions_test.cpp)
target_link_libraries(journal_test PRIVATE holdfast_engine holdfast_journal GTest::gmock_main)
target_compile_definitions(journal_test PRIVATE SAMPLES="${PROJECT_SOURCE_DIR}/tests/store/samples")
gtest_discover_tests(journal_test)

# An ordinary interpreter cannot load a sanitized library.
if(HOLDFAST_PROGRAMS AND NOT HOLDFAST_SANITIZE)
  include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
  holdfast_add_pytest(JOBS 4 FILES test_from_0_4_0.py test_store_command.py)
  set_tests_properties(journal.test_from_0_4_0 PROPERTIES FIXTURES_REQUIRED release_0_4_0)
endif()
