# These run in virtual machines, on Debian's kernels.
if(HOLDFAST_SANITIZE OR NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  return()
endif()

# add_guests(NAME LINUX series [COUNT n] PYTEST arguments... [FIXTURES ...] [ENVIRONMENT K=V ...])
#
# Adds the test qemu.NAME, which runs pytest on that series of Linux. With COUNT the cases are dealt
# out to the tests qemu.NAME.1 to qemu.NAME.n. A guest keeps one core busy, for about 20 s a case.
function(add_guests name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "LINUX;COUNT" "PYTEST;FIXTURES;ENVIRONMENT")
  if(NOT arg_COUNT)
    set(arg_COUNT 1)
  endif()
  list(APPEND arg_FIXTURES linux-${arg_LINUX})
  foreach(guest RANGE 1 ${arg_COUNT})
    set(test qemu.${name})
    if(arg_COUNT GREATER 1)
      string(APPEND test .${guest})
    endif()
    add_test(NAME ${test}
             COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/boot ${CMAKE_CURRENT_BINARY_DIR}/linux-${arg_LINUX}
                     ${PROJECT_BINARY_DIR} --guests=${arg_COUNT} --guest=${guest} ${arg_PYTEST})
    set_tests_properties(${test} PROPERTIES FIXTURES_REQUIRED "${arg_FIXTURES}" LABELS qemu
                         ENVIRONMENT "${arg_ENVIRONMENT}" PROCESSORS 1 COST 200 TIMEOUT 1500)
  endforeach()
endfunction()

set(wire acknowledgments close handshake options rebuild resets stale_store windows)
list(TRANSFORM wire REPLACE ".+" "tests/wire/test_\\0.py")

foreach(series 6.1 6.12)
  add_test(NAME qemu.fetch_${series}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fetch-kernel ${series}
                   ${CMAKE_CURRENT_BINARY_DIR}/linux-${series})
  set_tests_properties(qemu.fetch_${series} PROPERTIES FIXTURES_SETUP linux-${series}
                       RESOURCE_LOCK apt)
  add_guests(kernel_${series} LINUX ${series} COUNT 3 FIXTURES release_0_3_0
             PYTEST tests/qemu/test_features.py tests/qemu/test_kernel.py
                    tests/qemu/test_exit_guard.py
                    tests/qemu/test_neighbours.py::test_a_full_table_cuts_nobody_off_from_the_filter)
  add_guests(wire_${series} LINUX ${series} COUNT 8 PYTEST --share-networks --first-cases ${wire})
endforeach()

add_guests(clsact LINUX 6.1 COUNT 3
           PYTEST --first-cases tests/qemu/test_clsact.py tests/daemon/test_hooks.py)
# The build machine's kernel need not have IPsec, WireGuard, IP tunnels or fq.
add_guests(tunnels LINUX 6.12 COUNT 2
           PYTEST tests/hosts/test_tunnels.py tests/qemu/test_queueing.py tests/qemu/test_neighbours.py)

add_guests(systemd LINUX 6.1 FIXTURES packages ENVIRONMENT PACKAGES=${PROJECT_BINARY_DIR}/packages
           PYTEST tests/qemu/test_systemd.py)
