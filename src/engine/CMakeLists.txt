add_library(holdfast_engine STATIC
  backlog.cpp blame.cpp deadlines.cpp engine.cpp engine_commits.cpp engine_events.cpp
  engine_failures.cpp inbox.cpp memory_budget.cpp outbox.cpp probation.cpp row_index.cpp rows.cpp
  roll_call.cpp sessions.cpp slot.cpp slot_flow.cpp slot_waits.cpp)
target_link_libraries(holdfast_engine PUBLIC holdfast_order holdfast_store holdfast_control)
