package table_test

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// recordedForeignKeys has a line for each seed, with a checksum of each of MySQL's answers.
const recordedForeignKeys = "testdata/foreignkeys.txt"

const foreignKeySeeds = 60

// TestForeignKeysAnswerAsMySQL records MySQL's answers anew if RELAYCHAIN_TEST_MYSQL is set. MySQL 9 must run with
// --innodb-native-foreign-keys, as its own REPLACE otherwise skips the referential actions.
func TestForeignKeysAnswerAsMySQL(t *testing.T) {
	ours, mysql := compattest.Ours(t), compattest.MySQL(t)
	recording, err := os.ReadFile(recordedForeignKeys)
	if mysql == nil {
		require.NoError(t, err)
	}
	lines := make([]string, foreignKeySeeds)
	copy(lines, strings.Split(string(recording), "\n"))
	for seed := range foreignKeySeeds {
		schema, statements := generateFamily(uint64(seed))
		var wanted []string
		if mysql != nil {
			wanted = runFamily(t, mysql, schema, statements)
			lines[seed] = strings.Join(checksums(wanted), " ")
		}
		recorded, answers := strings.Fields(lines[seed]), runFamily(t, ours, schema, statements)
		require.Len(t, recorded, len(answers))
		for i, sum := range checksums(answers) {
			if sum == recorded[i] {
				continue
			}
			t.Errorf("seed %d, %s\nafter %s\n%s\ngave  %s", seed, schema, answers[max(i-1, 0)],
				statements[i], answers[i])
			if mysql != nil {
				t.Logf("MySQL %s", wanted[i])
			}
			break
		}
	}
	if mysql != nil {
		require.NoError(t, os.WriteFile(recordedForeignKeys, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	}
}

func checksums(answers []string) (sums []string) {
	for _, answer := range answers {
		sums = append(sums, fmt.Sprintf("%04x", crc32.ChecksumIEEE([]byte(answer))&0xffff))
	}
	return sums
}

// brokenConstraint covers a duplicate, a missing parent and a remaining child. Which of several faults of one
// statement is met first depends on the order of MySQL's indexes.
var brokenConstraint = regexp.MustCompile(`(?s)^error.*\b(1062|1451|1452|1761|1762)\b.*`)

// runFamily gives the outcome of each statement, with all rows after it.
func runFamily(t *testing.T, server *compattest.Server, schema, statements []string) (answers []string) {
	conn := server.Fresh(t)
	defer conn.Close()
	conn.Must(t, schema...)
	for _, statement := range statements {
		answer := brokenConstraint.ReplaceAllString(conn.Ask(statement), "refused")
		for _, names := range [][2]string{{"a", "note"}, {"b", "note"}, {"c", "code"}, {"d", "b"}} {
			table, last := names[0], names[1]
			answer += " | " + conn.Ask("SELECT * FROM "+table+" ORDER BY 1, 2, CAST("+last+" AS BINARY)")
		}
		answers = append(answers, answer)
	}
	return answers
}

// generateFamily makes a parent a, its child b, a grandchild c of both, and a tree d that hangs from b.
func generateFamily(seed uint64) (schema, statements []string) {
	random := rand.New(rand.NewPCG(seed, 17))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	expand := func(template string) string {
		return regexp.MustCompile(`\$\w`).ReplaceAllStringFunc(template, func(hole string) string {
			switch hole {
			case "$a":
				return pick("CASCADE", "CASCADE", "SET NULL", "RESTRICT", "NO ACTION")
			case "$n":
				return pick("1", "2", "3", "4", "5")
			case "$r":
				return pick("1", "2", "3", "4", "5", "NULL")
			case "$k":
				return pick("", " PRIMARY KEY")
			default:
				return pick("'x'", "'X'", "'y'", "'z'", "'w'", "NULL")
			}
		})
	}
	const actions = " ON DELETE $a ON UPDATE $a"
	for _, template := range []string{
		"CREATE TABLE a (id INT PRIMARY KEY, code VARCHAR(5) COLLATE utf8mb4_0900_ai_ci UNIQUE, note TEXT NOT NULL)",
		"CREATE TABLE b (id INT PRIMARY KEY, a INT, note TEXT NOT NULL, FOREIGN KEY (a) REFERENCES a (id)" +
			actions + ")",
		"CREATE TABLE c (id INT$k, b INT, code VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, " +
			"FOREIGN KEY (b) REFERENCES b (id)" + actions + ")",
		"ALTER TABLE c ADD FOREIGN KEY (code) REFERENCES a (code) ON DELETE " + pick("CASCADE", "SET NULL") +
			" ON UPDATE $a",
		"CREATE TABLE d (id INT PRIMARY KEY, up INT, b INT, FOREIGN KEY (up) REFERENCES d (id)" + actions +
			", FOREIGN KEY (b) REFERENCES b (id) ON UPDATE CASCADE)",
	} {
		schema = append(schema, expand(template))
	}
	inserts := []string{
		"INSERT IGNORE INTO a VALUES ($n, $t, 'p'), ($n, $t, 'q')",
		"INSERT IGNORE INTO b VALUES ($n, $r, 'r'), ($n, $r, 's')",
		"INSERT IGNORE INTO c VALUES ($n, $r, $t), ($n, $r, $t)",
		"INSERT IGNORE INTO d VALUES ($n, $r, NULL), ($n, $r, $r)",
	}
	changes := []string{
		"INSERT INTO b VALUES ($n, $r, 't')", "INSERT INTO d VALUES ($n, $r, NULL), ($n, $r, NULL)",
		"INSERT INTO b VALUES ($n, $r, 'u') ON DUPLICATE KEY UPDATE id = $n", "REPLACE INTO b VALUES ($n, $r, 'v')",
		"REPLACE INTO d VALUES ($n, $r, NULL), ($n, $r, NULL)", "UPDATE a SET id = $n WHERE id = $n",
		"UPDATE a SET code = $t WHERE id = $n", "UPDATE a SET id = id + 1 ORDER BY id DESC",
		"UPDATE b SET a = $r WHERE id > $n",
		"UPDATE b SET id = $n, a = $r WHERE id = $n", "UPDATE IGNORE c SET b = $r",
		"UPDATE d SET id = $n, up = $r WHERE id = $n",
		"UPDATE d SET up = $r WHERE id = $n", "UPDATE b JOIN c ON c.b = b.id SET b.a = $r WHERE c.id = $n",
		"DELETE FROM a WHERE id = $n", "DELETE FROM a WHERE id > $n", "DELETE FROM b WHERE id = $n", "DELETE FROM b",
		"DELETE FROM d WHERE id = $n", "DELETE FROM d WHERE id > $n ORDER BY id", "DELETE FROM c WHERE id = $n",
		"DELETE b FROM b JOIN a ON a.id = b.a WHERE a.id = $n", "START TRANSACTION", "COMMIT",
	}
	for i := range 80 {
		templates := changes
		if i < 12 || random.IntN(5) < 2 {
			templates = inserts
		}
		statements = append(statements, expand(pick(templates...)))
	}
	return schema, append(statements, "COMMIT")
}
