package operations_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// Each bot writes its claims to one of two places, and looks in both.
func TestBotsOnAllVotersClaimEachTileOnce(t *testing.T) {
	t.Parallel()
	const tiles = 100
	voters := localtest.Up(t, config.Standard(3, 0, 0)).Nodes()
	db := connect(t, voters[0].DSN(""))
	execAll(t, db, "CREATE DATABASE atlas", "CREATE DATABASE far")
	for round, other := range []string{"atlas", "`atlas/side`", "far"} {
		name := fmt.Sprint("claims", round)
		execAll(t, db, "CREATE TABLE atlas."+name+" (id INT PRIMARY KEY, tile INT)",
			"CALL atlas.dolt_branch('-f', 'side')", "CREATE TABLE far."+name+" LIKE atlas."+name)
		places := []string{"atlas." + name, other + "." + name}
		claims := "(SELECT * FROM " + places[0] + " UNION SELECT * FROM " + places[1] + ") c"
		var bots sync.WaitGroup
		for i := range 4 {
			bot := connect(t, voters[i%len(voters)].DSN(""))
			bots.Go(func() {
				for tile := range tiles {
					_, err := bot.ExecContext(t.Context(), fmt.Sprintf(
						"INSERT INTO %s SELECT %d, %d WHERE NOT EXISTS (SELECT 1 FROM %s WHERE tile = %[3]d)",
						places[i%2], 4*tile+i+1, tile, claims))
					assert.NoError(t, err)
				}
			})
		}
		bots.Wait()
		assert.Equal(t, fmt.Sprint(tiles), answerOf(db, "SELECT COUNT(*) FROM "+claims), other)
	}
}

func TestAResetCounterStartsAgainOnEveryVoter(t *testing.T) {
	t.Parallel()
	voters := localtest.Up(t, config.Standard(3, 0, 0)).Nodes()
	admin := connect(t, voters[0].DSN(""))
	execAll(t, admin, "CREATE DATABASE atlas", "CREATE TABLE atlas.n (id INT PRIMARY KEY AUTO_INCREMENT)",
		"CALL atlas.dolt_branch('scratch')")
	insertOnEach := func(want string) {
		for _, n := range voters {
			assert.Regexp(t, want, answerOf(connect(t, n.DSN("atlas")), "INSERT INTO n VALUES (NULL)"), n.Name)
		}
	}
	insertOnEach("no rows")
	execAll(t, admin, "INSERT INTO `atlas/scratch`.n VALUES (2147483646), (NULL)")
	insertOnEach("Error 1467")
	execAll(t, admin, "CALL atlas.dolt_branch('-D', 'scratch')", "CALL atlas.relaychain_reset_auto_increment('n')")
	insertOnEach("no rows")
	assert.Equal(t, "6", answerOf(admin, "SELECT COUNT(*) FROM atlas.n WHERE id < 100"))
}

func TestANamedLockStaysVoidWhenTheVotersChangeBack(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	first := c.Node("primary-1")
	addPlaces(t, first, 1, 1)
	holder, rival := connect(t, first.DSN("atlas")), connect(t, first.DSN("atlas"))
	holder.SetMaxOpenConns(1)
	const take, write = "SELECT GET_LOCK('job', 0)", "UPDATE places SET name = CONCAT(name, '.')"
	assert.Equal(t, "1", answerOf(holder, take))
	comeAndGo := func(name string, voters ...string) {
		added, err := c.Add(config.Member{Name: name, Role: status.Primary})
		require.NoError(t, err)
		require.NoError(t, added[0].Start())
		exits(t, 0, "voter", "add", "--node", first.HTTP, name, added[0].Peer)
		awaitVoters(t, first, voters...)
		exits(t, 0, "voter", "remove", "--node", first.HTTP, name)
		awaitVoters(t, first, "primary-1", "primary-2", "primary-3")
	}
	comeAndGo("primary-4", "primary-1", "primary-2", "primary-3", "primary-4")
	execAll(t, holder, write)

	comeAndGo("primary-0", "primary-0", "primary-1", "primary-2", "primary-3")
	for _, statement := range []string{write, take} {
		assert.Regexp(t, `Error 1290.*void; SELECT RELEASE_ALL_LOCKS\(\)`, answerOf(holder, statement))
	}
	assert.Equal(t, "1", answerOf(rival, take))
	assert.Equal(t, "0", answerOf(holder, "SELECT RELEASE_LOCK('job')"))
	execAll(t, holder, write)
	assert.Equal(t, "0", answerOf(holder, take))
}
