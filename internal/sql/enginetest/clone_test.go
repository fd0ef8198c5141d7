package enginetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

// A dolt_commit after autocommitted writes has two parents. This checks what the manual says of it in a Dolt clone.
func TestDoltOnACommitThatOwnsEarlierWrites(t *testing.T) {
	program, ours := dolttest.NewDolt(t), newAtlas(t)
	must(t, ours, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 10), (2, 20)",
		"CALL dolt_commit('-Am', 'start')", "UPDATE t SET v = 11 WHERE id = 1", "INSERT INTO t VALUES (3, 30)",
		"CALL dolt_commit('-Am', 'survey')")
	dolt := serveDolt(t, export(t, ours, program))
	must(t, dolt, "USE atlas", "CALL dolt_checkout('-b', 'copy', 'main~1')")
	_, err := dolt.ask("CALL dolt_cherry_pick('main')")
	require.ErrorContains(t, err, "merge commit")

	must(t, dolt, "CALL dolt_checkout('main')")
	require.Equal(t, []string{"Transaction commit"}, answer(dolt, "SELECT DISTINCT message FROM dolt_blame_t", true))
	must(t, dolt, "CALL dolt_revert('HEAD')")
	require.Equal(t, []string{"1,10", "2,20"}, answer(dolt, "SELECT * FROM t", false))
}

// Our comparisons pad texts as MySQL's do, but our trees must have Dolt's order, which does not pad.
func TestPaddedTextsAreStoredAsDoltStoresThem(t *testing.T) {
	dolt, ours := serveDolt(t, dolttest.NewDolt(t).With(generations["adaptive"])), newAtlas(t)
	must(t, dolt, "CREATE DATABASE atlas", "USE atlas")
	for _, db := range []asker{dolt, ours} {
		must(t, db, `CREATE TABLE t (
				name VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY,
				other VARCHAR(9) CHARACTER SET latin1 COLLATE latin1_swedish_ci, KEY (other),
				notes LONGTEXT)`,
			`INSERT INTO t VALUES ('a', 'aB ', REPEAT('long ', 2500)), ('a\0b', 'ab', ''), ('a\t', 'a', NULL),
				('aB ', 'a\0b', 'x'), ('ab\t', 'a\t', 'y'), ('b', 'a  ', 'z')`,
			"CREATE TABLE cased (name VARCHAR(9) COLLATE utf8mb4_0900_as_cs PRIMARY KEY)",
			`INSERT INTO cased VALUES ('a'), ('A'), ('á'), ('a\0c'), ('aB '), ('abc'), ('ábc'), ('Zürich'), ('zurichs')`)
	}
	require.Equal(t, trees(t, load(t, push(t, dolt)), "cased"), trees(t, ours, "cased"))
	require.Equal(t, trees(t, load(t, push(t, dolt)), "t"), trees(t, ours, "t"))
}

func TestAWordIsFoundInEachSpellingThatDoltIndexed(t *testing.T) {
	dolt := serveDolt(t, dolttest.NewDolt(t).With(generations["adaptive"]))
	must(t, dolt, "CREATE DATABASE atlas", "USE atlas",
		"CREATE TABLE t (name VARCHAR(9) PRIMARY KEY, s TEXT, FULLTEXT (s)) COLLATE utf8mb4_de_pb_0900_ai_ci",
		"INSERT INTO t VALUES ('Müller', 'Straße one'), ('Mueller', 'Strasse two'), ('both', 'Straße Strasse'), ('none', 'lane')")
	ours := load(t, push(t, dolt))
	for word, want := range map[string][]string{"Straße": {"Müller", "Mueller", "both"}, "one": {"Müller"}, "absent": nil} {
		for _, test := range []string{"", " > 0"} {
			query := "SELECT name FROM t WHERE MATCH (s) AGAINST ('" + word + "')" + test
			require.ElementsMatch(t, want, answer(ours, query, false), query)
		}
	}
}
