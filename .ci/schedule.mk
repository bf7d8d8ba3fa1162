# Which of the Makefile's targets share the machine in CI, and who yields. See journal/ci.md.
# There are four phases: the builds, the timed stages, those that wait on clocks, and the rest.

SCHEDULED := yes
include Makefile

BUILDS := build-release build-check build-asan build-tsan build-fuzz previous-release
# These judge how long each answer took.
TIMED := steady-pipelines audit-directory audit-s3 audit-deputies faults-directory faults-s3
# These mostly wait, on real clocks, and need a core at once when they wake.
PROMPT := e2e-directory e2e-s3 e2e-asan e2e-tsan unit-check unit-asan unit-tsan planted-bugs
# These only compute, and would fill the machine under the others.
PATIENT := simulated-check simulated-asan audit-checker models lint fuzz

# There is memory for two sets of compilers. The large simulation waits for build-check.
build-asan: | build-check
previous-release: | build-release
build-tsan: | previous-release
build-fuzz: | build-tsan
$(filter-out build-check,$(BUILDS)): private PREFIX_COMMAND := nice

# Or the first syncs of the timed stages would wait for gigabytes of programs.
.PHONY: flush
flush: | $(BUILDS) build-lint
	sync --file-system build

# Its store falls behind its pace even beside the other timed stages.
steady-pipelines: | flush
$(filter-out steady-pipelines,$(TIMED)): | steady-pipelines

CORES := $(shell /usr/bin/python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
on_cores = taskset --cpu-list $(shell echo $(wordlist $1,$2,$(CORES)) | tr ' ' ,)
ifneq ($(word 32,$(CORES)),)
audit-directory: private PREFIX_COMMAND := $(call on_cores,1,7)
audit-s3: private PREFIX_COMMAND := $(call on_cores,8,14)
audit-deputies: private PREFIX_COMMAND := $(call on_cores,15,21)
faults-directory: private PREFIX_COMMAND := $(call on_cores,22,26)
faults-s3: private PREFIX_COMMAND := $(call on_cores,27,31)
steady-pipelines: private PREFIX_COMMAND := $(call on_cores,1,31)
large-simulation: private PREFIX_COMMAND := $(call on_cores,32,32)
$(PROMPT): private PREFIX_COMMAND := .ci/on-own-disk
else
# On a smaller machine they take turns.
audit-s3: | audit-directory
audit-deputies: | audit-s3
faults-directory: | audit-deputies
faults-s3: | faults-directory
large-simulation: | $(TIMED)
endif

$(PROMPT): | $(TIMED)
$(PATIENT): | $(PROMPT)
TEST_JOBS := $(shell echo $$(( ($(JOBS) + 1) / 2 )))
# Real clusters fail on a machine that is full, so only two runs of them go at once, and beside
# those only one run of the unit tests.
e2e-s3: | e2e-tsan
e2e-asan: | e2e-directory
unit-asan: | unit-check
unit-tsan: | unit-asan
planted-bugs: | unit-tsan
e2e-s3: private CLUSTER_JOBS := $(shell echo $$(( ($(JOBS) + 2) / 3 )))
unit-check unit-asan unit-tsan planted-bugs: private TEST_JOBS := $(shell echo $$(( ($(JOBS) + 7) / 8 )))

# A failed test holds up no other stage. sum_up.py finds it in the logs.
.IGNORE: $(TIMED) $(PROMPT) $(PATIENT) large-simulation

.ONESHELL:
SHELL := .ci/stage
.SHELLFLAGS = $@ $(PREFIX_COMMAND)
