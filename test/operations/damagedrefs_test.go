package operations_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func longBranch(i int) string { return fmt.Sprintf("b%04d-%x", i, sha256.Sum224(fmt.Append(nil, i))) }

// onlyPrimaryWithRefsInAFile has 60 branches of atlas in a dozen blocks, and a second database.
func onlyPrimaryWithRefsInAFile(t *testing.T, settings config.Overrides) (*localcluster.Cluster, *localcluster.Node) {
	topology := config.Standard(1, 0, 0)
	topology.Settings = settings
	c := localtest.Up(t, topology)
	only := c.Node("primary-1")
	addPlaces(t, only, 1, 1)
	db := connect(t, only.DSN("atlas"))
	execAll(t, db, "CREATE DATABASE other", "CREATE TABLE other.t (id INT PRIMARY KEY)")
	for i := range 60 {
		execAll(t, db, "CALL dolt_branch('"+longBranch(i)+"')")
	}
	collectFully(t, only)
	require.NoError(t, only.Stop())
	return c, only
}

func spoilMiddleBranch(t *testing.T, n *localcluster.Node) {
	spoilText(t, filepath.Join(n.Data, "*.refs"), longBranch(30)[6:])
}

func TestAnOnlyPrimaryRefusesAWriteThatWouldReadItsDamagedRefs(t *testing.T) {
	t.Parallel()
	var branchings []string
	for i := 20; i < 40; i++ {
		branchings = append(branchings, fmt.Sprintf("CALL dolt_branch('b%04dx')", i))
	}
	// The drop is the first to meet the damage.
	for name, statements := range map[string][]string{"drop": {"DROP DATABASE atlas"}, "branches": branchings} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, only := onlyPrimaryWithRefsInAFile(t, nil)
			spoilMiddleBranch(t, only)
			start(t, c, only)
			db, refused := connect(t, only.DSN("atlas")), 0
			for _, statement := range statements {
				if _, err := db.Exec(statement); err != nil {
					require.ErrorContains(t, err, "is damaged", statement)
					refused++
				}
			}
			require.NotZero(t, refused)
			execAll(t, connect(t, only.DSN("other")), "INSERT INTO t VALUES (1)", "CALL dolt_branch('elsewhere')")
			only.Kill()
			exits(t, 0, "promote", "--config", only.Config, "--yes", "--force")
			start(t, c, only)
			require.Equal(t, "1", valueOf(t, connect(t, only.DSN("other")), "SELECT id FROM t"))
		})
	}
}

func TestAnOnlyPrimaryIsPromotedThoughALoggedWriteReadsRefsThatWereDamagedSince(t *testing.T) {
	t.Parallel()
	c, only := onlyPrimaryWithRefsInAFile(t, config.Overrides{"sync_interval": "1m"})
	start(t, c, only)
	execAll(t, connect(t, only.DSN("atlas")), "CALL dolt_branch('-D', '"+longBranch(30)+"')")
	only.Kill()
	spoilMiddleBranch(t, only)
	promoted := runWith(t, "", "promote", "--config", only.Config, "--yes", "--force")
	knownbug.Open(t, "refs-damaged-under-a-logged-write", "apply Raft entry", func(t require.TestingT) {
		require.Zero(t, promoted.code, promoted.stderr)
	})
}
