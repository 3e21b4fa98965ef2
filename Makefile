# Every target installs what it needs from conda-forge, into .toolchain and .test-tools.

ifneq ($(words $(CURDIR)),1)
  $(error the checkout's path "$(CURDIR)" has a space, which make and conda do not support)
endif

TOOLCHAIN := $(CURDIR)/.toolchain
TEST_TOOLS := $(CURDIR)/.test-tools
JOBS ?= $(shell nproc)
PREFIX ?= /usr/local
PROGRAMS := blobpool s3-emulator

# `make test SANITIZER=asan` or `SANITIZER=tsan` builds in its own directory, and tests a subset.
ifdef SANITIZER
  SANITIZERS_asan := address,undefined
  SANITIZERS_tsan := thread
  SANITIZERS_fuzz := address,undefined,fuzzer-no-link
  BUILD_DIRECTORY ?= build-$(SANITIZER)
  CMAKE_OPTIONS ?= -DCMAKE_CXX_FLAGS_RELEASE=-O1 \
    -DBLOBPOOL_SANITIZERS=$(or $(SANITIZERS_$(SANITIZER)),$(error SANITIZER must be asan or tsan))
  PYTEST_OPTIONS ?= -m "not fleet and not packaging" --ignore tests/system/regressions
  # SafetyRuleTest tests the simulator's checkers, on thousands of seeds.
  CTEST_OPTIONS ?= --exclude-regex SafetyRuleTest
  TEST_SUITES := test-unit test-system
  export BLOBPOOL_SIMULATION_SEEDS ?= 50
  export UBSAN_OPTIONS ?= print_stacktrace=1
  export TSAN_OPTIONS ?= suppressions=$(CURDIR)/tests/tsan_suppressions.txt
else
  BUILD_DIRECTORY ?= build
  # NDEBUG removes the assertions of libraries, which the sanitizer builds keep, not BLOBPOOL_ASSERT.
  CMAKE_OPTIONS ?= "-DCMAKE_CXX_FLAGS_RELEASE=-O2 -DNDEBUG"
  TEST_SUITES := test-unit test-models test-system
endif

export PATH := $(TOOLCHAIN)/bin:$(TEST_TOOLS)/bin:$(PATH)
export BLOBPOOL_BIN_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/bin

# The files that `format` and `lint` process: all by default, or `make lint FILES="src/gc a.py"`.
FILES ?= $(wildcard include src tests examples bench clients tools spec)
find_files = $(shell find $(FILES) -name node_modules -prune -o -type f -name '*.$(1)' -print)
CXX_SOURCES = $(call find_files,cc)
CXX_FILES = $(CXX_SOURCES) $(call find_files,h)
PYTHON_FILES = $(call find_files,py)
TYPED_PYTHON_FILES = $(filter-out tests/%,$(PYTHON_FILES))

.PHONY: build configure programs demo install package wheel clean toolchain test-tools clickhouse \
  clickhouse-demo test test-unit test-models test-system fuzz format lint lint-layers lint-format lint-python lint-cpp

build: configure
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) $(if $(TARGETS),--target $(TARGETS))

configure: $(BUILD_DIRECTORY)/build.ninja

$(BUILD_DIRECTORY)/build.ninja: | toolchain
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja -DCMAKE_BUILD_TYPE=Release \
	  -DCMAKE_PREFIX_PATH=$(TOOLCHAIN) -DCMAKE_CXX_COMPILER=$(TOOLCHAIN)/bin/clang++ \
	  -DCMAKE_C_COMPILER=$(TOOLCHAIN)/bin/clang -DCMAKE_IGNORE_PREFIX_PATH=$(TEST_TOOLS) \
	  $(CMAKE_OPTIONS)

programs:
	@$(MAKE) --no-print-directory build TARGETS="$(PROGRAMS)"

demo: programs test-tools
	@scripts/python -m demo.generate_data $(BUILD_DIRECTORY)/demo-data
	@scripts/python -m demo $(BUILD_DIRECTORY)/demo-data

clickhouse-demo: programs clickhouse
	@scripts/python -m demo.clickhouse

install: programs
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX)

package: programs wheel
	scripts/python tools/build_archive.py dist

wheel: test-tools
	python -m build --wheel --no-isolation --outdir dist clients/python

clean:
	rm -rf $(BUILD_DIRECTORY) dist

toolchain:
	@scripts/ensure-environment.sh $(TOOLCHAIN) environment/toolchain.txt

test-tools:
	@scripts/ensure-environment.sh $(TEST_TOOLS) environment/test-tools.txt

# ClickHouse, from npm, and its client libraries. They take 800 MB, so `make test` leaves them out.
clickhouse: test-tools
	@scripts/ensure-environment.sh $(TEST_TOOLS)/envs/clickhouse-connect environment/clickhouse-connect.txt
	@scripts/ensure-environment.sh $(TEST_TOOLS)/envs/kafka environment/kafka.txt
	npm install --prefix tests/system/clickhouse --ignore-scripts --no-audit --no-fund --no-package-lock

# A system test mostly waits, but it runs several processes.
SYSTEM_TEST_JOBS ?= $(shell echo $$(( $(JOBS) / 2 + 1 )))
SUITE_JOBS ?= $(shell echo $$(( $(JOBS) >= 8 ? 3 : 1 )))

test: build test-tools
	@$(MAKE) --no-print-directory --keep-going --output-sync=target -j $(SUITE_JOBS) \
	  --assume-old=build $(TEST_SUITES)

# These two suites use every core, so they yield to the system tests, whose leases are in real time.
# With MAKEFLAGS, ctest would share the job slots of `make test`.
test-unit: build
	MAKEFLAGS= nice ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure \
	  $(CTEST_OPTIONS)

test-models: toolchain
	@if [ -n "$$CI" ] || command -v spin > /dev/null; then nice spec/check.sh; \
	else echo "SKIPPED: the protocol models, because spin is not installed; see CONTRIBUTING.md"; fi

# Status 5 means that PYTEST_OPTIONS selects no test of that phase.
test-system: build test-tools
	pytest --quiet --numprocesses $(SYSTEM_TEST_JOBS) --maxschedchunk 1 --phase=shared $(PYTEST_OPTIONS) \
	  || [ $$? = 5 ]
	pytest --quiet --numprocesses 2 --phase=exhausting $(PYTEST_OPTIONS) || [ $$? = 5 ]

# The system tests on other projects' stores. Ceph comes from Debian; see CONTRIBUTING.md.
STORES ?= minio ceph seaweedfs

.PHONY: test-stores
test-stores: programs test-tools
	@scripts/ensure-environment.sh $(TEST_TOOLS) environment/stores.txt
	for store in $(STORES); do \
	  pytest tests/system --quiet --numprocesses $(SYSTEM_TEST_JOBS) --store=$$store \
	    -m "not packaging" $(PYTEST_OPTIONS) || exit; \
	done

FUZZ_SECONDS ?= 60

fuzz: test-tools
	@$(MAKE) --no-print-directory build SANITIZER=fuzz TARGETS="fuzzers $(PROGRAMS)"
	BLOBPOOL_BIN_DIRECTORY=$(CURDIR)/build-fuzz/bin scripts/python tests/fuzz/run_fuzzers.py $(FUZZ_SECONDS)

format: toolchain test-tools
	@$(if $(strip $(CXX_FILES)),clang-format -i $(CXX_FILES))
	@$(if $(PYTHON_FILES),ruff check --quiet --fix-only $(PYTHON_FILES))
	@$(if $(PYTHON_FILES),ruff format --quiet $(PYTHON_FILES))

lint: lint-layers lint-format lint-python lint-cpp

lint-layers: test-tools
	@python tools/check_layers.py

lint-format: toolchain
	@$(if $(strip $(CXX_FILES)),clang-format --dry-run --Werror $(CXX_FILES))

lint-python: test-tools
	@$(if $(PYTHON_FILES),ruff format --check $(PYTHON_FILES))
	@$(if $(PYTHON_FILES),ruff check $(PYTHON_FILES))
	@$(if $(TYPED_PYTHON_FILES),mypy $(TYPED_PYTHON_FILES))

# clang-tidy 22 skips system headers, which makes it four times as fast as the compiler's version.
# It cannot read that version's precompiled header, so clang 22 builds another, which halves its time.
PRECOMPILED_HEADER := src/base/CMakeFiles/blobpool_base.dir/cmake_pch.hxx.pch
LINT_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/lint
LINT_COMPILER = $(TEST_TOOLS)/bin/clang++-22 --gcc-toolchain=$(TOOLCHAIN) \
  --config $(TOOLCHAIN)/bin/*-clang++.cfg
USE_LINT_HEADER := s|[^ "]*$(PRECOMPILED_HEADER)|$(LINT_DIRECTORY)/header.pch|g

lint-cpp: configure test-tools
	cmake --build $(BUILD_DIRECTORY) --target generated_sources
	@mkdir -p $(LINT_DIRECTORY)
	@ninja -C $(BUILD_DIRECTORY) -t commands -s $(PRECOMPILED_HEADER) | \
	  sed 's|^.*/clang++ |$(LINT_COMPILER) |; $(USE_LINT_HEADER)' | sh -e
	@sed '$(USE_LINT_HEADER)' $(BUILD_DIRECTORY)/compile_commands.json \
	  > $(LINT_DIRECTORY)/compile_commands.json
	@printf '%s\n' $(CXX_SOURCES) | xargs -r -n 1 -P $(JOBS) $(TEST_TOOLS)/bin/clang-tidy --quiet \
	  -p $(LINT_DIRECTORY) --extra-arg=-fno-caret-diagnostics
