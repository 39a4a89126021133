target_sources(holdfast PRIVATE
  framing.cpp steps.cpp table.cpp tls.cpp
  callback.cpp connection.cpp errors.cpp options.cpp owner.cpp server.cpp session.cpp snapshot.cpp stream.cpp)

set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_options(holdfast PRIVATE LINKER:--version-script=${exports})
set_property(TARGET holdfast APPEND PROPERTY LINK_DEPENDS ${exports})
