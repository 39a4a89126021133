# Links the simulation with a copy of one source file, in which `from` has become `to`. The test
# passes if some schedule of that back end fails with `message`.
function(plant_in_back_end kind name message source from to)
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/mutants/${name}.cpp)
  set(original ${PROJECT_SOURCE_DIR}/apps/front/backend/${source})
  add_custom_command(OUTPUT ${copy} DEPENDS ${original} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DIN=${original} -DOUT=${copy} "-DFROM=${from}" "-DTO=${to}"
            -P ${PROJECT_SOURCE_DIR}/tests/simulation/mutate.cmake)
  add_executable(backend_mutant_${name} ${copy})
  target_compile_options(backend_mutant_${name} PRIVATE -w -O1 -g0)
  target_link_libraries(backend_mutant_${name} PRIVATE backend_models backend_rules)
  set_target_properties(backend_mutant_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
    RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/mutants)
  add_test(NAME front.catches_${name} COMMAND backend_mutant_${name} ${kind} 300)
  set_tests_properties(front.catches_${name} PROPERTIES
    PASS_REGULAR_EXPRESSION "seed [0-9]+: ${message}" LABELS nosan)
endfunction()

plant_in_back_end(http no_evidence "gave up a sound" posts.cpp "|| others_succeed" "|| true")
plant_in_back_end(http endless_deaths "repeated too often" posts.cpp
  "failure == Failure::broken || others_succeed" "others_succeed")
plant_in_back_end(http endless_errors "stuck" posts.cpp "|| has_lasted" "")
plant_in_back_end(http hoarding "hoarded" posts.cpp "is_absent() && !ready_.empty()" "is_absent() && false")
plant_in_back_end(http fixed_patience "stuck" dialler.cpp "if (was_all_silent)" "if (false)")
plant_in_back_end(tcp blind_repeat "sent twice" relay.cpp "settings_.repeats ||" "true ||")
plant_in_back_end(tcp forgotten_doubt "sent twice" relay.cpp "if (in_doubt)" "if (false)")
plant_in_back_end(tcp unlisted_repeat "unlisted" relay.cpp "&& was_repeated" "&& false")
plant_in_back_end(tcp late_reply "wrong reply" relay.cpp "terminal.owes_reply || is" "is")
plant_in_back_end(tcp no_sign_on "not signed on" relay_links.cpp "terminal.replayed = 0" "")
plant_in_back_end(tcp slow_shutdown "dropped a terminal" relay_links.cpp
  "return to_probe_.push_back(terminal.id)" "return probed_.push_back(terminal.id), pass_verdicts(review_at_)")
plant_in_back_end(tcp idle_unlinked "no link for pushes" relay_links.cpp
  "to_dial_later_.empty() ||" "true ||")
plant_in_back_end(tcp unbound "half a transaction" relay.cpp "byte(0) << 8 | byte(1)" "0")
plant_in_back_end(tcp TA1 "not signed on" relay.cpp
  "settings_.dialect.refusals.match(message.body)" "false")
