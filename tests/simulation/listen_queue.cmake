add_executable(listen-queue-simulation listen_queue.cpp)
target_include_directories(listen-queue-simulation PRIVATE ${PROJECT_SOURCE_DIR}/src)
add_test(NAME simulation.listen_queue COMMAND listen-queue-simulation)

function(plant_in_listen_queue message from to)
  set(name listen_queue_${message})
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/mutants/${name})
  set(header protocol/listen_queue.hpp)
  add_custom_command(OUTPUT ${folder}/${header} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DIN=${PROJECT_SOURCE_DIR}/src/${header} -DOUT=${folder}/${header}
            "-DFROM=${from}" "-DTO=${to}" -P ${CMAKE_CURRENT_SOURCE_DIR}/mutate.cmake
    DEPENDS ${PROJECT_SOURCE_DIR}/src/${header} mutate.cmake)
  add_executable(mutant_${name} listen_queue.cpp ${folder}/${header})
  target_include_directories(mutant_${name} PRIVATE ${folder} ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(mutant_${name} PRIVATE -w -O1 -g0)
  set_target_properties(mutant_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/mutants)
  add_test(NAME simulation.catches_${name} COMMAND mutant_${name})
  set_tests_properties(simulation.catches_${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "seed [0-9]+: ${message}")
endfunction()

plant_in_listen_queue(queue "min(usable, kListenQueue)" "usable")
plant_in_listen_queue(table "sessions >= table_full_at ||" "")
plant_in_listen_queue(health "has_waiting_input()" "true")
plant_in_listen_queue(reopened "queue_full_at != 1" "false")
plant_in_listen_queue(early "stored + min(" "min(")
