# make           build build/varve
# make demo      build, and run the main job on a local cluster
# make quick     run the unit tests, the scenarios and 200 simulated clusters
# make test      run the tests
# make soak      run every test that has a seed on fresh ones: SEEDS simulations, ROUNDS of the rest
# make audit     check the promises in the docs from outside, under faults
# make lint      check formatting, types and layering
# make sanitize  run the tests under ASan+UBSan and TSan
# make fuzz      run every fuzz target FUZZ_RUNS times, or more if it is quick, under ASan+UBSan
# make deb       build build/varve_<version>_<architecture>.deb
# make wheel     build the Python client, as build/varve-<version>-py3-none-any.whl
# make install   install under PREFIX
#
# Each target first installs the Debian packages that it needs and that are missing.

JOBS := $(shell scripts/count-jobs)
TEST_JOBS ?= $(JOBS)
# A cluster test runs several processes, but they mostly wait, and use about a third of a core.
CLUSTER_JOBS := $(shell echo $$(( ($(JOBS) + 1) / 2 )))
FUZZ_RUNS ?= 1000
PREFIX ?= /usr/local

# Every run of a commit makes the same draws. Never change this to pass: `make soak` tries others.
SEED ?= 1
SEEDS ?= 10000
ROUNDS ?= 1
export RC_PARAMS = seed=$(SEED)
export PYTHONHASHSEED = $(SEED)

# Debian's modules belong to Debian's Python. loadgroup deals the tests out one by one, in order.
PYTEST := /usr/bin/python3 -m pytest --dist loadgroup --durations 20
# The tests of the build that $1 names. The time limit only ends a test that hangs.
ctest = ctest --test-dir build/$1 --parallel $(TEST_JOBS) --output-on-failure --progress \
  --no-tests=error --timeout 1800
SANITIZERS := asan tsan

.PHONY: all demo quick soak test test-s3 audit audit-directory audit-s3 audit-deputies \
  audit-durable audit-features audit-checker models \
  large-simulation steady-pipelines properties sweep sweep-deputies sweep-durable sweep-failing-minio \
  planted-bugs sanitize fuzz lint previous-release deb wheel install clean
.SECONDARY:
# Only .ci/schedule.mk knows which targets can share the machine.
ifndef SCHEDULED
.NOTPARALLEL:
endif

all: build-release

demo: all
	build/varve demo

quick: build-check
	$(call ctest,check) --label-exclude 'sweep|large'
	build/check/sim/varve-sim --jobs $(TEST_JOBS) --count 200

soak:
	scripts/soak $(SEEDS) $(ROUNDS)

test: all unit-check simulated-check large-simulation audit e2e-directory faults-directory models

test-s3: e2e-s3 faults-s3 steady-pipelines audit-s3 audit-deputies

sanitize: $(SANITIZERS:%=unit-%) simulated-asan $(SANITIZERS:%=e2e-%)

# Every test that has none of the simulator's labels, so that none can be left out.
unit-check $(SANITIZERS:%=unit-%): unit-%: build-%
	$(call ctest,$*) --label-exclude 'simulated|sweep|large'

simulated-check simulated-asan: simulated-%: build-%
	$(call ctest,$*) --label-regex 'simulated|sweep'

large-simulation: build-check
	$(call ctest,check) --label-regex large

e2e-directory e2e-s3: e2e-%: all previous-release packages-test
	VARVE_TEST_STORE=$* $(PYTEST) -n $(CLUSTER_JOBS) tests/e2e

$(SANITIZERS:%=e2e-%): e2e-%: build-% previous-release
	VARVE_BINARY=build/$*/varve $(PYTEST) -n $(CLUSTER_JOBS) tests/e2e

faults-directory faults-s3: faults-%: all build-check
	VARVE_TEST_STORE=$* VARVE_TEST_SEED=$(SEED) $(PYTEST) -n $(CLUSTER_JOBS) --maxprocesses 4 tests/faults

steady-pipelines: all packages-test
	$(PYTEST) -n 1 tests/e2e/limits/try_steady_pipelines.py

# With so small a fan-out, followers relay even in a small cluster.
AUDIT := tests/audit/run --seed $(SEED) --serve='--fan-out 2'

audit: audit-checker

audit-directory: all packages-test
	rm -rf build/audit
	$(AUDIT) --keep build/audit

audit-s3: all packages-test
	$(AUDIT) --store minio

audit-deputies: all packages-test
	$(AUDIT) --store minio --deputies 2

audit-durable: all packages-test
	$(AUDIT) --store minio --deputies 2 --durability deputies

# Indexes, counters, clones, followed backups, reverts, purges and users, in each mode.
audit-features: all packages-test
	$(AUDIT) --features
	$(AUDIT) --features --store minio
	$(AUDIT) --features --store minio --deputies 2
	$(AUDIT) --features --store minio --deputies 2 --durability deputies

# The checker's tests tamper with the record that the run leaves.
audit-checker: audit-directory
	$(PYTEST) -n $(CLUSTER_JOBS) --maxprocesses 8 tests/audit

models: packages-test
	JOBS=$(TEST_JOBS) model/check

SWEEP = build/check/sim/varve-sim --jobs $(TEST_JOBS) --first $(SEED) --count $(SEEDS)

sweep: build-check
	$(SWEEP)

sweep-deputies sweep-durable sweep-failing-minio: sweep-%: build-check
	$(SWEEP) --$*

# The programs whose tests draw their cases with RapidCheck.
properties: build-check
	for folder in $$(grep -rl rapidcheck tests --include '*.cc' | cut -d/ -f2 | sort -u); do \
	  build/check/tests/$${folder}_test --gtest_brief=1 || exit; done

planted-bugs: build-check
	scripts/planted_bugs.py --jobs $(TEST_JOBS)

fuzz: build-fuzz
	tests/fuzz/run $(SEED) $(FUZZ_RUNS)

lint: packages-lint build-lint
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

# The last release, which the cluster tests roll from and back to. Outside CI they skip without it.
PREVIOUS := c50b8c8e
previous-release: packages-build
	if ! git cat-file -e $(PREVIOUS); then echo "This copy lacks commit $(PREVIOUS)."; else \
	  mkdir -p build/previous/$(PREVIOUS) && \
	  git archive $(PREVIOUS) | tar -x -C build/previous/$(PREVIOUS) && \
	  cd build/previous/$(PREVIOUS) && \
	  cmake --preset release --log-level=WARNING && \
	  CCACHE_BASEDIR=$$PWD CCACHE_NOHASHDIR=1 cmake --build build --parallel $(JOBS) --target varve && \
	  ln -f build/varve ..; fi

build-%: configure-%
	cmake --build --preset $* --parallel $(JOBS)

configure-release: packages-build
	cmake --preset release --log-level=WARNING

configure-%: packages-test
	cmake --preset $* --log-level=WARNING

packages-%:
	@scripts/install-packages build $*
