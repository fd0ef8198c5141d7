package primary

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A snapshot of a whole disk brings back the very files that were there, and leaves no trace.
func TestARolledBackPrimaryAnswersNobody(t *testing.T) {
	for name, c := range map[string]struct {
		// bug is empty if the rollback is noticed.
		bug string
		// known have joined before the snapshot, and lagging report afterwards. The last has all writes, and is down.
		known, lagging []string
		withMemory     bool
		// leftBefore says that the lagging ones had stopped before the snapshot.
		leftBefore bool
		// lastLeftToo says the same of the last, which returned for the writes.
		lastLeftToo bool
	}{
		"with its memory":                 {bug: "rolled-back-voters-reuse-position", known: []string{"r1"}, withMemory: true},
		"to before its first follower":    {bug: "rolled-back-voters-reuse-position"},
		"beside followers that lag":       {bug: "reboot-witnesses-lag", known: []string{"r1", "r2", "r3"}, lagging: []string{"r1", "r2"}},
		"beside followers that were away": {known: []string{"r1", "r2", "r3"}, lagging: []string{"r1", "r2"}, leftBefore: true},
		"without its joined replica":      {known: []string{"r1", "web.abcdef"}, lagging: []string{"r1"}, leftBefore: true},
		"after all had stopped": {
			bug: "reboot-witnesses-lag", known: []string{"r1", "r2", "r3"}, lagging: []string{"r1", "r2"}, leftBefore: true, lastLeftToo: true,
		},
		"with only a joined replica": {bug: "reboot-witnesses-lag", known: []string{"web.abcdef"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 1, nil)
				r.keepMilestones()
				n := r.nodes[0]
				main := n.create("main", small)
				var reports []func()
				for _, name := range c.known {
					hasLeft := c.leftBefore && (c.lastLeftToo || slices.Contains(c.lagging, name))
					follower, err := n.join(name, 1, "here")
					require.NoError(t, err)
					for _, follower.Leaving = range []bool{false, hasLeft} {
						r.await("the roster to say whether it is in step", func() bool {
							follower.tell(n)
							return n.seat.roster().Traits[name].InStep != follower.Leaving
						})
					}
					follower.Leaving = false
					reports = append(reports, func() { follower.tell(n) })
				}
				n.stop()
				disk, memory := n.copyDisk(), n.places.Recall()
				file, err := os.ReadFile(n.places.File)
				require.NoError(t, err)
				n.start()
				n.edit(main, 1)
				confirmed := n.store.Head().Position

				n.stop()
				require.NoError(t, errors.Join(os.WriteFile(n.places.File, file, 0o600), n.places.Remember(memory)))
				if !c.withMemory {
					n.places.Memory.Remove()
				}
				n.restartFrom(disk)
				var proven reflog.Mark
				patience := 4 * readPatience
				if c.bug == "" { // it is all used up
					patience = 2 * hearingPatience
				}
				brief, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				for err = errStopping; err != nil && brief.Err() == nil; proven, err = n.Prove(brief) {
					r.roles()
					for _, report := range reports[:len(c.lagging)] {
						report()
					}
				}
				provesNothingOld := func(t require.TestingT) {
					require.True(t, err != nil || proven.Position >= confirmed, "it proves an old state")
				}
				if c.bug == "" {
					provesNothingOld(t)
				} else {
					knownbug.Open(t, c.bug, "it proves an old state", provesNothingOld)
				}
			})
		})
	}
}
