if(NOT TARGET gateway_objects)
  return()
endif()

# A halted clock puts the background splices off, and so keeps sessions without their sockets.
set(halting ../server/faults.cpp ../server/halted_clock.cpp)
add_executable(holdfast-gateway-halting ${halting})
target_link_libraries(holdfast-gateway-halting PRIVATE gateway_objects holdfast_server
                      ${CMAKE_DL_LIBS})
add_executable(steps-script-halting ${halting})
target_link_libraries(steps-script-halting PRIVATE steps_script ${CMAKE_DL_LIBS})

include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
holdfast_add_pytest(JOBS 4 FILES test_early_replies.py test_early_rules.py test_seal.py)
if(NOT HOLDFAST_SANITIZE)
  holdfast_add_pytest(FILES test_early_rollback.py test_early_stacks.py test_seal_links.py
                      test_seal_rollback.py)
  set_tests_properties(early.test_early_rollback early.test_seal_rollback
                       PROPERTIES FIXTURES_REQUIRED release_0_6_0)
endif()
