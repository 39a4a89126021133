# Links the simulation with a copy of one source file, in which `from` has become `to`. The test
# passes if a failure starts with `message`. Neither text may contain a semicolon.
function(plant_in_engine name message source from to)
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/mutants/${name}.cpp)
  set(original ${PROJECT_SOURCE_DIR}/src/${source})
  add_custom_command(OUTPUT ${copy} DEPENDS ${original} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DIN=${original} -DOUT=${copy} "-DFROM=${from}" "-DTO=${to}"
            -P ${PROJECT_SOURCE_DIR}/tests/simulation/mutate.cmake)
  add_executable(engine_mutant_${name} ${copy})
  target_compile_options(engine_mutant_${name} PRIVATE -w -O1 -g0)
  target_link_libraries(engine_mutant_${name} PRIVATE engine_models)
  set_target_properties(engine_mutant_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
    RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/mutants)
  add_test(NAME engine.catches_${name}
           COMMAND engine_mutant_${name} --schedules 20000 --until ${message})
  set_tests_properties(engine.catches_${name} PROPERTIES
    PASS_REGULAR_EXPRESSION "--seed [0-9]+: ${message}" TIMEOUT 900)
endfunction()

# Bugs that the server layer or the store once had. journal/bugs has each under this name.
plant_in_engine(E1 "lost message" engine/slot.cpp
  "message && !(has_timer" "message && !is(Phase::ended) && !(has_timer")
plant_in_engine(E5 "lost message" engine/inbox.cpp
  "progress_(progress)" "progress_((progress.last_wanted = progress.end_handled ? 0 : -1, progress))")
plant_in_engine(S1 "lost record" engine/engine_commits.cpp "!transaction.entries_.empty()" "false")
plant_in_engine(S2 "lost message" engine/slot.cpp
  "message && !(has_timer" "message && line_->error() != Errc::rebooted && !(has_timer")
plant_in_engine(O1 "rolled back" recovery/admission.cpp
  "return Verdict::old_copy" "return Verdict::admitted")
plant_in_engine(V2 "twice" engine/sessions.cpp "loaded.stale ? changed" "false ? changed")
plant_in_engine(R3 "hasty time-out" engine/deadlines.cpp "> order::kAway" "> Duration::max()")
plant_in_engine(P1 "refused" store/disk_reader.cpp "!(answered && disk_answers())" "false")

# One for each check that those leave untried.
plant_in_engine(early_ack "early" engine/engine.cpp
  "batch_started_ = now" "sessions_.release(), batch_started_ = now")
plant_in_engine(overtaking "overtaken" engine/slot.cpp "aside_ ? kNever" "true ? kNever")
plant_in_engine(lost_update "conflict" engine/engine_commits.cpp
  "entry.op != Transaction::Op::rely_on" "true")
plant_in_engine(crash_loop "crash loop" engine/blame.cpp "death == Death::orderly" "true")
