# Apart from its application, the drill shares nothing but src/base with the code that it judges.
find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
list(FILTER sources EXCLUDE REGEX "(watch/preload|watch/heap|application/main).cpp$")
add_library(drill_parts STATIC ${sources} waiting.cpp)
target_include_directories(drill_parts PUBLIC .)
target_link_libraries(drill_parts PUBLIC holdfast_base absl::flat_hash_map absl::flat_hash_set
                      nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus PkgConfig::isal
                      PkgConfig::ssl)

# The drill looks for this at ../lib/holdfast from its own executable. It is loaded ahead of any
# sanitizer's runtime, so it cannot use one.
add_library(drill-watch MODULE watch/preload.cpp watch/batch.cpp watch/heap.cpp)
target_include_directories(drill-watch PRIVATE . ${PROJECT_SOURCE_DIR}/include)
target_compile_options(drill-watch PRIVATE -fno-sanitize=all)
target_link_options(drill-watch PRIVATE -fno-sanitize=all)
set_target_properties(drill-watch PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/holdfast)

add_executable(drill-application application/main.cpp)
target_include_directories(drill-application PRIVATE .)
target_link_libraries(drill-application PRIVATE holdfast holdfast_base PkgConfig::isal CLI11::CLI11)
set_target_properties(drill-application PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/holdfast)

add_executable(holdfast-drill main.cpp)
target_link_libraries(holdfast-drill PRIVATE drill_parts CLI11::CLI11)
add_dependencies(holdfast-drill drill-application drill-watch)
