TOOLCHAIN := $(CURDIR)/.toolchain
BUILD_DIRECTORY ?= build

.PHONY: build configure
configure: $(BUILD_DIRECTORY)/build.ninja

$(BUILD_DIRECTORY)/build.ninja:
	PATH="$(TOOLCHAIN)/bin:$$PATH" cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
	  -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_FLAGS_RELEASE=-O2 -DCMAKE_PREFIX_PATH=$(TOOLCHAIN) \
	  -DCMAKE_CXX_COMPILER=$(TOOLCHAIN)/bin/clang++ -DCMAKE_C_COMPILER=$(TOOLCHAIN)/bin/clang

build: configure
	PATH="$(TOOLCHAIN)/bin:$$PATH" cmake --build $(BUILD_DIRECTORY) $(if $(TARGETS),--target $(TARGETS))
