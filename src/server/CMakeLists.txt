# src/host and src/api add their sources to this target.
add_library(holdfast_server OBJECT
  copy_watch.cpp crew.cpp dry_run.cpp dying.cpp examiner.cpp lineage.cpp memory_budget.cpp
  plain_trace.cpp preflight.cpp
  store_family.cpp store_layout.cpp supervisor.cpp tenure.cpp worker.cpp)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
target_link_libraries(holdfast_server PUBLIC PkgConfig::systemd holdfast_recovery holdfast_store holdfast_stream_core)

target_link_libraries(holdfast PRIVATE $<BUILD_INTERFACE:holdfast_server>)
