if(HOLDFAST_SANITIZE OR HOLDFAST_FUZZ)
  return()
endif()

# Not holdfast_add_pytest(), whose labels would put these long cases into the default groups.
add_test(NAME finds.test_finds
         COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider -q --tb=short -n 6 test_finds.py
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(finds.test_finds PROPERTIES LABELS finds PROCESSORS 6 TIMEOUT 14400)
