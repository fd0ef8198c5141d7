package faults

import (
	"cmp"
	_ "embed"
	"encoding/binary"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/test/harness"
)

const day = 24 * time.Hour

//go:embed testdata/clock.go
var movableClock string

// buildWithClocks makes the tests use a node whose time.Now adds an offset. As when a machine's clock is set, its
// monotonic clocks are left alone. The compiler's overlay keeps all of this out of the product.
func buildWithClocks(dir string) error {
	const now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	const shifted = "var WallOffset func() int64\n" + now + "if WallOffset != nil { sec += WallOffset() }\n"
	library, err := harness.StandardLibrary()
	root, failure := filepath.Abs("../..")
	if err := errors.Join(err, failure); err != nil {
		return err
	}
	overlay := harness.Overlay{filepath.Join(root, "cmd/relaychain/movable_clock.go"): movableClock}
	if err := overlay.Apply(library, harness.Edit{File: "time/time.go", Old: now, New: shifted}); err != nil {
		return err
	}
	dir = filepath.Join(cmp.Or(os.Getenv(harness.ProgramsVariable), dir), "clocks")
	program, err := harness.Builder{Root: root, Dir: dir, Overlay: overlay}.Product()
	return errors.Join(err, os.Setenv(harness.BinaryVariable, program))
}

// setClock puts a node's wall clock that far from the machine's, at once and for its later starts.
func (r *rig) setClock(n *localcluster.Node, offset time.Duration) {
	r.note(n.Name, "clock jump")
	file, err := os.OpenFile(filepath.Join(filepath.Dir(n.Config), "clock"), os.O_WRONLY, 0)
	require.NoError(r.t, err)
	require.NoError(r.t, errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close()))
}

// setClocks also checks that the nodes, which must be running, believe their new clocks.
func (r *rig) setClocks(offset time.Duration, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		r.setClock(n, offset)
		response, err := http.Get("http://" + n.HTTP + "/healthz")
		require.NoError(r.t, err)
		require.NoError(r.t, response.Body.Close())
		date, err := http.ParseTime(response.Header.Get("Date"))
		require.NoError(r.t, err)
		require.WithinDuration(r.t, time.Now().Add(offset), date, *patience)
	}
}

func TestClockJumpsEndNoHoldAndKeepNoProofAlive(t *testing.T) {
	if !*clocks {
		t.Skip("needs -clocks")
	}
	for name, settings := range map[string]config.Overrides{"hold": nil,
		"min_history": {"hold": "1s", "min_history": "1h"}} {
		t.Run(name, func(t *testing.T) {
			r := start(t, shape(settings, voters(threeVoters...), relay("hub", threeVoters...), replica("away", "hub"),
				replica("cut-off", "hub")))
			away, cutOff, keepers := r.Node("away"), r.Node("cut-off"), append(r.Nodes(status.Primary), r.Node("hub"))
			r.kill(away)
			doomed := r.branch("p1", "doomed")
			deleted := r.write("p1", checker.Write{Op: checker.Delete, Branch: "doomed"})

			for _, offset := range []time.Duration{400 * day, -400 * day, 8 * day} {
				heal := r.isolate(cutOff.Name)
				r.setClocks(-offset, cutOff)
				r.setClocks(offset, keepers...)
				time.Sleep(r.settings.MaxStaleness.Duration + time.Second)
				r.requireRefusal(cutOff)
				heal()
				r.kill(keepers...) // whatever they have saved now seems to be from another time
				r.up(keepers...)
				r.reach(r.advance(100), cutOff)
				r.collect(keepers...)
			}

			for _, n := range keepers {
				require.Less(t, checker.Position(r.status(n).Oldest), deleted, "%s has pruned its log", n.Name)
			}
			revived := r.write("p1", checker.Write{Op: checker.Create, Branch: "doomed", Target: doomed})
			r.up(away)
			r.reach(revived, away)
			require.False(t, hasProblem(r.status(away), status.Resynced))
			r.finish()
		})
	}
}

func TestAFollowersFastClockDoesNotDateItsBackup(t *testing.T) {
	if !*clocks {
		t.Skip("needs -clocks")
	}
	r := start(t, shape(nil, voters("p1"), replica("fast", "p1")))
	fast, dir := r.Node("fast"), filepath.Join(t.TempDir(), "backup")
	r.reach(r.advance(1), fast)
	r.setClocks(day, fast)
	_, err := fast.Client.Seed(t.Context(), dir)
	require.NoError(t, err)
	backup, err := store.Open(store.Options{Dir: dir, Format: serial.Format{}, HistoryAsFound: true, ReadOnly: true})
	require.NoError(t, err)
	defer backup.Close()
	require.True(t, backup.CompleteUntil().Before(time.Now()), "the backup claims to have the writes of times to come")
	r.finish()
}
