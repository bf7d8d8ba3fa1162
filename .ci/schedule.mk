# Which of the Makefile's targets share the machine in CI, and who yields. See journal/ci.md.

SCHEDULED := yes
include Makefile

# Three builds' C++ tests may run at once, beside the cluster tests.
TEST_JOBS := $(shell echo $$(( ($(JOBS) + 3) / 4 )))

# These judge how long each answer took, so nothing else runs beside them.
QUIET := audit-directory audit-s3 audit-deputies faults-directory faults-s3 steady-pipelines
# These need a core at once when they wake, or run for a fixed time.
PROMPT := e2e-directory e2e-s3 e2e-asan e2e-tsan ctest-check ctest-asan ctest-tsan planted-bugs fuzz
# These only compute, so they get the time that the others leave.
PATIENT := audit-checker models lint
LATER_BUILDS := build-asan build-tsan build-fuzz

$(QUIET): | build-release build-check
# Its store falls behind its pace even beside those.
$(filter-out steady-pipelines,$(QUIET)): | steady-pipelines
$(PROMPT) $(PATIENT) $(LATER_BUILDS): | $(QUIET)
# At most two sets of cluster tests share the disk, and three sets of compilers the memory.
e2e-asan: | e2e-s3
e2e-tsan: | e2e-directory
lint: | build-tsan

NICENESS := 0
# Long tests wait for these two.
build-asan build-tsan: private NICENESS := 12
build-fuzz $(PATIENT): private NICENESS := 19

# A failed test holds up no other stage. sum_up.py finds it in the logs.
.IGNORE: $(QUIET) $(PROMPT) $(PATIENT)

.ONESHELL:
SHELL := .ci/stage
.SHELLFLAGS = $@ $(NICENESS)
