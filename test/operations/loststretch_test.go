package operations_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func placesAsOf(when time.Time) string {
	return "SELECT GROUP_CONCAT(id ORDER BY id) FROM atlas.places AS OF '" + when.UTC().Format("2006-01-02 15:04:05.000000") + "'"
}

func seedAtTime(n *localcluster.Node, when time.Time, dir string) []string {
	return []string{"seed", "--node", n.HTTP, "--at", when.Format(time.RFC3339Nano), dir}
}

func TestATimeInTheStretchThatARestoreLostIsRefused(t *testing.T) {
	t.Parallel()
	for _, of := range []string{"the present", "a time", "a position"} {
		t.Run(of, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(1, 0, 1))
			primary, replica, backup := c.Node("primary-1"), c.Node("replica-1"), filepath.Join(t.TempDir(), "backup")
			addPlaces(t, primary, 1, 1)
			kept, position := time.Now(), statusOf(t, primary).Position
			if of == "the present" {
				backup = backUp(t, replica)
			}
			addPlaces(t, primary, 2, 2)
			lost := time.Now()
			switch of {
			case "a time":
				exits(t, 0, seedAtTime(primary, kept, backup)...)
			case "a position":
				backup = backUpAt(t, primary, position)
			}
			served, stop := serveBackup(t, backup)
			assert.Equal(t, "1", valueOf(t, served, placesAsOf(kept)))
			refusesAll(t, served, "it serves a backup", placesAsOf(lost))
			stop()

			require.NoError(t, replica.Wipe())
			restore(t, primary, backup)
			start(t, c, primary, replica)
			restored := time.Now()
			addPlaces(t, primary, 3, 3)
			awaitPlaces(t, "1,3", replica)

			for _, n := range c.Nodes() {
				db := connect(t, n.DSN("atlas"))
				refusesAll(t, db, "lost in a promotion", placesAsOf(lost))
				assert.Equal(t, "1", valueOf(t, db, placesAsOf(kept)))
				assert.Equal(t, "1", valueOf(t, db, placesAsOf(restored)))
			}
			assert.Contains(t, exits(t, 1, seedAtTime(primary, lost, backup+"2")...), "lost in a promotion")
		})
	}
}

func TestAPromotionRefusesOnlyTimesAtWhichItIsKnownToHaveLostWrites(t *testing.T) {
	t.Parallel()
	for name, loses := range map[string]bool{"it has all": false, "it lags": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := config.Standard(1, 1, 1)
			topology.Nodes[2].Upstreams = []string{"primary-1"}
			c := localtest.Up(t, topology)
			primary, heir := c.Node("primary-1"), c.Node("relay-1")
			addPlaces(t, primary, 1, 1)
			exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
			require.NoError(t, heir.Stop())
			if loses {
				addPlaces(t, primary, 2, 2)
				awaitPlaces(t, "1,2", c.Node("replica-1"))
			}
			when := time.Now()
			primary.Kill()
			exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--force")
			start(t, c, heir)
			if db := connect(t, heir.DSN("atlas")); loses {
				refusesAll(t, db, "lost in a promotion", placesAsOf(when))
			} else {
				assert.Equal(t, "1", valueOf(t, db, placesAsOf(when)))
			}
		})
	}
}
