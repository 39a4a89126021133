# How the library, the daemon and the filter talk to each other. The error category is public API,
# so libholdfast compiles errors.cpp itself.
add_library(holdfast_control STATIC call_socket.cpp channel.cpp convert.cpp errors.cpp
            record_file.cpp record_layout.cpp record_map.cpp copy_marks.cpp)
target_link_libraries(holdfast_control PUBLIC holdfast_base)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # A version record changes by a compare-and-swap of 16 bytes.
  target_compile_options(holdfast_control PRIVATE -mcx16)
endif()

target_sources(holdfast PRIVATE errors.cpp)
target_link_libraries(holdfast PRIVATE $<BUILD_INTERFACE:holdfast_control>)
