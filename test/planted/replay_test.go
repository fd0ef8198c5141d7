package planted

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/test/harness"
)

const specimens = "./test/planted/testdata/specimens"

// ordered returns a job with no planted bug.
func ordered(t *testing.T, pkg string) harness.Job {
	if !slices.Contains(strings.Split(*plant, ","), "sim") {
		t.Skip("it needs -plant sim, since it compiles everything again")
	}
	t.Parallel()
	defer takeTurn(builds)()
	module, err := filepath.Abs(root)
	require.NoError(t, err)
	b := harness.Builder{Root: module, Dir: cmp.Or(os.Getenv(harness.ProgramsVariable), t.TempDir())}
	programs, err := b.Tests(harness.Ordered, pkg)
	require.NoError(t, err)
	if *buildOnly {
		t.Skip("it is built")
	}
	return harness.Job{Program: programs[0], Order: 1, Timeout: 30 * time.Minute}
}

func do(t *testing.T, job harness.Job) *harness.Outcome {
	outcome, err := job.Do(t.Context())
	require.NoError(t, err)
	return outcome
}

// A failure that a simulation has shown in some order must come again, so every turn of its goroutines must too.
func requireReplays(t *testing.T, job harness.Job, runs int) {
	traces := func(order uint64, padding int) []string {
		job.Order, job.Env = order, []string{"PADDING=" + strings.Repeat("x", padding)}
		outcome := do(t, job)
		require.False(t, outcome.Failed(), outcome.Report(false))
		require.NotEmpty(t, outcome.Traces())
		return outcome.Traces()
	}
	first := traces(1, 0)
	for run := 1; run < runs; run++ {
		require.Equal(t, first, traces(1, 1000*run))
	}
	require.NotEqual(t, first, traces(2, 0))
}

func TestASeedReplaysInItsOrder(t *testing.T) {
	job := ordered(t, "./internal/verify/sim")
	job.Run, job.Args = random, []string{"-seeds=3"}
	requireReplays(t, job, 2)
}

func TestRealVotersReplayInTheirOrder(t *testing.T) {
	job := ordered(t, "./internal/verify/sim")
	job.Run, job.Args = randomReal, []string{"-seeds=1"}
	requireReplays(t, job, 10)
}

func TestTheOrderDecidesEverySourceOfChance(t *testing.T) {
	job := ordered(t, specimens)
	job.Run = "TestEverySourceOfChance"
	requireReplays(t, job, 10)
}

func TestAFailureSaysWhoFailedAndHowToRepeatIt(t *testing.T) {
	job := ordered(t, specimens)
	names := func(tests []*harness.Test) (names []string) {
		for _, test := range tests {
			names = append(names, test.Name)
		}
		return names
	}
	job.Run, job.Order = "Passes|Skips|Fails", 7
	outcome := do(t, job)
	require.Equal(t, []string{"TestPasses"}, names(outcome.In(harness.Passed)))
	require.Equal(t, []string{"TestSkips"}, names(outcome.In(harness.Skipped)))
	require.Equal(t, []string{"TestFails", "TestFails/below"}, names(outcome.In(harness.Failed)))
	require.Contains(t, outcome.Report(false), "with the seed 7")
	require.Contains(t, outcome.Report(false), "go run ./test/suite -runtime ordered -order 7 -run 'Passes|Skips|Fails' "+specimens)
	require.NotContains(t, outcome.Report(false), "all is well")

	job.Run = "Passes|Crashes"
	outcome = do(t, job)
	require.Equal(t, []string{"TestCrashes"}, names(outcome.In(harness.Failed)))
	require.Contains(t, outcome.Report(false), "panic: in a goroutine")

	job.Args = []string{"-no-such-flag"}
	require.True(t, do(t, job).Failed())
}
