package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/test/harness"
)

func TestAKeptOrderBecomesAJob(t *testing.T) {
	job, tests := harness.Job{Program: harness.Program{Package: "./a", Runtime: harness.Ordered}}, []string{"TestA"}
	jobs, err := keptCases("# ./a TestA 1\n\n./b TestB 2\n./a TestA 3 -seed=4\n", job, tests)
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	require.Equal(t, "go run ./test/suite -runtime ordered -order 3 -run '^TestA$' ./a -- -seed=4", jobs[0].Repeat())
	for _, bad := range []string{"./a TestRenamed 3", "./a TestA", "./a TestA -seed=4"} {
		_, err = keptCases(bad, job, tests)
		require.Error(t, err, bad)
	}
}

func TestEveryKeptOrderNamesAPackageWithSimulatedTests(t *testing.T) {
	for line := range strings.Lines(keptOrders) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
			tests, err := harness.SimulatedTests(filepath.Join("../..", fields[0]))
			require.NoError(t, err)
			require.True(t, strings.HasPrefix(fields[0], "./") && len(tests) > 0, line)
		}
	}
}

// runCI gives .ci/run a make that only notes what it was told, and for which the simulations fail and a client is missing.
func runCI(t *testing.T, cores int, stages ...string) (output string, made []string, _ error) {
	script, err := os.ReadFile("../../.ci/run")
	require.NoError(t, err)
	program := func(text string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte("#!/bin/sh\n" + text), Mode: 0o755}
	}
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{
		".ci/run": {Data: script}, "made": {}, "bin/go": program(""), "bin/sync": program(""),
		"bin/taskset": program(fmt.Sprint("echo affinity: 0-", cores-1)),
		"bin/make": program(`echo "$*" >>made
			case "$*" in
			test-simulated) echo "FAILED ./a TestA"; exit 2 ;;
			test-timed*4) echo "SKIPPED TestB: b_test.go:1: needs mariadb" ;;
			test-busy) echo "SKIPPED TestC: c_test.go:1: needs Dolt" ;;
			esac`),
	}))
	said, failure := exec.Command("bash", append([]string{filepath.Join(dir, ".ci/run")}, stages...)...).CombinedOutput()
	notes, err := os.ReadFile(filepath.Join(dir, "made"))
	require.NoError(t, err)
	return string(said), slices.Collect(strings.Lines(string(notes))), failure
}

func TestCIRunsEveryStageAndEndsWithWhatFailed(t *testing.T) {
	for _, cores := range []int{2, 32} {
		output, made, err := runCI(t, cores,
			strings.Fields("lint release simulated busy planted-sim race faults timed clocks planted-faults")...)
		require.Error(t, err)
		_, summary, _ := strings.Cut(output, "=== Summary")
		require.Regexp(t, `(?s)FAILED simulated .*FAILED timed .*\nsimulated: FAILED ./a TestA\n$`, summary)
		require.Equal(t, 3, strings.Count(summary, "FAILED"), output)

		// These are in the order of their phases, and only the simulations may overlap the first.
		phase := func(line string) int {
			switch line = strings.TrimSpace(line); line {
			case "test-faults", "test-timed AT_ONCE=4", "test-clocks", "planted PLANT=faults":
				return 3
			case "race", "test-busy", "planted PLANT=sim":
				return 2
			}
			return 1
		}
		require.Len(t, made, 19)
		made = slices.DeleteFunc(made, func(line string) bool { return line == "test-simulated\n" })
		require.True(t, slices.IsSortedFunc(made, func(a, b string) int { return phase(a) - phase(b) }), made)
	}
}

func TestCIRunsOnlyTheChosenStages(t *testing.T) {
	output, made, err := runCI(t, 2, "busy")
	require.NoError(t, err, output)
	require.Equal(t, []string{"build\n", "test-busy FLAGS=-build-only\n", "test-busy\n"}, made)
	_, made, err = runCI(t, 2, "no-such-stage")
	require.Error(t, err)
	require.Empty(t, made)
}
