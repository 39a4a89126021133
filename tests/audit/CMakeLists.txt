include(${PROJECT_SOURCE_DIR}/cmake/pytest.cmake)

add_executable(audit-handler handler.c)
target_link_libraries(audit-handler PRIVATE holdfast PkgConfig::isal)

if(HOLDFAST_JAVA)
  file(GLOB sources CONFIGURE_DEPENDS java/audit/*.java)
  add_jar(audit-gateways ${sources} INCLUDE_JARS holdfast-jar ${HOLDFAST_NETTY_JARS})
endif()

# These are preloaded, so they would come ahead of a sanitizer's runtime.
add_compile_options(-fno-sanitize=all)
add_link_options(-fno-sanitize=all)
add_library(audit-disk MODULE disk.cpp)
add_library(audit-slow-hooks MODULE slow_hooks.cpp)
add_library(audit-slow-splices MODULE slow_splices.cpp)

holdfast_add_pytest(FILES test_audit.py test_claims.py test_findings.py test_host_claims.py
                          test_limits.py JOBS 4 LABELS timed nosan)
