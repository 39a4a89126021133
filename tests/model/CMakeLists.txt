# The model must hold, and must fail without each of the named parts of the rule.
function(add_model name model definitions)
  set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)
  add_test(NAME model.${name} COMMAND ${check} holds ${model} ${definitions})
  foreach(part IN LISTS ARGN)
    string(TOLOWER model.${name}_fails_without_${part} test)
    add_test(NAME ${test} COMMAND ${check} fails ${model} ${definitions} -DNO_${part})
    set_tests_properties(${test} PROPERTIES LABELS nosan)
  endforeach()
  set_tests_properties(model.${name} PROPERTIES LABELS nosan)
endfunction()

add_model(versions versions "" VERSION INCARNATION SAME_INCARNATION UNCONFIRMED_SAVE
  RECORDING_OF_LOADED JUDGING_AS_LOADED JUDGING_BEFORE_SAVE CONFIRMING_FIRST COMPARE
  RECORD_REQUIRED CHECKSUM SESSION_ID BOOT_ID END_MARK UNVERSIONED_MARK)
add_model(seal seal "" TAKING FENCE_AFTER_TAKING NAME SECOND_LOOK_AT_MARK JUDGING_BEFORE_CHANGE
  ALL_JUDGED SWAP LOOK_AT_SEAL SEAL_AT_VERDICT)
# These need a third batch, with which the whole model takes half a minute.
foreach(variant NO_MARK_OF_SAME_OPENING REACH)
  string(TOLOWER model.seal_fails_with_${variant} test)
  add_test(NAME ${test}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check fails seal -DBATCHES=3 -D${variant})
  set_tests_properties(${test} PROPERTIES LABELS nosan)
endforeach()
add_model(succession succession "" FENCE_AFTER_SYNC COPY OWNER_FIRST PASSIVE READING_TO_THE_END
  SYNC_NOTE WRITERS_NOTICE)
add_model(input refill "" WITHHOLDING CONFIRMING_FIRST CHECKSUM END_MARK OFFSETS_FROM_STORE
  REFILL_FIRST YIELDING)
add_model(output refill -DOUTPUT CONFIRMING_FIRST POSITION_FROM_PEER RANGE_LIMIT)
add_model(unversioned_input refill -DUNVERSIONED TABLE_CHECK CONFIRMING_FIRST)
add_model(unversioned_output refill "-DUNVERSIONED;-DOUTPUT" TABLE_REQUIRED TABLE_CHECK)
add_model(debts debts "" RECOVERY_FIRST LIVING_HEIR DEBT_FIRST COMPARE)
