# libholdfast always has the calls for TLS. They need the module, which is optional: see docs/tls.md.
set(module holdfast-tls-${PROJECT_VERSION})

target_sources(holdfast PRIVATE tls.cpp)
target_sources(holdfast_stream_core PRIVATE channel.cpp exit_gate.cpp module.cpp)
target_compile_definitions(holdfast_stream_core PRIVATE HOLDFAST_TLS_MODULE="lib${module}.so")

set(HOLDFAST_S2N ${PROJECT_SOURCE_DIR}/build/s2n CACHE PATH "Where s2n-tls is installed, if anywhere")
file(GLOB s2n CONFIGURE_DEPENDS ${HOLDFAST_S2N}/lib/libs2n.so)
if(NOT s2n)
  install(CODE "message(FATAL_ERROR \"This build has no TLS module, since it lacked \
${HOLDFAST_S2N}/lib/libs2n.so. See docs/tls.md.\")" COMPONENT tls EXCLUDE_FROM_ALL)
  return()
endif()

add_library(holdfast_tls MODULE s2n/certificates.cpp s2n/connection.cpp s2n/engine.cpp s2n/handshake.cpp)
target_include_directories(holdfast_tls SYSTEM PRIVATE ${HOLDFAST_S2N}/include)
target_link_libraries(holdfast_tls PRIVATE holdfast_base ${s2n} PkgConfig::crypto)
target_compile_definitions(holdfast_tls PRIVATE OPENSSL_SUPPRESS_DEPRECATED)
set_target_properties(holdfast_tls PROPERTIES OUTPUT_NAME ${module} CXX_VISIBILITY_PRESET hidden
                      BUILD_RPATH_USE_ORIGIN ON INSTALL_RPATH $ORIGIN/holdfast)
add_dependencies(holdfast holdfast_tls)

# Its own copy of s2n-tls goes where no other program finds it.
file(REAL_PATH ${s2n} s2n_file)
install(TARGETS holdfast_tls LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR} COMPONENT tls)
install(FILES ${s2n_file} RENAME libs2n.so.1 DESTINATION ${CMAKE_INSTALL_LIBDIR}/holdfast COMPONENT tls)
