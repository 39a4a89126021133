include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)

# An ordinary interpreter cannot load a sanitized library.
holdfast_add_pytest(FILES test_marks.py test_leftovers.py test_drain.py
  test_client.py test_failover.py test_records.py test_server.py
  test_blame.py test_polling.py test_open_bugs.py test_failures.py
  test_standard_error.py test_waiting_messages.py test_stream_ages.py test_file_limit.py
  test_threads.py test_framing_functions.py test_units.py test_deaf_peers.py test_convicts.py
  test_closes_in_a_resize.py
  JOBS 4 LABELS nosan)
