# make           build build/varve
# make demo      build, and run the main job on a local cluster
# make test      run the tests
# make audit     check the promises in the docs from outside, under faults
# make lint      check formatting, types and layering
# make sanitize  run the tests under ASan+UBSan and TSan
# make fuzz      run every fuzz target for FUZZ_SECONDS, under ASan+UBSan
# make deb       build build/varve_<version>_<architecture>.deb
# make wheel     build the Python client, as build/varve-<version>-py3-none-any.whl
# make install   install under PREFIX
#
# Each target first installs the Debian packages that it needs and that are missing.

JOBS ?= $(shell scripts/count-jobs)
# A cluster test runs several processes, each with several threads.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
FUZZ_SECONDS ?= 60
PREFIX ?= /usr/local

# Debian's modules belong to Debian's Python.
PYTEST := /usr/bin/python3 -m pytest -n $(CLUSTER_JOBS)
# With so small a fan-out, followers relay even in a small cluster.
AUDIT := tests/audit/run --serve='--fan-out 2'
SANITIZERS := asan tsan

.PHONY: all demo test test-s3 audit sanitize fuzz lint deb wheel install clean
.NOTPARALLEL:
.SECONDARY:

all: build-release

demo: all
	build/varve demo

test: all ctest-check audit
	$(PYTEST) $(wildcard tests/e2e tests/faults)
	$(wildcard model/check)

test-s3: all packages-test
	VARVE_TEST_STORE=s3 $(PYTEST) $(wildcard tests/e2e tests/faults)
	$(AUDIT) --store minio

# The checker's tests tamper with the record that the run leaves.
audit: all packages-test
	rm -rf build/audit
	$(AUDIT) --keep build/audit
	$(PYTEST) tests/audit

sanitize: $(SANITIZERS:%=sanitize-%)

sanitize-%: ctest-%
	VARVE_BINARY=build/$*/varve $(PYTEST) tests/e2e

fuzz: configure-fuzz
	cmake --build --preset fuzz --parallel $(JOBS)
	tests/fuzz/run $(FUZZ_SECONDS)

lint: packages-lint packages-test
	cmake --preset check -DVARVE_PEERS=ON --log-level=WARNING
	cmake --build --preset check --target sim/branches.inc
	JOBS=$(JOBS) scripts/lint

deb: all packages-deb
	cd build && cpack

# setuptools leaves files beside the source, so it gets a copy.
WHEEL_DIR ?= build
wheel:
	@scripts/install-packages wheel
	rm -rf $(WHEEL_DIR)/python
	mkdir -p $(WHEEL_DIR)/python
	cp -r clients/python/pyproject.toml clients/python/src LICENSE $(WHEEL_DIR)/python
	/usr/bin/python3 -m pip wheel --quiet --no-index --no-deps --no-build-isolation \
	  --wheel-dir $(WHEEL_DIR) $(abspath $(WHEEL_DIR))/python

install: all
	cmake --install build --prefix $(PREFIX)

clean:
	rm -rf build

ctest-%: build-%
	ctest --test-dir build/$* --parallel $(JOBS) --output-on-failure --progress --timeout 900

build-%: configure-%
	cmake --build --preset $* --parallel $(JOBS)

configure-release: packages-build
	cmake --preset release --log-level=WARNING

configure-%: packages-test
	cmake --preset $* --log-level=WARNING

packages-%:
	@scripts/install-packages build $*
