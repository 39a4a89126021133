# The front door: each target installs what it lacks and calls CMake. See docs/development.md.

JOBS ?= $(shell nproc)
# Cases at a time. Most only wait for TCP's timers.
TEST_JOBS ?= $(shell echo $$(($(JOBS) * 3 + 4)))
FUZZ_SECONDS ?= 20
# With arm64, `make package` and `make image` build for that on an x86-64 machine.
CROSS ?=
# More arguments for ctest, such as TESTS='-R wire'.
TESTS ?=
# The groups that `make test` and `make asan` run, in turn. docs/development.md describes them.
TEST_GROUPS ?= logic guests namespaces ordinary racing timed soak heavy
ASAN_GROUPS ?= logic namespaces ordinary racing
# Each group's label, the labels that it leaves out, how many cases it runs at a time, and which
# cases of each file those are.
NOT_logic = kernel|qemu|heavy|finds
SLOTS_logic = $(JOBS)
HAS_guests = qemu
SLOTS_guests = $(JOBS)
HAS_namespaces = namespaces
NOT_namespaces = timed|heavy
SLOTS_namespaces = $(shell echo $$(($(TEST_JOBS) < 36 ? $(TEST_JOBS) : 36)))
CASES_namespaces = not races_a_clock
HAS_ordinary = kernel
NOT_ordinary = namespaces|timed|heavy
CASES_ordinary = not races_a_clock
HAS_racing = racing
SLOTS_racing = 16
CASES_racing = races_a_clock
HAS_timed = timed
NOT_timed = soak|qemu
SLOTS_timed = 8
HAS_soak = soak
HAS_heavy = heavy
HAS_finds = finds
export JOBS

ifneq ($(filter test demo demo-front sanitize asan tsan,$(MAKECMDGOALS)),)
  unfit := $(shell tools/unfit-host)
  $(if $(unfit),$(error $(unfit)))
endif

CONFIGURE = cmake -G Ninja --log-level=WARNING
BUILD = cmake --build $@ --parallel $(JOBS)
CTEST = tools/run-ctest --no-tests=$(if $(TESTS),ignore,error)
# $(call run_groups,BUILD,GROUPS,LABEL) runs those groups, without the tests that have LABEL.
run_groups = status=0; $(foreach group,$2, \
  PYTEST_ADDOPTS="$$PYTEST_ADDOPTS -m '$(CASES_$(group))'" $(CTEST) --test-dir $1 \
  --parallel $(or $(SLOTS_$(group)),$(TEST_JOBS)) $(addprefix --label-regex ,$(HAS_$(group))) \
  --label-exclude '$3$(addprefix |,$(NOT_$(group)))' $(TESTS) || status=1;) exit $$status
CHECKED = -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS='-O1 -g1'
CLANG = -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19

.PHONY: all product test demo demo-front package image lint sanitize asan tsan fuzz clean \
        dependencies releases build build-asan build-tsan build-clang

all: build

# The builds for tests share a compiler cache, which serves every clone of the repository.
build build-asan build-tsan build-clang releases: export CMAKE_CXX_COMPILER_LAUNCHER = \
  env;CCACHE_BASEDIR=$(CURDIR);CCACHE_NOHASHDIR=1;ccache

dependencies:
	@tools/install-packages

build: dependencies
	$(CONFIGURE) -B $@ -DCMAKE_BUILD_TYPE=Release -DHOLDFAST_TESTS=ON -DHOLDFAST_JAVA=ON
	$(BUILD)

# The same build without Java, tests and examples, which need many more packages.
product:
	@tools/install-packages --product
	$(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release -DHOLDFAST_TESTS=OFF -DHOLDFAST_JAVA=OFF
	cmake --build build --parallel $(JOBS)

test: build
	$(call run_groups,build,$(TEST_GROUPS),none)

# The earlier releases that the tests upgrade from. A test that needs one builds it too.
releases: dependencies
	$(foreach version,0.3.0 0.4.0 0.5.0 0.6.0,tests/daemon/build-release $(version) build/release-$(version) &&) true

demo: product
	build/bin/holdfast-drill run scenarios/tollgate.toml --fit

demo-front: product
	@tools/install-packages redis-server redis-tools
	bench/demo-front

ifeq ($(CROSS),)
PACKAGES = build/packages

package: product
	@tools/install-packages --package
	$(CONFIGURE) -B build -DHOLDFAST_JAVA=ON
	cmake --build build --parallel $(JOBS)
	cpack --config build/CPackConfig.cmake
else ifeq ($(CROSS),arm64)
PACKAGES = build-arm64/packages

package:
	@tools/install-packages --package
	tools/cross-build
else
$(error CROSS can only be arm64)
endif

image: package
	tools/make-image $(PACKAGES)

build-asan: dependencies
	$(CONFIGURE) -B $@ $(CHECKED) -DHOLDFAST_SANITIZE=address,undefined
	$(BUILD)

build-tsan: dependencies
	$(CONFIGURE) -B $@ $(CHECKED) $(CLANG) -DHOLDFAST_SANITIZE=thread
	$(BUILD)

# The fuzzers' build, with the compile commands and generated headers that clang-tidy reads.
build-clang: dependencies
	$(CONFIGURE) -B $@ $(CHECKED) $(CLANG) -DHOLDFAST_SANITIZE=address,undefined -DHOLDFAST_FUZZ=ON
	$(BUILD) --target generated

sanitize: asan tsan

asan: build-asan
	$(call run_groups,$<,$(ASAN_GROUPS),nosan)

tsan: build-tsan
	$(CTEST) --test-dir $< --parallel $(TEST_JOBS) --label-regex tsan $(TESTS)

fuzz: build-clang
	cmake --build $< --parallel $(JOBS) --target fuzzers
	tools/fuzz $< $(FUZZ_SECONDS)

lint: build-clang
	tools/lint $(LINT_PATHS)

clean:
	rm -rf build build-arm64 build-asan build-tsan build-clang
