package compat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// columnKind has the types that a column may get. Each of the first few holds all values of those before it.
type columnKind struct {
	types  []string
	widest int
	values []string
}

var columnKinds = []columnKind{
	{steps("SMALLINT", "INT", "BIGINT", "TINYINT", "VARCHAR(9)", "DOUBLE", "DECIMAL(9, 1)"), 2, steps("1", "2", "30", "100", "300")},
	{steps("DECIMAL(6, 2)", "DECIMAL(9, 3)", "DECIMAL(9, 1)", "INT", "DOUBLE", "VARCHAR(12)"), 1, steps("1", "2.5", "2.25", "3.75", "40")},
	{steps("ENUM('2', '1', '30')", "ENUM('7', '30', '2', '1')", "VARCHAR(9)", "INT", "ENUM('30', '1', '2')"), 1, steps("'1'", "'2'", "'30'")},
	{
		steps("VARCHAR(9) CHARACTER SET latin1", "TEXT CHARACTER SET latin1", "BLOB", "VARCHAR(20) CHARACTER SET utf8mb4", "CHAR(9)"), 1,
		steps("'a'", "'b '", "'Ã©'", "'xyz'", "'A'"),
	},
	{steps("DATETIME(3)", "DATETIME(6)", "DATETIME", "DATE", "VARCHAR(30)"), 1, steps("'2020-01-01'", "'2020-01-02 10:00:00'", "'2020-01-03 23:59:59.75'")},
}

type steppedColumn struct {
	name string
	kind columnKind
	// typ is a position in the types of its kind, and origin the name that it had at the fork, if it is still that column.
	typ        int
	attributes string
	origin     string
}

func (c steppedColumn) declaration() string { return c.name + " " + c.kind.types[c.typ] + c.attributes }

// stepper makes up the steps of a schema.
type stepper struct {
	*rand.Rand
	key     string
	columns []steppedColumn
	names   int
	// onlyKnown leaves out the steps that are not known to keep values and keys.
	onlyKnown bool
	// These say what it has made up so far.
	inserts, drops, addsDefault, renumbers bool
}

func (s *stepper) newColumn() steppedColumn {
	s.names++
	return steppedColumn{name: fmt.Sprint("c", s.names), kind: columnKinds[s.IntN(len(columnKinds))]}
}

func (s *stepper) list(format func(steppedColumn) string) (list string) {
	for _, c := range s.columns {
		list += ", " + format(c)
	}
	return list
}

func columnName(c steppedColumn) string { return c.name }

func (s *stepper) create() string {
	return "CREATE TABLE t (id INT " + s.key + s.list(steppedColumn.declaration) + ")"
}

func (s *stepper) reload(key string, change func()) []string {
	selected := "SELECT " + key + s.list(columnName) + " FROM dump"
	change()
	return steps("CREATE TABLE dump LIKE t", "INSERT INTO dump SELECT * FROM t", "DROP TABLE t", s.create(), "INSERT INTO t "+selected, "DROP TABLE dump")
}

func (s *stepper) next() []string {
	at, fresh := s.IntN(len(s.columns)), s.newColumn()
	c, kinds := &s.columns[at], 16
	if s.onlyKnown {
		kinds = 7
	}
	switch old := c.name; s.IntN(kinds) {
	case 0:
		fresh.attributes = []string{"", " DEFAULT " + fresh.kind.values[0], " NOT NULL DEFAULT " + fresh.kind.values[1]}[s.IntN(3)]
		fresh.kind.widest = 0 // since a TEXT takes no such default
		s.columns, s.addsDefault = append(s.columns, fresh), s.addsDefault || strings.HasPrefix(fresh.attributes, " DEFAULT")
		return steps(alter("ADD " + fresh.declaration()))
	case 1:
		c.name = fresh.name
		return steps(alter("RENAME COLUMN " + old + " TO " + c.name))
	case 2:
		return steps(alter("ADD KEY " + fresh.name + " (id)"))
	case 3, 4:
		c.typ = max(c.typ, min(c.typ+1, c.kind.widest))
		return steps(alter("MODIFY " + c.declaration()))
	case 5:
		if len(s.columns) > 1 {
			s.columns, s.drops = slices.Delete(s.columns, at, at+1), true
			return steps(alter("DROP " + old))
		}
	case 6:
		return s.reload("id", func() {})
	case 7:
		s.renumbers = true
		return s.reload([]string{"id + 1", "7 - id", "id"}[s.IntN(3)], func() { c.name, c.origin = []string{old, fresh.name}[s.IntN(2)], "" })
	case 8:
		c.origin = ""
		return steps(alter("ADD tmp "+c.kind.types[c.typ]+c.attributes), "UPDATE t SET tmp = "+old, alter("DROP "+old), alter("RENAME COLUMN tmp TO "+old))
	case 9:
		again := *c
		s.columns = append(slices.Delete(s.columns, at, at+1), again)
		return steps(alter("ADD tmp INT"), alter("DROP "+old), alter("ADD "+again.declaration()), alter("DROP tmp"))
	case 10:
		return steps(alter("ADD n INT FIRST"), "UPDATE t SET n = 7 - id", alter("DROP id"), alter("CHANGE n id INT "+s.key))
	default:
		c.typ = s.IntN(len(c.kind.types))
		return steps(alter("MODIFY " + c.declaration()))
	}
	return nil
}

func (s *stepper) value(c steppedColumn) string {
	if s.IntN(4) == 0 {
		return "NULL"
	}
	return c.kind.values[s.IntN(len(c.kind.values))]
}

// write also gives the columns in which it may have put a value.
func (s *stepper) write(id int) (statement string, written []string) {
	switch c := s.columns[s.IntN(len(s.columns))]; s.IntN(5) {
	case 0:
		return fmt.Sprint("DELETE FROM t WHERE id = ", id), strings.Split(s.list(columnName), ", ")[1:]
	case 1:
		s.inserts = true
		return fmt.Sprintf("INSERT INTO t (id, %s) VALUES (%d, %s)", c.name, 20+id, s.value(c)), steps(c.name)
	default:
		return fmt.Sprintf("UPDATE t SET %s = %s WHERE id = %d", c.name, s.value(c), id), steps(c.name)
	}
}

// The oracle takes the rows of the branch edit through the very statements that main has run. Keys are not compared, since
// a new row keeps its own.
func TestAMergeEqualsTakingTheRowsThroughTheSameStepsOrClashes(t *testing.T) {
	server, seeds, tally := compattest.Ours(t), 300**mergeSeeds, map[string]int{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			conn := server.Fresh(t)
			defer conn.Close()
			tally[mergeAcrossSteps(t, conn, seed)]++
		})
	}
	if t.Log(tally); !t.Failed() && tally["merged"]+tally["clashed"]+tally["void"] == int(seeds) {
		assert.Greater(t, tally["merged"], int(seeds/3))
		assert.Greater(t, tally["clashed"], int(seeds/10))
	}
}

func mergeAcrossSteps(t *testing.T, conn compattest.Conn, seed uint64) (outcome string) {
	s := &stepper{Rand: rand.New(rand.NewPCG(seed, 7)), onlyKnown: seed%3 == 0}
	s.key = []string{"PRIMARY KEY", "PRIMARY KEY", "NOT NULL UNIQUE"}[s.IntN(3)]
	var story, written []string
	try := func(statements ...string) bool {
		return !slices.ContainsFunc(statements, func(statement string) bool {
			answer := conn.Ask(statement)
			story = append(story, statement+" -- "+answer)
			return strings.HasPrefix(answer, "error")
		})
	}
	must := func(statements ...string) { require.True(t, try(statements...), strings.Join(story, "\n")) }
	for range 2 + s.IntN(2) {
		c := s.newColumn()
		c.origin = c.name
		s.columns = append(s.columns, c)
	}
	must(s.create())
	for id := 1; id <= 6; id++ {
		must(fmt.Sprintf("INSERT INTO t VALUES (%d%s)", id, s.list(s.value)))
	}
	must("CALL dolt_tag('fork')", "CALL dolt_branch('work')", "CALL dolt_checkout('-b', 'edit')", "CREATE TABLE apart (id INT)")
	for _, id := range s.Perm(6)[:1+s.IntN(2)] {
		statement, columns := s.write(1 + id)
		written = append(written, columns...)
		must(statement)
	}
	var migration [][]string
	for range 1 + s.IntN(4) {
		migration = append(migration, s.next())
	}
	shared := max(0, s.IntN(3*len(migration))-2*len(migration)+1)
	if s.renumbers {
		shared = 0 // or else a row that one side deleted is a new row of the other
	}
	must("CALL dolt_checkout('work')")
	if !try(slices.Concat(migration...)...) || !try("CALL dolt_checkout('-b', 'oracle', 'edit')") || !try(slices.Concat(migration...)...) {
		return "void"
	}
	names := s.list(columnName)[2:]
	sorted := func() []string {
		return slices.Sorted(slices.Values(strings.Split(conn.Ask("SELECT "+names+" FROM t"), "; ")))
	}
	want := sorted()
	must("CALL dolt_checkout('edit')")
	must(slices.Concat(migration[:shared]...)...)
	must("CALL dolt_checkout('main')", "CREATE TABLE own (id INT)",
		"CALL "+[]string{"dolt_reset('--hard', 'work')", "dolt_merge('work')", "dolt_merge('work', '--squash')"}[s.IntN(3)])
	ways := [][]string{{"main", "dolt_merge('edit')"}, {"edit", "dolt_merge('main')"}, {"main", "dolt_cherry_pick('fork..edit')"}}
	way := ways[s.IntN(len(ways))]
	if !try("CALL dolt_checkout('"+way[0]+"')", "CALL "+way[1]) {
		require.Contains(t, story[len(story)-1], "merge refused", strings.Join(story, "\n"))
		isDropped := func(name string) bool {
			return !slices.ContainsFunc(s.columns, func(c steppedColumn) bool { return c.origin == name })
		}
		// A new row's NULL in a dropped column is a value too, if a new column's default could take its place.
		mayFillNull := s.inserts && s.drops && s.addsDefault
		isEveryday := s.onlyKnown && shared%len(migration) == 0 && !mayFillNull && !slices.ContainsFunc(written, isDropped)
		require.False(t, isEveryday, strings.Join(story, "\n"))
		return "clashed"
	}
	require.Equal(t, want, sorted(), strings.Join(story, "\n"))
	return "merged"
}
