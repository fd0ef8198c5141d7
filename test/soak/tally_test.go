package main

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/test/harness"
)

func TestEveryFailureIsCountedAndSomeAreKept(t *testing.T) {
	scratch, tally := t.TempDir(), newTally(t.TempDir(), "a commit")
	require.NoError(t, os.CopyFS(scratch, fstest.MapFS{
		"relaychain-failed-1/node.log": {Data: make([]byte, 1000)}, "TestB/data/pack": {},
	}))
	add := func(state harness.State) {
		require.NoError(t, tally.add(&harness.Outcome{
			Job: harness.Job{Program: harness.Program{Package: "./p"}, Order: 7},
			Tests: []*harness.Test{
				{Name: "TestA", State: harness.Passed}, {Name: "TestB", State: state},
				{Name: "TestB/below", State: state, Output: []string{"the cause"}}, {Name: "TestCutShort", State: "run"},
			},
		}, scratch))
	}
	add(harness.Passed)
	require.NoError(t, tally.verdict())
	tally.room = 3500
	for range 2 * keptForEachTest {
		add(harness.Failed)
	}
	require.Error(t, tally.verdict())

	kept := os.DirFS(tally.dir)
	summary, err := fs.ReadFile(kept, "summary.txt")
	require.NoError(t, err)
	require.Regexp(t, `^20 failures in 42 runs .*\n\n.*\n +20 +21 +0  ./p TestB\n +0 +21 +0  ./p TestA\n$`, string(summary))
	output, err := fs.ReadFile(kept, "001-TestB/output.txt")
	require.NoError(t, err)
	require.Regexp(t, `(?s)a commit.*-order 7.*the cause`, string(output))
	logs, err := fs.Glob(kept, "*/*/*")
	require.NoError(t, err)
	require.Len(t, logs, 3)
	require.NoDirExists(t, tally.dir+"/011-TestB")
}
