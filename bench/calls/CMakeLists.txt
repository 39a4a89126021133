add_executable(holdfast-bench-calls calls.cpp)
target_link_libraries(holdfast-bench-calls PRIVATE holdfast holdfast_base)
target_include_directories(holdfast-bench-calls PRIVATE ${PROJECT_SOURCE_DIR}/apps)
