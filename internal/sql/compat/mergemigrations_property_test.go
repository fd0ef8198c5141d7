package compat_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// migration is a clause of ALTER TABLE. It has the first names of columns, in braces.
type migration struct {
	clause string
	// subject is a column, or "t" for the table. It gets the name, or may have the value, from then on.
	subject, name, value string
}

// No two of these disagree.
var migrations = []migration{
	{clause: "MODIFY {id} BIGINT NOT NULL"},
	{clause: "MODIFY {speed} BIGINT", subject: "speed", value: "1 << 40"},
	{clause: "MODIFY {name} VARCHAR(200)", subject: "name", value: "REPEAT('n', 200)"},
	{clause: "MODIFY {note} TEXT NOT NULL", subject: "note", value: "REPEAT('n', 9000)"},
	{clause: "MODIFY {kind} ENUM('ferry', 'road', 'path')", subject: "kind", value: "'ferry'"},
	{clause: "MODIFY {uses} SET('car', 'bus', 'bike')", subject: "uses", value: "'bus,bike'"},
	{clause: "MODIFY {length} DECIMAL(14,4)", subject: "length", value: "1.2345"},
	{clause: "MODIFY {slope} DOUBLE", subject: "slope", value: "1e100"},
	{clause: "MODIFY {seen} DATETIME(6)", subject: "seen", value: "'2020-01-01 01:02:03.456'"},
	{clause: "MODIFY {grade} TINYINT"},
	{clause: "MODIFY {code} VARCHAR(9) CHARACTER SET latin1"},
	{clause: "ALTER {width} SET DEFAULT 3"},
	{clause: "ADD lanes INT NOT NULL DEFAULT 2", subject: "lanes", value: "4"},
	{clause: "ADD toll INT", subject: "toll", value: "1"},
	{clause: "ADD surface VARCHAR(9) DEFAULT 'tar' FIRST", subject: "surface", value: "NULL"},
	{clause: "ADD twice BIGINT AS (speed * 2) STORED"},
	{clause: "ADD half BIGINT AS (speed DIV 2) VIRTUAL"},
	{clause: "DROP unused"},
	{clause: "ADD KEY by_kind ({kind}, {length})"},
	{clause: "ADD UNIQUE by_name ({name}, {id})"},
	{clause: "DROP KEY by_seen"},
	{clause: "ADD CONSTRAINT moves CHECK (speed > 0)"},
	{clause: "RENAME COLUMN name TO title", subject: "name", name: "title"},
	{clause: "RENAME COLUMN id TO fid", subject: "id", name: "fid"},
	{clause: "RENAME TO ways", subject: "t", name: "ways"},
}

// roadBranch runs statements on a branch, in the names that things have there.
type roadBranch struct {
	t      *testing.T
	conn   compattest.Conn
	names  map[string]string
	values map[string][]string
}

func newRoadBranch(t *testing.T, conn compattest.Conn, name, from string) *roadBranch {
	conn.Must(t, fmt.Sprintf("CALL dolt_branch('%s', '%s')", name, from), "USE `db/"+name+"`")
	return &roadBranch{t, conn, map[string]string{}, map[string][]string{
		"speed": {"30", "50", "NULL"}, "name": {"'a'", "'b'"}, "note": {"''", "'x'"}, "kind": {"'road'", "'path'", "NULL"},
		"uses": {"''", "'bike'", "'car,bike'"}, "length": {"0", "-2.5"}, "slope": {"0.5", "8"}, "width": {"1", "NULL"},
		"seen": {"'2021-02-03'", "NULL"}, "grade": {"-7", "100"}, "code": {"'é'", "'E'", "NULL"},
	}}
}

func (b *roadBranch) run(statement string) {
	for first, name := range b.names {
		statement = strings.ReplaceAll(statement, "{"+first+"}", name)
	}
	b.conn.Must(b.t, strings.NewReplacer("{", "", "}", "").Replace(statement))
}

func (b *roadBranch) migrate(m migration) {
	b.run("ALTER TABLE {t} " + m.clause)
	if m.name != "" {
		b.names[m.subject] = m.name
	} else if m.value != "" {
		b.values[m.subject] = append(b.values[m.subject], m.value)
	}
}

func (b *roadBranch) assignment(random *rand.Rand, column string) string {
	return "{" + column + "} = " + b.values[column][random.IntN(len(b.values[column]))]
}

func (b *roadBranch) insertion(random *rand.Rand, id int) string {
	statement := fmt.Sprint("INSERT INTO {t} SET {id} = ", id)
	for _, column := range slices.Sorted(maps.Keys(b.values)) {
		statement += ", " + b.assignment(random, column)
	}
	return statement
}

// edit makes up one that does not clash with the other side's. Both change rows 0 to 3, each in columns of its own.
func (b *roadBranch) edit(random *rand.Rand, side, step int) string {
	columns := slices.Sorted(maps.Keys(b.values))
	column, id := columns[random.IntN(len(columns))], 4+2*random.IntN(3)+side
	switch kind := random.IntN(5); {
	case kind == 0:
		return b.insertion(random, 250+2*step+side)
	case kind == 1:
		return fmt.Sprint("DELETE FROM {t} WHERE {id} = ", id)
	case len(column)%2 == side:
		id = random.IntN(4)
	}
	return fmt.Sprint("UPDATE {t} SET ", b.assignment(random, column), " WHERE {id} = ", id)
}

// describeRoads gives the definition and the rows of the only table, whatever the order of its columns. It also builds
// each index anew from the rows, which must change nothing.
func describeRoads(t *testing.T, conn compattest.Conn) []string {
	table := conn.Ask("SHOW TABLES")
	lines := strings.Split(strings.ReplaceAll(conn.Ask("SHOW CREATE TABLE "+table), ",\n", "\n"), "\n")
	slices.Sort(lines)
	var columns []string
	for _, line := range lines {
		if strings.HasPrefix(line, "  `") {
			columns = append(columns, strings.Fields(line)[0])
		} else if strings.Contains(line, "KEY `") {
			conn.Must(t, "ALTER TABLE "+table+" DROP KEY "+strings.Split(line, "`")[1], "ALTER TABLE "+table+" ADD "+line)
			require.Contains(t, conn.Ask("CALL dolt_revert('HEAD~2..HEAD')"), "changes no table", line)
		}
	}
	list := strings.Join(columns, ", ")
	rows := conn.Ask("SELECT " + list + " FROM " + table + " ORDER BY " + list)
	require.NotContains(t, rows, "error")
	return append(lines, strings.Split(rows, "; ")...)
}

// The oracle is one branch that runs all migrations first, and then the edits of both sides.
func TestMergingMigratedBranchesEqualsMigratingFirst(t *testing.T) {
	server := compattest.Ours(t)
	for seed := range 20 * *mergeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			conn, random := server.Fresh(t), rand.New(rand.NewPCG(seed, 0))
			defer conn.Close()
			base := newRoadBranch(t, conn, "base", "main")
			base.run("CREATE TABLE t (id INT NOT NULL, speed INT, name VARCHAR(9), note VARCHAR(9), kind ENUM('road', 'path'), " +
				"uses SET('car', 'bike'), unused INT, length DECIMAL(8,2), slope FLOAT, seen DATETIME, width INT, " +
				"grade BIGINT, code VARCHAR(9), KEY by_code (code), PRIMARY KEY (id), KEY by_speed (speed, uses), KEY by_seen (seen))")
			for id := range 10 {
				base.run(base.insertion(random, id))
			}
			var edits []string
			var all []migration
			for side, name := range []string{"a", "b"} {
				branch := newRoadBranch(t, conn, name, "base")
				pending := random.Perm(len(migrations))[:random.IntN(3)*4]
				edits = append(edits, branch.insertion(random, 20+side))
				branch.run(edits[len(edits)-1])
				for step := range 16 {
					if len(pending) > 0 && random.IntN(2) == 0 {
						all, pending = append(all, migrations[pending[0]]), pending[1:]
						t.Log(name, all[len(all)-1].clause)
						branch.migrate(all[len(all)-1])
					} else {
						edits = append(edits, branch.edit(random, side, step))
						branch.run(edits[len(edits)-1])
					}
				}
			}
			oracle := newRoadBranch(t, conn, "oracle", "base")
			for _, m := range migrations {
				if slices.Contains(all, m) {
					oracle.migrate(m)
				}
			}
			for _, edit := range edits {
				oracle.run(edit)
			}
			want, neededFlag := describeRoads(t, conn), false
			for i, way := range [][2]string{
				{"a", "dolt_merge('b')"}, {"b", "dolt_merge('a')"}, {"a", "dolt_cherry_pick('base..b')"}, {"try0", "dolt_merge('try1')"},
			} {
				newRoadBranch(t, conn, fmt.Sprint("try", i), way[0])
				answer := conn.Ask("CALL " + way[1])
				if gone := regexp.MustCompile(`'--column=\w+.unused='`).FindString(answer); gone != "" { // beside a new column
					answer = conn.Ask("CALL " + strings.Replace(way[1], ")", ", "+gone+")", 1))
					neededFlag = true
				}
				if neededFlag && strings.Contains(answer, "is taken as the common ancestor") { // which are merged without the flag
					continue
				}
				require.NotRegexp(t, "^error", answer, way)
				require.Equal(t, want, describeRoads(t, conn), way)
			}
		})
	}
}
