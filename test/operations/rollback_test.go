package operations_test

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestMachinesThatAreRolledBackWholeAnswerNobodyWhileAFollowerRuns(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(voters, 1, 0))
			primaries, relay, copies := c.Nodes(status.Primary), c.Node("relay-1"), t.TempDir()
			addPlaces(t, primaries[0], 1, 1)
			exits(t, 0, "wait", "--node", relay.HTTP, "--whole")
			for _, n := range primaries {
				require.NoError(t, errors.Join(n.Stop(), os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.Data))))
			}
			start(t, c, primaries...)
			addPlaces(t, primaries[0], 2, 2)
			awaitPlaces(t, "1,2", relay)
			for _, n := range primaries {
				require.NoError(t, errors.Join(
					n.Wipe(), os.CopyFS(n.Data, os.DirFS(filepath.Join(copies, n.Name))), os.Remove(n.Config+".reached"),
				))
				n.ForgetBoot()
			}

			time.Sleep(time.Second) // the relay dials less and less often

			var clients sync.WaitGroup
			for _, n := range primaries {
				require.NoError(t, n.Start())
				db := connect(t, n.DSN(""))
				for _, statement := range []string{"SELECT * FROM atlas.places", "CREATE DATABASE `" + n.Name + "`"} {
					clients.Go(func() { assert.ErrorContains(t, firstVerdict(db, statement), "restored from a backup") })
				}
			}
			clients.Wait()
		})
	}
}

func TestAfterARebootThePrimaryWaitsForMostRelays(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 3, 0)
	for i := range topology.Nodes[1:] {
		topology.Nodes[1+i].Upstreams = []string{"primary-1"}
	}
	c := localtest.Up(t, topology)
	primary, relays, old := c.Node("primary-1"), c.Nodes(status.Relay), filepath.Join(t.TempDir(), "data")
	reboot := func(change func() error) {
		require.NoError(t, errors.Join(primary.Stop(), change()))
		primary.ForgetBoot()
		require.NoError(t, primary.Start())
	}
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, errors.Join(relays[1].Stop(), relays[2].Stop()))

	reboot(func() error { return os.CopyFS(old, os.DirFS(primary.Data)) })
	awaitFinding(t, primary, "unvouched", "reports from relay-2, relay-3.")
	_, err := connect(t, primary.DSN("atlas")).Exec("DELETE FROM places")
	require.ErrorContains(t, err, "voter vouch")
	exits(t, 0, "voter", "vouch", "--node", primary.HTTP)
	require.NoError(t, relays[0].Stop())
	addPlaces(t, primary, 2, 2)

	reboot(func() error { return nil })
	start(t, c, relays[1], relays[2], primary)
	awaitPlaces(t, "1,2", relays[1:]...)
	require.NoError(t, errors.Join(relays[1].Stop(), relays[2].Stop(), relays[0].Start()))

	// The one relay that runs has no more than the old disk.
	reboot(func() error {
		return errors.Join(primary.Wipe(), os.CopyFS(primary.Data, os.DirFS(old)), os.Remove(primary.Config+".reached"))
	})
	awaitFinding(t, primary, "unvouched", "reports from relay-2, relay-3.")
	require.NoError(t, relays[1].Start())
	assert.ErrorContains(t, firstVerdict(connect(t, primary.DSN("")), "CREATE DATABASE lost"), "restored from a backup")
}

func TestAPrimaryThatIsPutBackFromACopyWaitsForEveryFollower(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 3, 0))
	primary, relays, old := c.Node("primary-1"), c.Nodes(status.Relay), filepath.Join(t.TempDir(), "data")
	needTimesOfBirth(t, primary.Data)
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, errors.Join(relays[1].Stop(), relays[2].Stop(), primary.Stop(), os.CopyFS(old, os.DirFS(primary.Data))))
	start(t, c, primary)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", relays[0])
	require.NoError(t, errors.Join(
		relays[0].Stop(), primary.Wipe(), os.CopyFS(primary.Data, os.DirFS(old)), os.Remove(primary.Config+".reached"),
	))
	primary.ForgetBoot()

	require.NoError(t, errors.Join(relays[1].Start(), relays[2].Start()))
	for range 2 { // a restart does not make the copy an original
		primary.Kill()
		require.NoError(t, primary.Start())
		awaitFinding(t, primary, "unvouched", "reports from relay-1.")
	}
	require.NoError(t, relays[0].Start())
	assert.ErrorContains(t, firstVerdict(connect(t, primary.DSN("")), "CREATE DATABASE lost"), "restored from a backup")
}

func TestTwoPrimariesOfThreeAreRestartedInTurnWhileTheThirdIsDown(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	first, second, old := c.Node("primary-1"), c.Node("primary-2"), filepath.Join(t.TempDir(), "data")
	addPlaces(t, first, 1, 1)
	awaitPlaces(t, "1", c.Nodes(status.Primary)...)
	c.Node("primary-3").Kill()
	add := func(id int, all string) {
		eventually(t, func(c *assert.CollectT) {
			_, err := connect(t, first.DSN("atlas")).Exec("REPLACE INTO places VALUES (?, ?)", id, fmt.Sprint("place ", id))
			require.NoError(c, err)
		})
		awaitPlaces(t, all, first, second)
	}
	add(2, "1,2")

	require.NoError(t, errors.Join(second.Stop(), os.CopyFS(old, os.DirFS(second.Data))))
	start(t, c, second)
	add(3, "1,2,3")
	require.NoError(t, first.Stop())
	start(t, c, first)
	add(4, "1,2,3,4")

	require.NoError(t, errors.Join(
		second.Stop(), second.Wipe(), os.CopyFS(second.Data, os.DirFS(old)), os.Remove(second.Config+".reached"),
	))
	second.ForgetBoot()
	start(t, c, second)
	add(5, "1,2,3,4,5")
}

func TestAPrimaryIsKilledWhileTheThirdIsDown(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	first, second := c.Node("primary-1"), c.Node("primary-2")
	addPlaces(t, first, 1, 1)
	c.Node("primary-3").Kill()
	awaitPlaces(t, "1", first, second)
	for i, n := range []*localcluster.Node{first, second} {
		n.Kill()
		start(t, c, n)
		addPlaces(t, n, 2+i, 2+i)
	}
	awaitPlaces(t, "1,2,3", first, second)

	second.Kill()
	second.ForgetBoot()
	require.NoError(t, second.Start())
	awaitFinding(t, second, "no_quorum", "voter vouch")
	knownbug.Open(t, "crash-while-one-down", "waits for a leader or for primary-3", func(open require.TestingT) {
		require.NoError(open, connect(t, second.DSN("")).QueryRow("SELECT COUNT(*) FROM atlas.places").Scan(new(int)))
	})
	exits(t, 0, "voter", "vouch", "--node", second.HTTP)
	addPlaces(t, second, 4, 4)
	awaitPlaces(t, "1,2,3,4", first, second)
}

func TestAPrimaryIsRestartedWhileTheThirdIsDownAndAFourthWaitsToBeAdded(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	first, second := c.Node("primary-1"), c.Node("primary-2")
	addPlaces(t, first, 1, 1)
	awaitPlaces(t, "1", c.Nodes(status.Primary)...)
	c.Node("primary-3").Kill()
	added, err := c.Add(config.Member{Name: "primary-4", Role: status.Primary})
	require.NoError(t, err)
	require.NoError(t, added[0].Start())
	eventually(t, func(c *assert.CollectT) {
		_, err := added[0].Client.Node(t.Context())
		assert.NoError(c, err)
	})
	for _, n := range []*localcluster.Node{first, second} {
		awaitPlaces(t, "1", first, second)
		require.NoError(t, n.Stop())
		time.Sleep(time.Second) // the fourth probes ten times
		start(t, c, n)
	}
	awaitPlaces(t, "1", first, second)
}

// firstVerdict repeats a statement until it succeeds, or the node says that it has stopped.
func firstVerdict(db *sql.DB, statement string) (err error) {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(5 * time.Millisecond) {
		if _, err = db.Exec(statement); err == nil || strings.Contains(err.Error(), "It has stopped") {
			break
		}
	}
	return err
}
