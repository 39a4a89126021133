cmake_minimum_required(VERSION 3.25)
project(holdfast VERSION 0.6.0 LANGUAGES C CXX
        DESCRIPTION "Keeps TCP connections through a server's crash")

option(HOLDFAST_PROGRAMS "Build the daemon, the filter and the applications" ${PROJECT_IS_TOP_LEVEL})
option(HOLDFAST_TESTS "Build the tests and examples" ${PROJECT_IS_TOP_LEVEL})
option(HOLDFAST_JAVA "Build the Java binding" ${HOLDFAST_TESTS})
option(HOLDFAST_FUZZ "Build the *_fuzz programs, which needs clang" OFF)
set(HOLDFAST_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

include(GNUInstallDirs)
include(cmake/directories.cmake)

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
# g++ 12 finds overlapping copies inside std::string where there are none.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(HOLDFAST_SANITIZE)
  add_compile_options(-fsanitize=${HOLDFAST_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${HOLDFAST_SANITIZE})
endif()
if(HOLDFAST_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)

# libholdfast: each part below adds its sources to this one target.
add_library(holdfast SHARED)
add_library(holdfast::holdfast ALIAS holdfast)
set_target_properties(holdfast PROPERTIES
                      VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
target_compile_features(holdfast PUBLIC cxx_std_20)
set_target_properties(holdfast PROPERTIES VISIBILITY_INLINES_HIDDEN ON)
target_include_directories(holdfast PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
holdfast_add_directories(src/base src/control src/order src/client src/store src/recovery src/engine
                         src/server src/capi src/tls)
holdfast_add_directories(src/host src/api src/watch)  # These add to a target of src/server.

if(HOLDFAST_PROGRAMS)
  include(cmake/bpf.cmake)
  holdfast_add_directories(src/filter src/daemon src/cli apps/*)
endif()
if(HOLDFAST_JAVA)
  include(cmake/java.cmake)
  add_subdirectory(java)
endif()
include(cmake/install.cmake)

if(HOLDFAST_TESTS)
  enable_testing()
  set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${PROJECT_SOURCE_DIR}/cmake/heavy-tests.cmake)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  holdfast_add_directories(examples/* bench/* tests/*)
  holdfast_add_group(fuzzers "_fuzz$")
  holdfast_add_group(generated "^holdfast_filter|^holdfast-jar$")
endif()
