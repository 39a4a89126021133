add_library(holdfast_recovery STATIC admission.cpp start.cpp)
set_target_properties(holdfast_recovery PROPERTIES CXX_VISIBILITY_PRESET hidden)
target_include_directories(holdfast_recovery PUBLIC ${PROJECT_SOURCE_DIR}/src)

target_link_libraries(holdfast PRIVATE $<BUILD_INTERFACE:holdfast_recovery>)
