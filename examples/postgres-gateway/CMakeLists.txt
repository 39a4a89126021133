find_package(CLI11 REQUIRED)
pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)

# Both builds link libholdfast, but before/ takes only Address, Framing and UniqueFd from it.
add_library(example_payments STATIC common/books.cpp common/database.cpp common/program.cpp)
target_include_directories(example_payments PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(example_payments PUBLIC holdfast::holdfast PkgConfig::libpq Threads::Threads
                                       PRIVATE CLI11::CLI11)

add_executable(example-postgres-gateway-before before/gateway.cpp)
target_link_libraries(example-postgres-gateway-before PRIVATE example_payments)

add_executable(example-postgres-gateway after/gateway.cpp after/session_table.cpp
                                        after/succession.cpp)
target_link_libraries(example-postgres-gateway PRIVATE example_payments)
