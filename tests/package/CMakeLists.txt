add_executable(memory_limit_test memory_limit_test.cpp)
target_link_libraries(memory_limit_test PRIVATE holdfast_base GTest::gtest_main)
gtest_discover_tests(memory_limit_test)

if(HOLDFAST_SANITIZE OR NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()
include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)

add_test(NAME package.build COMMAND cpack --config ${PROJECT_BINARY_DIR}/CPackConfig.cmake)
set_tests_properties(package.build PROPERTIES FIXTURES_SETUP packages)

holdfast_add_pytest(FILES test_capabilities.py test_recipes.py JOBS 4)
holdfast_add_pytest(FILES test_contents.py test_portable.py)
holdfast_add_pytest(FILES test_main_job.py LABELS heavy ENVIRONMENT
                    PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/harness:${PROJECT_SOURCE_DIR}/tests/drill)
set_tests_properties(package.test_contents package.test_main_job package.test_portable PROPERTIES
                     FIXTURES_REQUIRED packages)
