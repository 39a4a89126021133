# Builds the simulation on a copy of one header with one bug planted. The test passes if a failure
# starts with `message`. `header` is relative to src, or is application_early.cpp. Neither text may
# contain a semicolon. A last argument names a scenario, for a bug that drawn ones seldom meet.
function(plant name message header from to)
  cmake_path(GET header STEM stem)  # So that no old copy of another header is left in the path.
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/mutants/${name}-${stem})
  set(original ${PROJECT_SOURCE_DIR}/src/${header})
  if(header MATCHES cpp$)
    set(original ${CMAKE_CURRENT_SOURCE_DIR}/${header})
  endif()
  add_custom_command(OUTPUT ${folder}/${header} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DIN=${original} -DOUT=${folder}/${header} "-DFROM=${from}"
            "-DTO=${to}" -P ${CMAKE_CURRENT_SOURCE_DIR}/mutate.cmake
    DEPENDS ${original} mutate.cmake)
  if(header MATCHES ^protocol/)
    set(parts filter.cpp $<TARGET_OBJECTS:simulation_records>
              $<TARGET_OBJECTS:simulation_application_early>)
  elseif(header MATCHES cpp$)
    set(parts $<TARGET_OBJECTS:simulation_filter> $<TARGET_OBJECTS:simulation_records>)
  else()
    set(parts records.cpp $<TARGET_OBJECTS:simulation_filter>
              $<TARGET_OBJECTS:simulation_application_early>)
  endif()
  add_executable(mutant_${name} ${parts} ${folder}/${header})
  target_include_directories(mutant_${name} BEFORE PRIVATE ${folder} .)
  target_compile_options(mutant_${name} PRIVATE -w -O1 -g0 -DPLANTED_BUG)
  target_link_libraries(mutant_${name} PRIVATE simulation_models)
  set_target_properties(mutant_${name} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${folder} EXPORT_COMPILE_COMMANDS OFF)
  list(TRANSFORM ARGN REPLACE ".+" "--scenario=${CMAKE_CURRENT_SOURCE_DIR}/scenarios/\\0.json")
  add_test(NAME simulation.catches_${name} COMMAND mutant_${name} --threads 1 ${open_bugs}
           --until ${message} ${ARGN})
  set_tests_properties(simulation.catches_${name} PROPERTIES
    PASS_REGULAR_EXPRESSION "--seed [0-9]+: ${message}" LABELS nosan TIMEOUT 120)
endfunction()

if(HOLDFAST_SANITIZE)
  return()
endif()

# The version rule.
set(rule control/version_rule.hpp)
set(rewritten "promise 2: two versions of the output")
set(paid_twice "promise 2: two versions of the stream to the upstream")
plant(offsets_alone ${paid_twice} ${rule} "!continues(record, loaded)" "false")
plant(any_higher_version ${rewritten} ${rule} "incarnation_of(loaded) == record.incarnation" "true")
plant(same_incarnation ${rewritten} ${rule} "= highest + 1" "= highest")
plant(load_not_recorded "promise 2" ${rule} "record.versioned ? loaded : 0" "record.version")
plant(unconfirmed_save_refused "promise 3: a RST" ${rule} "loaded > record.version" "false")

# What the table can refute.
plant(input_not_compared "promise 4" protocol/resume.hpp "input < s.in.last_ack_sent" "false")
plant(output_not_compared ${rewritten} protocol/resume.hpp "end < s.out.sent_bound" "false")
plant(refill_acks_ahead "promise 1" protocol/restore.hpp "(input_ended ? 1 : 0)" "1")

# Acknowledgments and streams.
plant(early_ack "promise 1" protocol/from_socket.hpp
  "start, due_ack(s)," "start, max(s.in.socket_rcv_nxt, s.in.committed),")
plant(unshifted_splice "promise 1" protocol/resume.hpp "!is_isn_in_doubt(s.facts)" "false")
plant(shift_forgotten "liveness" protocol/restore.hpp "link.shifted != 0" "false")
plant(reply_commits_all "promise 1" protocol/commit_with_reply.hpp
  "call::commit(s, input," "call::commit(s, readable_end(s),")
plant(two_committers "calls: a fenced owner" protocol/serve.hpp "!owns || op ==" "op ==")
plant(sack_to_peer "promise 1" protocol/transmit.hpp "segment.sack_count = 0" "(void)0")
plant(misplaced_copy "promise 2" protocol/copy.hpp "static_cast<u32>(copy.end - start)" "0")
plant(misplaced_deposit "promise 2" protocol/restore.hpp
  "plan_copy(s, call.input," "plan_copy(s, call.input - 1,")
plant(shifted_splice "promise 2" protocol/from_socket.hpp
  "start, due_ack(s)," "start - (s.splice.output_start != 0), due_ack(s),")
plant(unasked_fin "promise 2" protocol/from_socket.hpp "segment.has(kFin) && !s.shut_down" "false")
plant(fragment_not_counted "calls" protocol/resume.hpp
  "max(s.in.received, s.in.fragment_bound)" "s.in.received")
plant(new_clock "timestamps" protocol/from_socket.hpp
  "segment.tsval + Offset{s.splice.ts_shift}" "segment.tsval")
plant(leaked_chunks "copy" protocol/copy.hpp "s.phase == Phase::ended" "false")

# Keeping the peer alive, and waking it.
plant(polite_zero_window "promise 3: the peer gave up" protocol/window.hpp
  "peer_counts_retries &&" "false &&")
plant(silent_hold "promise 3: the peer gave up" protocol/stand_in.hpp
  "segment.span() != 0 || start < s.in.last_ack_sent" "false")
plant(lost_fin "liveness" protocol/from_socket.hpp "s.in.fin == s.splice.input_start" "false")
plant(no_wake_up "pace" protocol/resume.hpp "if (has_news) announce(s, made, now)" "on(s, TimerEvent::stop)")
plant(reopening_not_repeated "liveness" protocol/timer.hpp
  "? Timer::window_update :" "? Timer::none :")
plant(lost_wl1_forgotten "liveness" protocol/window.hpp "if (s.tables_lost != 0)" "if (false)")
plant(rest_assumed "liveness" protocol/restore.hpp
  "socket.calm.seconds * Millis{1000} >= world.hold_ms" "true")
plant(timeout_not_seen "promise 3: the peer gave up" protocol/hole.hpp "!s.hole.timed_out" "true")
plant(reset_not_repeated "liveness" protocol/phase.hpp "on(s, TimerEvent::reset)" "(void)0")
plant(fin_storm "storm" protocol/stand_in.hpp "kFinAnswerGapMs = 250" "kFinAnswerGapMs = 0")

# The sessions that surveys pass over.
plant(quiet_with_backlog "order" protocol/waiting.hpp "(has_backlog(s, now) || is_landing" "(is_landing")
plant(quiet_with_input "order" protocol/waiting.hpp "(is_read && min(" "(false && min(")

# Early replies.
set(early protocol/early.hpp)
plant(reply_before_confirmation "promise 1" application_early.cpp
  "due = process_.confirmed.position" "due = process_.working")
plant(early_output_not_counted "promise" ${early} "raise(s.out.sent_bound, stop)" "(void)0")
plant(right_outlives_owner "calls: a fenced owner has replied" ${early}
  "s.owner == world.cookie &&" "")
plant(early_bands_not_recorded "liveness" ${early} "? last_seq_band(s) :" "? 0 :"
  early_commit_before_a_table_loss)
plant(window_opens_without_ack "promise 3: the peer gave up" ${early}
  "wake_peer(s, world, made)" "announce(s, made, world.now)" early_commit_stalls_on_the_last_retry)
plant(witness_not_awaited "rules" ${early} "|| !is_vouched_for(s, world)" "")
plant(later_input_not_vouched "rules" ${early} "&& !witness::has_passed(s, world))" "&& false)")
plant(old_witness_stands "rules" protocol/from_peer.hpp "arrival.copy.length != 0"
  "arrival.copy.length != 0 && arrival.verdict == Verdict::absorb")
plant(early_without_bound "bound" protocol/phase.hpp "now >= s.early.until" "false")
plant(early_flight_unlimited "early reply" ${early} "stop - s.out.acked <= kEarlyFlight" "true")
plant(no_hold_after_early "promise 3: a RST" protocol/phase.hpp
  "if (is_served(s))" "if (s.phase == Phase::live)" early_session_has_a_second_outage)
plant(early_reopening_not_repeated "pace" protocol/transmit.hpp
  "if (is_served(s))" "if (s.phase == Phase::live)" early_reopening_is_lost)
