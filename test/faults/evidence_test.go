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
	"time"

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
			if !verdict.Earliest.At.IsZero() {
				r.broken = append(r.broken, verdict.Earliest)
			}
		}
	}
	fmt.Print(r.verdict)
}

// keepEvidence runs once the nodes have ended, and ends a failed test's log with the verdict.
func (r *rig) keepEvidence() {
	slices.SortFunc(r.broken, func(a, b checker.Moment) int { return a.At.Compare(b.At) })
	for _, moment := range r.broken[:min(len(r.broken), shownMoments)] {
		var logs []nodeLog
		for _, n := range r.Nodes() {
			text, _ := os.ReadFile(n.Log) // a node that never ran has none
			logs = append(logs, nodeLog{n.Name, string(text)})
		}
		r.t.Log(logsAround(moment, logs))
	}
	if !r.t.Failed() || *keep != "" {
		return
	}
	kept, err := os.MkdirTemp("", "relaychain-failed-"+strings.ReplaceAll(r.t.Name(), "/", "-")+"-")
	require.NoError(r.t, err)
	require.NoError(r.t, copyEvidence(r.dir, kept))
	r.t.Logf("%sThe record, the schedule and the nodes' logs are in %s", r.verdict, kept)
}

// These bound the logs that the output has, for a machine whose files end with its run.
const (
	shownMoments            = 2
	linesBefore, linesAfter = 25, 8
	// culpritFactor gives the node that broke the promise more lines.
	culpritFactor = 3
	shownLine     = 300
	shownBytes    = 64 << 10
)

type nodeLog struct{ node, text string }

// logsAround begins with the node of the moment, and goes on through the others while there is room.
func logsAround(moment checker.Moment, logs []nodeLog) string {
	var shown strings.Builder
	fmt.Fprintf(&shown, "The logs around %s, when %s broke a promise:\n", moment.At.UTC().Format(time.RFC3339Nano), moment.Node)
	if i := slices.IndexFunc(logs, func(l nodeLog) bool { return l.node == moment.Node }); i >= 0 {
		logs = slices.Concat(logs[i:i+1], logs[:i], logs[i+1:])
	}
	for i, log := range logs {
		if shown.Len() > shownBytes {
			fmt.Fprintf(&shown, "The logs of %d more nodes are left out.\n", len(logs)-i)
			break
		}
		factor := 1
		if log.node == moment.Node {
			factor = culpritFactor
		}
		lines := strings.Split(strings.TrimSpace(log.text), "\n")
		at := linesUntil(moment.At, lines)
		fmt.Fprintf(&shown, "%s:\n", log.node)
		for _, line := range slices.Concat(lines[max(0, at-factor*linesBefore):at], []string{"(the violation)"},
			lines[at:min(len(lines), at+factor*linesAfter)]) {
			fmt.Fprintf(&shown, "  %.*s\n", shownLine, line)
		}
	}
	return shown.String()
}

// linesUntil counts the lines before the first that is later. It passes over dates that are still to come, which a
// clock that was moved has written.
func linesUntil(moment time.Time, lines []string) int {
	for i, line := range lines {
		stamp, _, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
		if at, err := time.Parse(time.RFC3339Nano, stamp); err == nil && at.After(moment) && at.Before(time.Now()) {
			return i
		}
	}
	return len(lines)
}

func TestTheOutputHasABoundedPartOfTheLogsAroundAViolation(t *testing.T) {
	began := time.Now().Add(-time.Hour)
	text := "time=" + began.Add(400*day).Format(time.RFC3339Nano) + " msg=jumped\n"
	for second := range 1000 {
		text += fmt.Sprintf("time=%s second=%d.\n", began.Add(time.Duration(second)*time.Second).Format(time.RFC3339Nano), second)
	}
	var logs []nodeLog
	for i := range 250 {
		logs = append(logs, nodeLog{fmt.Sprint("node-", i), text})
	}
	shown := logsAround(checker.Moment{Node: "node-200", At: began.Add(500 * time.Second)}, logs)
	require.Regexp(t, `^.*\nnode-200:\n.* second=426.\n`, shown)
	require.Regexp(t, `second=500.\n  \(the violation\)\n.*second=501.\n`, shown)
	require.Regexp(t, `second=524.\nnode-0:\n.* second=476.\n`, shown)
	require.Contains(t, shown, "more nodes are left out")
	require.Less(t, len(shown), 2*shownBytes)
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
