package faults

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

const day = 24 * time.Hour

// buildWithClocks makes the tests use a node whose time.Now adds an offset. As when a machine's clock is set, its
// monotonic clocks are left alone. The compiler's overlay keeps all of this out of the product.
func buildWithClocks(dir string) error {
	const now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	const shifted = now + "\tif WallOffset != nil {\n\t\tsec += WallOffset()\n\t}\n"
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	original, patched := filepath.Join(strings.TrimSpace(string(goroot)), "src", "time", "time.go"),
		filepath.Join(dir, "time.go")
	source, err := os.ReadFile(original)
	if err != nil || !strings.Contains(string(source), now) {
		return errors.Join(err, fmt.Errorf("%s lacks %q", original, now))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "relaychain")
	list, err := json.Marshal(map[string]map[string]string{"Replace": {
		original: patched, "../../cmd/relaychain/movable_clock.go": "testdata/clock.go",
	}})
	text := strings.Replace(string(source), now, shifted, 1) + "\nvar WallOffset func() int64\n"
	if err := errors.Join(err, os.WriteFile(overlay, list, 0o600),
		os.WriteFile(patched, []byte(text), 0o600)); err != nil {
		return err
	}
	err = command("env", "CGO_ENABLED=0", "go",
		"build", "-tags", "gms_pure_go", "-buildvcs=false", "-overlay", overlay, "-o", program, "../../cmd/relaychain")
	return errors.Join(err, os.Setenv("RELAYCHAIN_BINARY", program))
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
