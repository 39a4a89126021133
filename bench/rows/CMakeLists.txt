add_executable(holdfast-bench-rows rows.cpp)
target_link_libraries(holdfast-bench-rows PRIVATE holdfast)
