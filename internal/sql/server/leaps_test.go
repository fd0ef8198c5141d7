package server

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A writer leaps to the end of a column's values in some steps, with a generated key after each, and takes it all back.
func TestACounterComesBackFromAnyLeapsAndRepeatsNoValue(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		kind, limit := "BIGINT UNSIGNED", uint64(math.MaxUint64-1)
		if seed%2 == 0 {
			kind, limit = "INT", math.MaxInt32
		}
		node := newNode(t)
		c, generated := serve(t, Options{Node: node}).withTable(), map[string]bool{}
		c.must("CREATE TABLE n (id "+kind+" AUTO_INCREMENT PRIMARY KEY)", "CALL dolt_branch('bot')")
		generate := func(table string) string {
			answer := c.ask("INSERT INTO " + table + " VALUES (NULL)")
			if key := c.ask("SELECT LAST_INSERT_ID()"); answer == "" {
				require.False(t, generated[key], "seed %d: %s again", seed, key)
				generated[key] = true
			}
			return answer
		}
		require.Empty(t, generate("n"))
		keys := []uint64{limit - 1}
		for range 20 + random.IntN(60) {
			keys = append(keys, random.Uint64N(limit))
		}
		slices.Sort(keys)
		for round := range 4 {
			c.must("BEGIN")
			for _, key := range keys {
				c.ask(fmt.Sprintf("INSERT INTO `db/bot`.n VALUES (%d)", key))
				generate("`db/bot`.n")
			}
			c.must("ROLLBACK")
			if random.IntN(2) == 0 { // a restart
				c = serve(t, Options{Node: node}).connect("db")
			}
			for range 5 {
				require.Empty(t, generate("n"), "seed %d, round %d", seed, round)
			}
			c.must("DELETE FROM n")
		}
	}
}

func TestAnOpenTransactionPassesOverKeysThatAnotherNodeHasStoredSince(t *testing.T) {
	node := newNode(t)
	c, other := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	c.must("CREATE TABLE n (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO n VALUES (NULL)", "CALL dolt_branch('import')", "BEGIN")
	other.must("INSERT INTO `db/import`.n VALUES (2), (3)")
	c.must("INSERT INTO n VALUES (NULL)", "COMMIT")
	c.expect("SELECT id FROM n", "1; 4")
}

func TestACounterGoesBackToALeapThatAnEarlierReleaseRecorded(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CREATE TABLE n (id TINYINT AUTO_INCREMENT PRIMARY KEY)")
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	stored := &reflog.Proposal{Database: "db"}
	for name, text := range map[string]string{"/n": "128", "-leap/n": "10 126", "auto-increment-spent/n": "12 125"} {
		update, err := property.Property(property.CounterPrefix+name).Change(t.Context(), stage, property.Value{}, text)
		require.NoError(t, err)
		stored.Updates = append(stored.Updates, update)
	}
	_, err = node.Submit(t.Context(), stored, stage)
	require.NoError(t, err)
	const insert = "INSERT INTO n VALUES (NULL)"
	c.must(insert, insert) // the second would reserve 11 and 12
	c.refused(insert, 1467, "used up")
	c.expect("SELECT id FROM n", "10; 125")
}
