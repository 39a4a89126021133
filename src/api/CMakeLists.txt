target_sources(holdfast_server PRIVATE
  adapter.cpp callback_connection.cpp callbacks.cpp fingerprint.cpp leftovers.cpp notes_file.cpp
  server.cpp
  step.cpp step_queue.cpp step_queue_lookups.cpp step_queue_loop.cpp steps.cpp write_set.cpp)
