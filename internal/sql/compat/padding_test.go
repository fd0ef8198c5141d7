package compat_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestPadding(t *testing.T) {
	const duplicate = "error: 1062"
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(4), e ENUM('a', 'b'), KEY (s), KEY (e)) COLLATE utf8mb4_bin",
		`INSERT INTO t VALUES (1, 'a ', 'a'), (2, 'a', 'b'), (3, 'a\t', 'a'), (4, 'a b', 'b')`,
		"CREATE TABLE u (s VARCHAR(4), n INT, v VARCHAR(4), PRIMARY KEY (s, n), UNIQUE (v)) COLLATE latin1_swedish_ci",
		"INSERT INTO u VALUES ('a  ', 1, 'x '), ('a', 2, 'y')",
	}, []compattest.Case{
		{Query: "SELECT id FROM t WHERE s = 'a' ORDER BY id", Want: "1; 2"},
		{Query: "SELECT id FROM t WHERE s = ? ORDER BY id", Args: []any{"a         "}, Want: "1; 2"},
		{Query: "SELECT id FROM t WHERE e = 'a ' ORDER BY id", Want: "1; 3"},
		{Query: "SELECT id FROM t ORDER BY s, id", Want: "3; 1; 2; 4"},
		{Query: "SELECT id FROM t WHERE s LIKE 'a'", Want: "2"},
		{Query: "SELECT id FROM t WHERE s LIKE 'a %' ORDER BY id", Want: "1; 4"},
		{Query: "SELECT HEX(MIN(s)), COUNT(DISTINCT s) FROM t", Want: "6109,3"},
		{Query: "SELECT MIN(s) FROM t WHERE id BETWEEN 1 AND 4", Want: "a\t"},
		{Query: "SELECT n FROM u WHERE s = 'A' AND n = 1", Want: "1"},
		{Query: "SELECT id FROM t WHERE s = BINARY 'a'", Want: "2"},
		{Query: "SELECT 'a' = 'a ', 'a' COLLATE utf8mb4_bin = 'a '", Want: "0,1"},
		{
			Setup: []string{"SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"},
			Query: "SELECT 1 FROM u WHERE 'a' = 'a ' LIMIT 1", Want: "1",
		},
		{Query: "INSERT INTO u VALUES ('a', 1, NULL)", Want: duplicate},
		{Query: "INSERT INTO u VALUES ('b', 1, 'X')", Want: duplicate},
		{Query: "INSERT INTO u VALUES ('b  ', 1, NULL), ('b ', 1, NULL)", Want: duplicate},
		{Query: "ALTER TABLE t ADD UNIQUE (s)", Want: duplicate},
		{
			Setup: []string{"UPDATE u SET s = 'a', v = 'x'  WHERE n = 1"}, Query: "SELECT s, v FROM u WHERE n = 1",
			Want: "a,x",
		},
		{Setup: []string{"REPLACE INTO u VALUES ('a', 1, 'y ')"}, Query: "SELECT * FROM u", Want: "a,1,y "},
		{
			Setup: []string{"CREATE TABLE c (s VARCHAR(4) COLLATE utf8mb4_bin CHECK (s <> ''))"},
			Query: "INSERT INTO c VALUES (' ')", Want: "error: 3819",
		},
		{
			Setup: []string{
				"CREATE TABLE c (s VARCHAR(4) COLLATE utf8mb4_general_ci, a INT AS ((s IN ('a', 'b'))) STORED, " +
					"b INT AS ((s = BINARY 'A')), c INT AS (CASE s WHEN 'a' THEN 1 ELSE 0 END), d INT AS ((s " +
					"BETWEEN 'A' AND 'a')))",
				"INSERT INTO c (s) VALUES ('a '), ('a')",
			},
			Query: "SELECT a, b, c, d FROM c", Want: "1,0,1,1; 1,0,1,1",
		},
	}...)
}

func TestTwinsOfTwoTransactionsClash(t *testing.T) {
	server := compattest.Ours(t)
	first, second := server.Fresh(t), server.Connect(t)
	first.Must(t, "CREATE TABLE t (s VARCHAR(4) PRIMARY KEY) COLLATE utf8mb4_bin", "BEGIN",
		"INSERT INTO t VALUES ('a')")
	second.Must(t, "INSERT INTO db.t VALUES ('a ')")
	assert.Contains(t, first.Ask("COMMIT"), "error 1213")
}

var paddingSeeds = flag.Int("padding-seeds", 12, "how many scripts about the order of texts to compare with MySQL")

// textScripts says what the generated scripts are made of.
type textScripts struct {
	collations []string
	// A text has one of the starts, and one of the ends.
	starts, ends []string
	// length is that of the column s, and prefix and uniquePrefix are those of keys.
	length, prefix, uniquePrefix string
	likes                        [2]string
	// alike wraps a text so that equal ones are shown alike.
	alike string
	// digest is of MySQL 9.6's answers to the scripts of the first 12 seeds.
	digest string
}

func TestPaddingAgainstMySQL(t *testing.T) {
	textScripts{
		collations: []string{"utf8mb4_general_ci", "utf8mb4_bin", "latin1_swedish_ci", "utf8mb3_general_ci", "latin1_bin"},
		starts:     []string{"", "a", "a", "A", "b"}, ends: []string{"", "", " ", " ", "  ", `\t`, ` \t`, " b", "b "},
		length: "5", prefix: "2", uniquePrefix: "(2)", likes: [2]string{"s LIKE 'b b%'", "s LIKE 'a %' AND s NOT LIKE '%\t'"},
		alike: "LOWER(RTRIM(%s))", digest: "e32fbdff296c9742",
	}.compare(t)
}

func (s textScripts) compare(t *testing.T) {
	ours, judge, digest := compattest.Ours(t), compattest.MySQL(t), sha256.New()
	for seed := range *paddingSeeds {
		script := s.script(rand.New(rand.NewPCG(uint64(seed), 1)))
		got := answersTo(t, ours, script)
		if seed < 12 {
			_, _ = fmt.Fprintf(digest, "%q", got)
		}
		if judge == nil {
			continue
		}
		for i, want := range answersTo(t, judge, script) {
			if got[i] != want {
				t.Errorf("seed %d: %s\n%s\nMySQL: %q\n ours: %q", seed, script[0], script[i], want, got[i])
				break
			}
		}
	}
	assert.Equal(t, s.digest, fmt.Sprintf("%.8x", digest.Sum(nil)), "compare with MySQL to see what differs")
}

// answersTo keeps only the number of an error.
func answersTo(t *testing.T, server *compattest.Server, script []string) (answers []string) {
	conn := server.Fresh(t)
	defer conn.Close()
	for _, statement := range script {
		answer := conn.Ask(statement)
		if strings.HasPrefix(answer, "error 1062") {
			answer = "duplicate"
		}
		answers = append(answers, answer)
	}
	return answers
}

// script fills in its patterns: $ is a text, # a small number, and ~ a comparison.
func (s textScripts) script(random *rand.Rand) []string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	collation := pick(s.collations...)
	index := func() string {
		return pick("", ", KEY (s)", ", KEY (s, n)", ", KEY (n, s)", ", KEY (s, v)", ", KEY (s("+s.prefix+"))")
	}
	columns := "id INT, s VARCHAR(" + s.length + ") NOT NULL, v VARCHAR(9), n INT NOT NULL, "
	script := []string{
		"CREATE TABLE t (" + columns + "PRIMARY KEY (id)" + index() + ") COLLATE " + collation,
		"CREATE TABLE u (" + columns + pick("PRIMARY KEY (s)", "PRIMARY KEY (s, n)", "PRIMARY KEY (n, s)",
			"PRIMARY KEY (id), UNIQUE (s, v)", "UNIQUE (v)", "PRIMARY KEY (id), UNIQUE (v"+s.uniquePrefix+")") +
			") COLLATE " + collation,
	}
	for id := range 30 {
		script = append(script, pick("BEGIN", "COMMIT", "SELECT 0", "SELECT 0", "DELETE FROM u WHERE s = $"),
			fmt.Sprintf("INSERT INTO t VALUES (%d, $, %s, #)", id, pick("$", "$", "$", "NULL")),
			fmt.Sprintf("%s INTO u VALUES (%d, $, $, #)", pick("INSERT", "INSERT", "INSERT IGNORE", "REPLACE"), id),
			fmt.Sprintf("UPDATE u SET %s = $ WHERE id = %d", pick("s", "v"), random.IntN(30)))
	}
	for range 80 {
		condition := pick("s ~ $", "$ ~ s", "s ~ $ AND n ~ #", "s = $ AND n = #", "s ~ $ AND v ~ $", "s ~ $ AND s ~ $",
			"s = $ OR s ~ $", "s IN ($, $, $)", "s NOT IN ($, $)", "s BETWEEN $ AND $",
			"s NOT BETWEEN $ AND $", "s ~ v",
			"(s, n) ~ ($, #)", "(s, n) IN (($, #), ($, #))", "s LIKE $", s.likes[0],
			s.likes[1], "CONCAT(s, '') ~ $",
			"s IN (SELECT v FROM u)", "s NOT IN (SELECT s FROM u WHERE n = #)",
			"s >= ALL (SELECT s FROM u WHERE n = #)",
			"EXISTS (SELECT 1 FROM u y WHERE y.s ~ x.s AND y.n = x.n)", "v IS NULL OR v ~ $", "NULLIF(s, $) IS NULL")
		table := pick("t", "u")
		script = append(script, "SELECT id FROM "+table+" x WHERE "+condition+" ORDER BY id", pick(
			"SELECT id FROM "+table+" ORDER BY s, n, id", "SELECT id FROM "+table+" ORDER BY s DESC, id LIMIT 7",
			"SELECT id, "+condition+" FROM "+table+" x ORDER BY id",
			"SELECT MIN(id), COUNT(*) FROM t GROUP BY s ORDER BY s", "SELECT COUNT(DISTINCT s, v) FROM t",
			"SELECT MIN(id) FROM t GROUP BY s HAVING s ~ $ ORDER BY 1",
			"SELECT COUNT(*) FROM (SELECT s FROM t "+pick("UNION", "INTERSECT", "EXCEPT")+" SELECT v FROM u) d",
			"SELECT COUNT(*) FROM (SELECT DISTINCT s FROM t) d",
			"SELECT "+fmt.Sprintf(s.alike, pick("MIN", "MAX")+"(s)")+" FROM "+table,
			"SELECT id, RANK() OVER (ORDER BY s), COUNT(*) OVER (PARTITION BY v) FROM t ORDER BY id",
			"SELECT GROUP_CONCAT(id ORDER BY s, id) FROM t",
			"SELECT STRCMP(s, v), FIELD(s, $, $), CASE s WHEN $ THEN 1 WHEN v THEN 2 END FROM t ORDER BY id",
			"SELECT COUNT(*), SUM(t.id * u.id) FROM t "+pick("", "LEFT", "RIGHT")+" JOIN u ON "+
				pick("t.s = u.s", "t.s = u.s AND t.n = u.n", "t.v <=> u.v", "t.s ~ u.v", "t.s BETWEEN u.s AND u.v"),
		))
	}
	script = append(script, "DELETE FROM t WHERE s ~ $", "UPDATE t SET n = 9 WHERE s IN ($, $)",
		"SELECT id, n FROM t ORDER BY id", "COMMIT", "ALTER TABLE t ADD UNIQUE (s, v, n)")
	for i, pattern := range script {
		script[i] = ""
		for _, r := range pattern {
			switch r {
			case '$':
				script[i] += "'" + pick(s.starts...) + pick(s.ends...) + "'"
			case '#':
				script[i] += pick("1", "2")
			case '~':
				script[i] += pick("=", "<", "<=", ">", ">=", "<>", "<=>")
			default:
				script[i] += string(r)
			}
		}
	}
	return script
}
