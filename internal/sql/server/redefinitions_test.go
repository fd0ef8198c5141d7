package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	createRoutes = "CREATE TABLE routes (id INT PRIMARY KEY, name INT)"
	createStops  = "CREATE TABLE stops (id INT PRIMARY KEY, route INT, KEY (route))"
	addRouteKey  = "ALTER TABLE stops ADD CONSTRAINT on_route FOREIGN KEY (route) REFERENCES routes (id) "
	dropRouteKey = "ALTER TABLE stops DROP FOREIGN KEY on_route"
)

func TestATransactionClashesWithAChangeOfWhatItsWritesMean(t *testing.T) {
	const (
		insert  = "INSERT INTO stops VALUES (2, 7)"
		reuse   = "DELETE FROM routes WHERE id = 7; INSERT INTO routes VALUES (7, 1)"
		noStops = "; DELETE FROM stops"
		swapIn  = "CREATE TABLE next (id INT PRIMARY KEY, route INT); INSERT INTO next VALUES (%d, 7); " +
			"RENAME TABLE stops TO old%[1]d, next TO stops"
	)
	server := serve(t, Options{Node: newNode(t)})
	for i, race := range []struct {
		before, own, others string
		clashes             bool
	}{
		{addRouteKey + "ON DELETE CASCADE" + noStops, reuse, insert, true},
		{addRouteKey + "ON DELETE SET NULL", "REPLACE INTO routes VALUES (7, 1)", insert, true},
		{addRouteKey + noStops, reuse, insert, true},
		{addRouteKey + "ON UPDATE CASCADE", "UPDATE routes SET id = id - 1", insert, true},
		{addRouteKey + "ON DELETE CASCADE", reuse, "INSERT INTO stops VALUES (2, 8)", false},
		{addRouteKey + "ON UPDATE CASCADE", "UPDATE routes SET name = 1", insert, false},
		{addRouteKey, "UPDATE IGNORE routes SET id = id + 10", insert, false},
		{addRouteKey + "ON DELETE CASCADE", "DELETE FROM routes WHERE id = 7", dropRouteKey, true},
		{addRouteKey + "ON DELETE CASCADE", "DELETE FROM routes WHERE id = 7", dropRouteKey + "; " + addRouteKey, true},
		{"DO 0", reuse, addRouteKey, true},
		{"CREATE TABLE notes (id INT)", "INSERT INTO notes VALUES (1)", addRouteKey, false},
		{"DO 0", insert, "DROP TABLE stops; " + createStops, true},
		{"DO 0" + noStops, insert, "DROP TABLE stops; " + createStops, true},
		{"DO 0", insert, "RENAME TABLE stops TO old; " + createStops, true},
		{fmt.Sprintf(swapIn, 3), insert, fmt.Sprintf(swapIn, 4), true},
		{
			"ALTER TABLE stops ADD v INT", "INSERT INTO stops VALUES (2, 7, 1)",
			"ALTER TABLE stops DROP v; ALTER TABLE stops ADD v INT", true,
		},
		{"DO 0", insert, "DROP TABLE routes; " + createRoutes + "; CREATE TABLE copy AS SELECT * FROM stops", false},
		{"DROP TABLE stops; " + createStops, insert, "CALL dolt_reset('--hard', 'HEAD~2')", true},
		{
			"DO 0", insert, "CALL dolt_checkout('-b', 'side'); DROP TABLE stops; " + createStops +
				"; CALL dolt_checkout('main'); CALL dolt_merge('--no-ff', 'side')", true,
		},
		{
			"DO 0", insert, "CALL dolt_checkout('-b', 'side'); DROP TABLE stops; " + createStops +
				"; CALL dolt_checkout('main'); CALL dolt_merge('--squash', 'side')", true,
		},
		{
			"CALL dolt_branch('side'); ALTER TABLE stops ADD v INT", "INSERT INTO stops VALUES (2, 7, 1)",
			"CALL dolt_checkout('side'); DROP TABLE routes; CALL dolt_checkout('main'); CALL dolt_merge('side')", false,
		},
	} {
		t.Run(race.own+" beside "+race.others, func(t *testing.T) {
			server.t = t
			database, other := fmt.Sprint("db", i), server.connect("")
			other.must("CREATE DATABASE "+database, "USE "+database, createRoutes, createStops,
				"INSERT INTO routes VALUES (7, 0), (8, 0)", "INSERT INTO stops VALUES (1, 7)")
			other.must(strings.Split(race.before, "; ")...)
			own := server.connect(database)
			own.must(strings.Split("BEGIN; "+race.own, "; ")...)
			other.must(strings.Split(race.others, "; ")...)
			if race.clashes {
				own.refused("COMMIT", 1213, "")
			} else {
				own.must("COMMIT")
			}
		})
	}
}

// Whatever a transaction does to parents, and others to children and keys, a commit must leave what the transaction would
// have made of the head.
func TestAReplayUnderForeignKeysGivesWhatARunOnTheHeadWould(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	own, other := server.connect(""), server.connect("")
	const contents = "SELECT 0, id, name FROM routes UNION ALL SELECT 1, id, route FROM stops ORDER BY 1, 2"
	committed := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		anyKey := func() string {
			return addRouteKey + "ON DELETE " + pick("CASCADE", "SET NULL", "RESTRICT") +
				" ON UPDATE " + pick("CASCADE", "SET NULL", "RESTRICT")
		}
		use := fmt.Sprint("USE db", seed)
		other.must(fmt.Sprint("CREATE DATABASE db", seed), use, createRoutes, createStops, pick(anyKey(), anyKey(), "DO 0"),
			"INSERT INTO routes VALUES (0, 0), (1, 0), (2, 0)", "INSERT INTO stops VALUES (0, 0), (1, NULL)")
		own.must(use, "BEGIN")
		var done, meanwhile []string
		route := random.IntN(3)
		for _, format := range []string{
			pick("DELETE FROM routes WHERE id = %d", "UPDATE routes SET id = 9 WHERE id = %d", "REPLACE routes VALUES (%d, 2)"),
			pick("INSERT INTO routes VALUES (%d, 1)", "UPDATE routes SET id = %d WHERE id = 2", "DO %d"),
		} {
			if statement := fmt.Sprintf(format, route); own.ask(statement) == "" {
				done = append(done, statement)
			}
		}
		for i := range 1 + random.IntN(3) {
			meanwhile = append(meanwhile, pick(anyKey(), dropRouteKey,
				fmt.Sprintf("INSERT INTO stops VALUES (%d, %d)", 2+i, random.IntN(3)),
				fmt.Sprintf("UPDATE stops SET route = %d WHERE id = %d", random.IntN(3), random.IntN(2))))
			other.ask(meanwhile[i])
		}
		other.must("CALL dolt_checkout('-b', 'model')")
		if answer := own.ask("COMMIT"); answer != "" {
			require.Regexp(t, "^error 1213", answer)
			continue
		}
		committed++
		for _, statement := range done {
			require.Empty(t, other.ask(statement), "seed %d: %q committed after %q", seed, done, meanwhile)
		}
		require.Equal(t, other.ask(contents), own.ask(contents), "seed %d: %q committed after %q", seed, done, meanwhile)
	}
	require.Greater(t, committed, 30)
}

func TestACreateRunsAgainIfADefinitionThatItReadHasChanged(t *testing.T) {
	_, client, overtake := overtaken(t, Options{})
	client.must("CALL dolt_branch('side')")
	for i, model := range []string{"t", "`db/side`.t"} {
		overtake("ALTER TABLE " + model + " ADD w INT")
		client.must(fmt.Sprintf("CREATE TABLE copy%d LIKE %s", i, model), fmt.Sprintf("SELECT w FROM copy%d", i))
	}
	overtake("ALTER TABLE t DROP w")
	client.must("CREATE VIEW everything AS SELECT * FROM t")
	client.expect("SELECT * FROM everything", "1,10; 2,20")
	overtake("CREATE OR REPLACE VIEW everything AS SELECT id FROM t")
	client.must("CREATE VIEW again AS SELECT * FROM everything")
	client.expect("SELECT * FROM again", "1; 2")
}

func TestOfTwoEqualChangesOfADefinitionOnlyOneSucceeds(t *testing.T) {
	_, client, overtake := overtaken(t, Options{})
	for _, change := range []string{
		createRoutes, createStops, addRouteKey, dropRouteKey, "ALTER TABLE stops ADD v INT", "CREATE VIEW one AS SELECT 1",
		"DROP VIEW one", "RENAME TABLE stops TO halts", "DROP TABLE halts",
	} {
		overtake(change)
		raced := client.ask(change)
		assert.Equal(t, client.ask(change), raced, change)
	}
}
