# Every target installs what it needs from conda-forge, into .toolchain and .test-tools.

TOOLCHAIN := $(CURDIR)/.toolchain
TEST_TOOLS := $(CURDIR)/.test-tools
BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?= -DCMAKE_CXX_FLAGS_RELEASE=-O2
JOBS ?= $(shell nproc)

export PATH := $(TOOLCHAIN)/bin:$(TEST_TOOLS)/bin:$(PATH)

# The files that `format` and `lint` process: all by default, or `make lint FILES="src/gc a.py"`.
FILES ?= $(wildcard include src tests examples bench clients tools spec)
find_files = $(shell find $(FILES) -name node_modules -prune -o -type f -name '*.$(1)' -print)
CXX_SOURCES = $(call find_files,cc)
CXX_FILES = $(CXX_SOURCES) $(call find_files,h)
PYTHON_FILES = $(call find_files,py)
TYPED_PYTHON_FILES = $(filter-out tests/%,$(PYTHON_FILES))

.PHONY: build configure toolchain test-tools format lint lint-format lint-python lint-cpp

build: configure
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) $(if $(TARGETS),--target $(TARGETS))

configure: $(BUILD_DIRECTORY)/build.ninja

$(BUILD_DIRECTORY)/build.ninja: | toolchain
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja -DCMAKE_BUILD_TYPE=Release \
	  -DCMAKE_PREFIX_PATH=$(TOOLCHAIN) -DCMAKE_CXX_COMPILER=$(TOOLCHAIN)/bin/clang++ \
	  -DCMAKE_C_COMPILER=$(TOOLCHAIN)/bin/clang -DCMAKE_IGNORE_PREFIX_PATH=$(TEST_TOOLS) \
	  $(CMAKE_OPTIONS)

toolchain:
	@scripts/ensure-environment.sh $(TOOLCHAIN) environment/toolchain.txt

test-tools:
	@scripts/ensure-environment.sh $(TEST_TOOLS) environment/test-tools.txt

format: toolchain test-tools
	@$(if $(strip $(CXX_FILES)),clang-format -i $(CXX_FILES))
	@$(if $(PYTHON_FILES),ruff check --quiet --fix-only $(PYTHON_FILES))
	@$(if $(PYTHON_FILES),ruff format --quiet $(PYTHON_FILES))

lint: lint-format lint-python lint-cpp

lint-format: toolchain
	@$(if $(strip $(CXX_FILES)),clang-format --dry-run --Werror $(CXX_FILES))

lint-python: test-tools
	@$(if $(PYTHON_FILES),ruff format --check $(PYTHON_FILES))
	@$(if $(PYTHON_FILES),ruff check $(PYTHON_FILES))
	@$(if $(TYPED_PYTHON_FILES),mypy $(TYPED_PYTHON_FILES))

# clang-tidy 22 skips system headers, which makes it four times as fast as the compiler's version.
# It cannot read that version's precompiled header, so it gets a compilation database without it.
lint-cpp: configure test-tools
	cmake --build $(BUILD_DIRECTORY) --target generated_sources
	@mkdir -p $(BUILD_DIRECTORY)/lint
	@sed -E 's/ -Xclang -include-pch -Xclang [^ ]+//' $(BUILD_DIRECTORY)/compile_commands.json \
	  > $(BUILD_DIRECTORY)/lint/compile_commands.json
	@printf '%s\n' $(CXX_SOURCES) | xargs -r -n 1 -P $(JOBS) $(TEST_TOOLS)/bin/clang-tidy --quiet \
	  -p $(BUILD_DIRECTORY)/lint --extra-arg=-resource-dir=$$(clang -print-resource-dir) \
	  --extra-arg=-fno-caret-diagnostics
