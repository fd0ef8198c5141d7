package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// A failure may never repeat, since timing decides much of a run. So what it leaves must be enough to trace it.

// announce prints a bad verdict at once, and so before the test's own log, which may be too long to be shown whole.
func (r *rig) announce(report *checker.Report) {
	for _, promise := range slices.Sorted(maps.Keys(report.Verdicts)) {
		if verdict := report.Verdicts[promise]; verdict.Violations > 0 {
			r.verdict += fmt.Sprintf("%s broke %q %d times, first: %.600s\n",
				r.t.Name(), promise, verdict.Violations, verdict.Examples[0])
		}
	}
	fmt.Print(r.verdict)
}

// keepEvidence runs once the nodes have ended, and ends a failed test's log with the verdict.
func (r *rig) keepEvidence() {
	if !r.t.Failed() || *keep != "" {
		return
	}
	kept, err := os.MkdirTemp("", "relaychain-failed-"+strings.ReplaceAll(r.t.Name(), "/", "-")+"-")
	require.NoError(r.t, err)
	require.NoError(r.t, copyEvidence(r.dir, kept))
	r.t.Logf("%sThe record, the schedule and the nodes' logs are in %s", r.verdict, kept)
}

// copyEvidence leaves out the nodes' data, whose own log has the same extension.
func copyEvidence(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		isEvidence := slices.Contains([]string{".log", ".gz", ".jsonl"}, filepath.Ext(path))
		if err != nil || !isEvidence || store.Owns(entry.Name()) {
			return err
		}
		name, err := filepath.Rel(from, path)
		content, readErr := os.ReadFile(path)
		return errors.Join(err, readErr, os.WriteFile(filepath.Join(to, strings.ReplaceAll(name, "/", "-")), content, 0o600))
	})
}

func TestEvidenceHasTheRecordAndTheLogsButNoData(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(from, fstest.MapFS{
		"record-0.gz": {}, "cluster/schedule.jsonl": {}, "cluster/p1/node.log": {}, "cluster/p1/data/00000002.log": {},
	}))
	require.NoError(t, copyEvidence(from, to))
	kept, err := fs.Glob(os.DirFS(to), "*")
	require.NoError(t, err)
	require.Equal(t, []string{"cluster-p1-node.log", "cluster-schedule.jsonl", "record-0.gz"}, kept)
}
