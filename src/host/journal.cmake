# It needs no daemon, so the simulation and the command line link it too.
add_library(holdfast_journal STATIC
  boot.cpp journal.cpp journal_loading.cpp opening.cpp own_rows.cpp row_format.cpp row_pages.cpp
  sent_lists.cpp session_format.cpp)
set_target_properties(holdfast_journal PROPERTIES CXX_VISIBILITY_PRESET hidden)
target_link_libraries(holdfast_journal PUBLIC holdfast_recovery holdfast_store)

target_link_libraries(holdfast PRIVATE $<BUILD_INTERFACE:holdfast_journal>)
