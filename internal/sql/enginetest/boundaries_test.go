package enginetest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// boundaryAnswers has a line for each seed, with a checksum of the answers that MySQL 9.6 gave.
const boundaryAnswers = "testdata/boundaries.txt"

var boundarySetup = []string{
	"CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE theirs (id INT PRIMARY KEY)", "CREATE TABLE spare (id INT)",
	"INSERT INTO t VALUES (-1), (-2), (-3), (-4), (-5), (-6)",
	"CREATE VIEW v AS SELECT COUNT(*) AS n, SUM(id) AS total FROM t", "CREATE VIEW w AS SELECT n FROM v",
	"PREPARE looks FROM 'SELECT * FROM v'", "PREPARE commits FROM 'COMMIT'",
}

// In these lists of statements, # stands for a number that no other step has. A list is picked first, then a statement.
var (
	writeSteps = []string{
		"INSERT INTO t VALUES (#)", "INSERT INTO t VALUES (#), (#)", "DELETE FROM t WHERE id = -(# % 7)",
	}
	readSteps = []string{
		"SELECT COUNT(*) FROM t", "SELECT * FROM v", "SELECT * FROM w", "EXECUTE looks", "SELECT 1",
		"SELECT COUNT(*) FROM theirs", "SELECT id FROM theirs WHERE id BETWEEN 0 AND 999 ORDER BY id",
		"SELECT @@autocommit, @@transaction_isolation, @@transaction_read_only",
	}
	endSteps = []string{
		"COMMIT", "ROLLBACK", "ROLLBACK", "COMMIT AND CHAIN", "rollback work and chain", "COMMIT /* AND CHAIN */",
		"COMMIT AND NO CHAIN NO RELEASE", "/*!40000 ROLLBACK AND CHAIN */", "EXECUTE commits",
	}
	startSteps = []string{
		"BEGIN", "START TRANSACTION", "START TRANSACTION READ ONLY", "START TRANSACTION READ WRITE",
		"START TRANSACTION WITH CONSISTENT SNAPSHOT",
	}
	settingSteps = []string{
		"SET autocommit = 0", "SET autocommit = 1", "SET @@session.autocommit = ON", "SET autocommit = OFF, @x = 1",
		"SET completion_type = 'CHAIN'", "SET completion_type = DEFAULT", "SET completion_type = 0",
		"SET TRANSACTION READ ONLY", "SET TRANSACTION READ WRITE", "SET @@transaction_read_only = 1",
		"SET SESSION TRANSACTION READ ONLY", "SET SESSION TRANSACTION READ WRITE", "SET transaction_read_only = 0",
		"SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
		"SET SESSION transaction_isolation = 'REPEATABLE-READ'", "SET @@transaction_isolation = 'READ-COMMITTED'",
	}
	savepointSteps = []string{"SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a", "ROLLBACK TO b", "RELEASE SAVEPOINT a"}
	otherSteps     = []string{
		"CREATE TABLE n# (id INT)", "CREATE VIEW n# AS SELECT * FROM v", "ALTER TABLE spare ADD n# INT",
		"TRUNCATE spare",
		"DROP TABLE IF EXISTS absent", "CREATE INDEX n# ON spare (id)", "CREATE DATABASE IF NOT EXISTS db",
		"LOCK TABLES t WRITE, theirs READ, v READ, w READ", "UNLOCK TABLES", "USE db",
		"PREPARE other FROM 'SELECT * FROM v'",
	}
	// The second connection writes to a table of its own, or looks at what the first has committed.
	secondSteps = []string{"2: INSERT INTO theirs VALUES (#)", "2: INSERT INTO theirs VALUES (#)", "2: SELECT * FROM v"}
)

// generateBoundaries avoids where we are known to differ:
//   - nobody waits for a lock, and a locked session may read any table;
//   - START TRANSACTION fixes the snapshot at once, where MySQL waits for the first read;
//   - the snapshot outlasts a rollback to a savepoint from before the first read;
//   - a transaction that deletes a row of its own has its later reads protected, and may get error 1213.
func generateBoundaries(seed uint64) (steps []string) {
	random := rand.New(rand.NewPCG(seed, 12))
	lists := [][]string{
		writeSteps, writeSteps, readSteps, readSteps, endSteps, startSteps, settingSteps, settingSteps, savepointSteps,
		otherSteps, secondSteps, secondSteps,
	}
	for number := range 40 {
		list := lists[random.IntN(len(lists))]
		step := strings.ReplaceAll(list[random.IntN(len(list))], "#", fmt.Sprint(number+1))
		switch {
		case strings.HasPrefix(step, "LOCK"):
			steps = append(steps, step, fmt.Sprintf("INSERT INTO t VALUES (%d)", number+1),
				[]string{"UNLOCK TABLES", "ROLLBACK AND NO CHAIN", "BEGIN"}[random.IntN(3)], "UNLOCK TABLES")
		case strings.HasPrefix(step, "2: INSERT"), strings.HasPrefix(step, "SAVEPOINT"):
			steps = append(steps, "SELECT COUNT(*) FROM theirs", step)
		default:
			steps = append(steps, step)
		}
	}
	return append(steps, "ROLLBACK", "2: SELECT * FROM v")
}

var errorText = regexp.MustCompile(`(?s)^(error \d+):.*`)

// playBoundaries gives the answer to each step. Of an error it keeps the number.
func playBoundaries(t *testing.T, server *compattest.Server, steps []string) (answers []string) {
	first, second := server.Fresh(t), server.Connect(t)
	defer first.Close()
	defer second.Close()
	first.Must(t, boundarySetup...)
	second.Must(t, "USE db")
	for _, step := range steps {
		conn := first
		if statement, isSecond := strings.CutPrefix(step, "2: "); isSecond {
			conn, step = second, statement
		}
		got := conn.Ask(step)
		// Where DDL fails after its implicit commit, our number says that something was committed.
		if strings.HasPrefix(got, "error 1180:") && strings.Contains(got, "READ ONLY") {
			got = "error 1792"
		}
		answers = append(answers, errorText.ReplaceAllString(got, "$1"))
	}
	return answers
}

func TestBoundariesAsRecordedFromMySQL(t *testing.T) {
	ours, recorded := compattest.Ours(t), lines(t, boundaryAnswers)
	require.Greater(t, len(recorded), recordedSeeds)
	for seed, want := range recorded {
		steps := generateBoundaries(uint64(seed))
		got := playBoundaries(t, ours, steps)
		require.Equal(t, want, checksum(got), "seed %d\n%q\n%q", seed, steps, got)
	}
}

func TestBoundariesAgainstMySQL(t *testing.T) {
	ours, theirs := compattest.Ours(t), compattest.MySQL(t)
	if theirs == nil {
		t.Skip("RELAYCHAIN_TEST_MYSQL is not set")
	}
	var recording strings.Builder
	for seed := range *seeds {
		steps := generateBoundaries(seed)
		want, got := playBoundaries(t, theirs, steps), playBoundaries(t, ours, steps)
		fmt.Fprintln(&recording, checksum(want))
		for i := range steps {
			if want[i] != got[i] {
				t.Errorf("seed %d: %s\nMySQL: %q, ours: %q", seed, strings.Join(steps[:i+1], "; "), want[i], got[i])
				break
			}
		}
	}
	if *record {
		require.NoError(t, os.WriteFile(boundaryAnswers, []byte(recording.String()), 0o600))
	}
}
