add_library(holdfast_server OBJECT
  crash_guard.cpp dry_run.cpp dying.cpp link.cpp link_connection.cpp link_input.cpp link_timer.cpp
  examiner.cpp lineage.cpp preflight.cpp
  link_tls.cpp link_unjudged.cpp
  debts.cpp link_order.cpp moment.cpp newcomers.cpp steps/step_queue_suspects.cpp
  listener.cpp loop.cpp loop_records.cpp memory_budget.cpp poller.cpp probation.cpp resumer.cpp retirement.cpp
  due_rows.cpp row_table.cpp steps/connection_notes.cpp steps/delivery_notes.cpp steps/step.cpp
  steps/step_handler.cpp steps/step_handler_commits.cpp steps/step_queue.cpp
  steps/step_queue_lookups.cpp steps/steps.cpp
  server.cpp store_family.cpp store_layout.cpp supervisor.cpp tenure.cpp undo_log.cpp upstreams.cpp worker.cpp
  copy_watch.cpp)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
target_link_libraries(holdfast_server PUBLIC PkgConfig::systemd holdfast_recovery holdfast_store holdfast_stream_core)

target_link_libraries(holdfast PRIVATE $<BUILD_INTERFACE:holdfast_server>)
