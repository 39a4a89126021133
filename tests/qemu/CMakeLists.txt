# These run in virtual machines, on Debian's kernels.
if(HOLDFAST_SANITIZE OR NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  return()
endif()

# Adds the test qemu.NAME, which passes the remaining arguments to pytest on that series of Linux.
function(add_guest name series)
  add_test(NAME qemu.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/boot ${CMAKE_CURRENT_BINARY_DIR}/linux-${series}
                   ${PROJECT_BINARY_DIR} ${ARGN})
  set_tests_properties(qemu.${name} PROPERTIES FIXTURES_REQUIRED linux-${series}
                       LABELS qemu PROCESSORS 2 COST 200 TIMEOUT 1500)
endfunction()

set(wire acknowledgments close handshake options rebuild resets stale_store windows)
list(TRANSFORM wire REPLACE ".+" "tests/wire/test_\\0.py")

foreach(series 6.1 6.12)
  add_test(NAME qemu.fetch_${series}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fetch-kernel ${series}
                   ${CMAKE_CURRENT_BINARY_DIR}/linux-${series})
  set_tests_properties(qemu.fetch_${series} PROPERTIES FIXTURES_SETUP linux-${series}
                       RESOURCE_LOCK apt)
  add_guest(kernel_${series} ${series} tests/qemu/test_features.py tests/qemu/test_kernel.py
            tests/qemu/test_exit_guard.py
            tests/qemu/test_neighbours.py::test_a_full_table_cuts_nobody_off_from_the_filter)
  set_property(TEST qemu.kernel_${series} APPEND PROPERTY FIXTURES_REQUIRED release_0_3_0)
  add_guest(wire_${series} ${series} -n4 --share-networks --first-cases ${wire})
  # Their peers' timers run in real time, and the processor is emulated.
  set_tests_properties(qemu.wire_${series} PROPERTIES LABELS "qemu;timed" ENVIRONMENT GUEST_CPUS=4)
endforeach()

add_guest(clsact 6.1 -n2 --first-cases tests/qemu/test_clsact.py tests/daemon/test_hooks.py)
# The build machine's kernel need not have IPsec, WireGuard, IP tunnels or fq.
add_guest(tunnels 6.12 tests/hosts/test_tunnels.py tests/qemu/test_queueing.py
          tests/qemu/test_neighbours.py)

# 0.2.0 does not start on 6.1. The upgrade from it begins where the removal of the packages ends.
set(systemd tests/qemu/test_systemd.py)
set(removal ${systemd}::test_removal_waits_for_the_sessions_and_leaves_nothing)
set(upgrade
    ${systemd}::test_the_upgrade_from_0_2_0_waits_for_the_gateway_to_stop_and_loses_no_session)
add_guest(systemd 6.1 ${systemd} --deselect=${upgrade})
add_guest(upgrade 6.12 ${removal} ${upgrade})
set_tests_properties(qemu.systemd qemu.upgrade
                     PROPERTIES ENVIRONMENT PACKAGES=${PROJECT_BINARY_DIR}/packages)
set_property(TEST qemu.systemd qemu.upgrade APPEND PROPERTY FIXTURES_REQUIRED packages release_0_2_0)
