# Only the simulation in tests/engine links this, until handlers and steps have moved onto it.
add_library(holdfast_engine STATIC EXCLUDE_FROM_ALL
  blame.cpp deadlines.cpp engine.cpp engine_commits.cpp engine_events.cpp inbox.cpp rows.cpp
  sessions.cpp slot.cpp)
target_link_libraries(holdfast_engine PUBLIC holdfast_order holdfast_store holdfast_control)
