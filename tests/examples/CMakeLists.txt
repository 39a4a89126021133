include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)

add_executable(example-terminals terminals.cpp)
target_link_libraries(example-terminals PRIVATE holdfast_base)

add_executable(relay_test relay_test.cpp)
target_link_libraries(relay_test PRIVATE example_payments GTest::gtest_main)
gtest_discover_tests(relay_test TEST_PREFIX examples.)

# QuickFIX's headers have exception specifications, which C++17 removed.
pkg_check_modules(quickfix REQUIRED IMPORTED_TARGET quickfix)
add_executable(example-fix-initiator fix_initiator.cpp)
set_target_properties(example-fix-initiator PROPERTIES CXX_STANDARD 14)
target_link_libraries(example-fix-initiator PRIVATE PkgConfig::quickfix Threads::Threads)

holdfast_add_pytest(JOBS 3 FILES test_echo.py test_fix_acceptor.py)
# Neither the interpreter nor an old program can load a sanitized library.
holdfast_add_pytest(JOBS 4 LABELS nosan FILES test_resp_counter.py test_old_programs.py)
set_tests_properties(examples.test_old_programs PROPERTIES FIXTURES_REQUIRED release_0_3_0)
holdfast_add_pytest(JOBS 4 FILES test_late_commit.py test_postgres_faults.py test_postgres_sessions.py)
# Programs built as the manual says cannot load one either.
holdfast_add_pytest(JOBS 3 LABELS nosan FILES test_manual.py)
holdfast_add_pytest(LABELS tsan FILES test_postgres_threads.py)
holdfast_add_pytest(LABELS heavy FILES test_postgres_full_size.py ENVIRONMENT PYTEST_ADDOPTS=-s)
