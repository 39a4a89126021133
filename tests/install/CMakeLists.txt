# A program built without sanitizers cannot load a library built with them.
if(NOT HOLDFAST_SANITIZE)
  include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)
  holdfast_add_pytest(FILES test_install.py TIMEOUT 1200)
  holdfast_add_pytest(FILES test_guarantees_page.py test_removal.py test_unfit_host.py test_units.py)
endif()
