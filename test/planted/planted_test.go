// Package planted shows that the checks can fail. It builds the product with one bug at a time, through the compiler's
// overlay so that the tree is untouched, and demands that a check notices.
//
//	go test -tags gms_pure_go ./test/planted -v -plant sim,faults
package planted

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var plant = flag.String("plant", "", "the checks to run against each bug: sim, faults, or both with a comma")

const root = "../.."

// edit replaces the only occurrence of some text in a file under internal.
type edit struct{ file, old, planted string }

// A bug that two layers guard against is planted in both.
var bugs = []struct {
	name  string
	edits []edit
	// scenario names the fault tests that should notice.
	scenario string
}{
	{"ignore the hold", []edit{
		{"protocol/roster/floor.go", "m.Durable < floor && !limits.Expired(m)", "false"},
	}, "TestReplicasReturnAfterThreeDaysOfChurn"},
	{"merge a snapshot", []edit{
		{"store/replace.go", "head, []*refs.Run{run}, run.Count", "head, append(next.Refs, run), run.Count"},
	}, "TestFollowersPastTheirHoldAreResynced"},
	{"skip the child check", []edit{
		{"store/whole.go", "return fresh, s.checkPresent(now, needed)", "return fresh, nil"},
	}, "TestPrunedChunksComeBack"},
	{"apply a duplicate", []edit{
		{"protocol/follower.go", "return e.Position == head.Position+1 &&", "return e.Position <= head.Position+1 &&"},
		{"ledger/apply.go", "if e.Position != h.Position+1 {", "if e.Position <= h.Position { return Head{Mark: e.Mark, Digest: e.Digest}, nil }; if e.Position != h.Position+1 {"},
	}, "TestNemesis"},
	{"answer before the first proof", []edit{
		{"protocol/freshness.go", "f.Settled != 0 && now-f.CurrentAt <= bound", "f.Settled == 0 || now-f.CurrentAt <= bound"},
	}, "TestAFollowerRecoversByItself"},
	{"reuse an incarnation", []edit{
		{"ledger/propose.go", "change.Incarnation = head.Position + 1", "change.Incarnation = 1"},
		{"ledger/encoding.go", "(c.Kind == Create) == (c.Incarnation == position)", "true"},
	}, "TestDeleteAndRecreateBehindALaggingRelay"},
	{"pass on an old proof", []edit{
		{"protocol/freshness.go", "ticket := Ticket(f.freshness.last.ID + 1)", "ticket := max(f.freshness.Answered, 1)"},
	}, "TestARingFallsToHeartbeats"},
	{"collect what only the log reaches", []edit{
		{"store/mark.go", "if p.store.opts.KeepHistory {", "if false {"},
	}, "TestReplicasReturnAfterThreeDaysOfChurn"},
}

// overlay writes the edited files and returns the compiler's list of them.
func overlay(t *testing.T, edits []edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range edits {
		path, err := filepath.Abs(filepath.Join(root, "internal", e.file))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), e.old), "%s must have %q once", e.file, e.old)
		replace[path] = filepath.Join(dir, strconv.Itoa(i)+".go")
		require.NoError(t, os.WriteFile(replace[path], []byte(strings.Replace(string(source), e.old, e.planted, 1)), 0o600))
	}
	list, err := json.Marshal(struct{ Replace map[string]string }{replace})
	require.NoError(t, err)
	path := filepath.Join(dir, "overlay.json")
	require.NoError(t, os.WriteFile(path, list, 0o600))
	return path
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			// Even without -plant, this checks that the edits still fit the code.
			flags := "GOFLAGS=-buildvcs=false -tags=gms_pure_go -overlay=" + overlay(t, bug.edits)
			for check, args := range map[string][]string{
				"sim":    {"./internal/sim", "-run", "TestRandomClusters"},
				"faults": {"./test/faults", "-run", bug.scenario},
			} {
				if !slices.Contains(strings.Split(*plant, ","), check) {
					continue
				}
				t.Run(check, func(t *testing.T) {
					test := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-count=1"}, args...)...)
					test.Dir, test.Env = root, append(os.Environ(), flags)
					output, _ := test.CombinedOutput()
					t.Logf("%s", output)
					require.Contains(t, string(output), "--- FAIL", "the bug went unnoticed")
				})
			}
		})
	}
}
