if(HOLDFAST_SANITIZE OR HOLDFAST_FUZZ)
  return()
endif()

include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
holdfast_add_pytest(JOBS 4 LABELS nosan FILES
  test_absence.py
  test_daemon.py
  test_endings.py
  test_handlers.py
  test_hosts.py
  test_openings.py
  test_peers.py
  test_procedures.py
  test_server_fixes.py
  test_stores.py
  test_waits.py)
