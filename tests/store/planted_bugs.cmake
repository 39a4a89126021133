# Builds the store's simulation with one bug planted in `source`, which is relative to src/store.
# The test passes if some seed fails. Neither text may contain a semicolon.
function(plant_in_store name source from to)
  set(original ${PROJECT_SOURCE_DIR}/src/store/${source})
  set(mutate ${PROJECT_SOURCE_DIR}/tests/simulation/mutate.cmake)
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/mutants/${name})
  add_custom_command(OUTPUT ${folder}/${source} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DIN=${original} -DOUT=${folder}/${source} "-DFROM=${from}"
            "-DTO=${to}" -P ${mutate}
    DEPENDS ${original} ${mutate})
  add_executable(store_mutant_${name} ${folder}/${source})
  target_compile_options(store_mutant_${name} PRIVATE -w -O1 -g0)
  target_link_libraries(store_mutant_${name} PRIVATE store_disk store_simulation)
  target_link_options(store_mutant_${name} PRIVATE -s)
  set_target_properties(store_mutant_${name} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${folder} EXPORT_COMPILE_COMMANDS OFF)
  add_test(NAME store.catches_${name} COMMAND store_mutant_${name} --gtest_fail_fast)
  set_tests_properties(store.catches_${name} PROPERTIES PASS_REGULAR_EXPRESSION " 1 FAILED TEST"
    ENVIRONMENT HOLDFAST_STORE_SEEDS=200 LABELS nosan)
endfunction()

if(HOLDFAST_SANITIZE)
  return()
endif()

plant_in_store(change_with_no_image shelves.cpp
  "has_logged_image = false" "has_logged_image = true")
plant_in_store(slot_still_named shelves.cpp "shelf.name.set(session.slot, false)" "")
plant_in_store(slot_not_kept shelves.cpp
  "space_.keep(range_of(shelf.slots[session.slot].place))" "")
plant_in_store(index_not_kept shelves.cpp "space_.keep(range_of(each.name.index))" "")
plant_in_store(old_key_kept shelves.cpp
  "shelf.name.key == cipher_.keys().current()" "true")
plant_in_store(forgotten_returns recovery.cpp
  "std::ranges::binary_search(forgotten_, id)" "false")
plant_in_store(damaged_change_ignored recovery.cpp
  "vanished_.contains(id) ||" "")
plant_in_store(slot_not_erased store_shelves.cpp
  "space_.drop(shelves_->take_off(session))" "shelves_->take_off(session)")
plant_in_store(revision_missed store_shelves.cpp "shelves_->outdate(session)" "(void)0")
plant_in_store(cut_not_erased batch.cpp
  "space_.drop({std::exchange(dead.begin, range_of(place).end), place.offset})" "dead.begin = range_of(place).end")
plant_in_store(pieces_not_synced log_writer.cpp "sync(kPiecesFile)" "")
