package compat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// speltColumn has only values whose hundreds are its meaning, so a value shows where it belongs.
type speltColumn struct {
	meaning int
	name    string
}

type speltColumns []speltColumn

func (c speltColumns) join(format func(speltColumn) string) string {
	var parts []string
	for _, column := range c {
		parts = append(parts, format(column))
	}
	return strings.Join(parts, ", ")
}

func (c speltColumns) names() string { return c.join(func(c speltColumn) string { return c.name }) }

// nameOf gives "" if no column has the meaning.
func (c speltColumns) nameOf(meaning int) string {
	if at := slices.IndexFunc(c, func(c speltColumn) bool { return c.meaning == meaning }); at >= 0 {
		return c[at].name
	}
	return ""
}

// migrator writes random migrations of the table t.
type migrator struct {
	*rand.Rand
	// key follows the type of id.
	key      string
	branch   string
	columns  speltColumns
	meanings int
	// past has the columns before each migration. The branch main-k0 marks the first, and so on.
	past  []speltColumns
	story []string
}

func (m *migrator) create(table string) string {
	return fmt.Sprintf("CREATE TABLE %s (id INT %s, %s)", table, m.key, m.columns.join(func(c speltColumn) string { return c.name + " INT" }))
}

// migrate adds one to the story, which comes directly, by a merge or by a squash, or else a revert of the last few.
func (m *migrator) migrate() {
	count := len(m.past)
	m.story, m.past = append(m.story, fmt.Sprintf("CALL dolt_branch('%s-k%d')", m.branch, count)), append(m.past, slices.Clone(m.columns))
	switch route := m.IntN(7); {
	case route == 0 && count > 0:
		back := count - 1 - m.IntN(min(count, 3))
		m.story, m.columns = append(m.story, fmt.Sprintf("CALL dolt_revert('%s-k%d..HEAD', '--allow-empty')", m.branch, back)), slices.Clone(m.past[back])
	case route < 3:
		merge := fmt.Sprintf("CALL dolt_merge('%s-w%d', '%s')", m.branch, count, []string{"--no-ff", "--squash"}[route%2])
		m.story = slices.Concat(m.story, steps(fmt.Sprintf("CALL dolt_checkout('-b', '%s-w%d')", m.branch, count)), m.statements(),
			steps("CALL dolt_checkout('"+m.branch+"')"), steps(fmt.Sprintf("CREATE TABLE %s%d (id INT)", m.branch, count))[:m.IntN(2)], steps(merge))
	default:
		m.story = append(m.story, m.statements()...)
	}
}

func (m *migrator) statements() []string {
	const alter = "ALTER TABLE t "
	rename := func(from, to string) string { return alter + "RENAME COLUMN " + from + " TO " + to }
	unused := slices.DeleteFunc(steps("a", "b", "c", "d", "e"), func(name string) bool { return strings.Contains(m.columns.names(), name) })
	at, free := m.IntN(len(m.columns)), unused[m.IntN(len(unused))]
	name := m.columns[at].name
	switch kind := m.IntN(12); {
	case kind < 2 && len(m.columns) < 4:
		m.meanings++
		m.columns = append(m.columns, speltColumn{m.meanings, free})
		return steps(alter+"ADD "+free+" INT", fmt.Sprintf("UPDATE t SET %s = %d00 + id WHERE id < 4", free, m.meanings))[:1+kind]
	case kind < 4 && len(m.columns) > 1:
		m.columns = slices.Delete(m.columns, at, at+1)
		return steps(alter + "DROP " + name)
	case kind == 4 && at > 0:
		other := m.columns[at-1].name
		m.columns[at].name, m.columns[at-1].name = other, name
		return steps(rename(name, "tmp"), rename(other, name), rename("tmp", other))
	case kind == 5:
		return rebuilt(name)
	case kind == 6:
		return copiedAside(name)
	case kind == 7:
		m.columns[at].name = free
		return steps(alter+"ADD "+free+" INT AFTER "+name, "UPDATE t SET "+free+" = "+name, alter+"DROP "+name)
	case kind < 10:
		if kind == 9 {
			m.columns[at].name = free
		}
		return steps(m.create("dump"), "INSERT INTO dump SELECT * FROM t", "DROP TABLE t", m.create("t"), "INSERT INTO t SELECT * FROM dump",
			"DROP TABLE dump")
	}
	m.columns[at].name = free
	return steps(rename(name, free))
}

// olderWrite is a statement on a branch from before the migrations, which gives some columns of one row a value.
type olderWrite struct {
	branch, statement string
	id                int
	columns           speltColumns
}

// want gives the row in later columns.
func (w olderWrite) want(columns speltColumns) string {
	return strings.ReplaceAll(columns.join(func(c speltColumn) string {
		if w.columns.nameOf(c.meaning) == "" {
			return "NULL"
		}
		return strconv.Itoa(c.meaning*100 + 9)
	}), " ", "")
}

// newMigrator also gives the columns at the fork, and the writes that follow it. Row 4 has only NULLs, as may some columns.
func newMigrator(seed uint64) (m *migrator, forked speltColumns, writes []olderWrite) {
	m = &migrator{Rand: rand.New(rand.NewPCG(seed, 3)), columns: speltColumns{{1, "a"}, {2, "b"}, {3, "c"}}, meanings: 3, branch: "main"}
	m.key = []string{"PRIMARY KEY", "PRIMARY KEY", "NOT NULL UNIQUE"}[m.IntN(3)]
	m.story = steps(m.create("t"), "INSERT INTO t (id) VALUES (1), (2), (3), (4)")
	for _, c := range m.columns {
		if m.IntN(5) > 0 {
			m.story = append(m.story, fmt.Sprintf("UPDATE t SET %s = %d00 + id WHERE id < 4", c.name, c.meaning))
		}
	}
	for range m.IntN(3) {
		m.migrate()
	}
	forked = slices.Clone(m.columns)
	edited, values := forked[m.IntN(len(forked))], forked.join(func(c speltColumn) string { return strconv.Itoa(c.meaning*100 + 9) })
	writes = []olderWrite{
		{"added", "INSERT INTO `db/added`.t VALUES (9, " + values + ")", 9, forked},
		{"later", "INSERT INTO `db/later`.t VALUES (8, " + values + ")", 8, forked},
		{"edit", fmt.Sprintf("UPDATE `db/edit`.t SET %s = %d09 WHERE id = 4", edited.name, edited.meaning), 4, speltColumns{edited}},
	}
	for i, w := range writes {
		m.story = append(m.story, fmt.Sprintf("CALL dolt_branch('%s', '%s')", w.branch, []string{"main", "added", "main"}[i]), w.statement)
	}
	for range 1 + m.IntN(4) {
		m.migrate()
	}
	return m, forked, writes
}

func TestNoValueIsLostOrMisplacedAcrossRandomMigrations(t *testing.T) {
	seeds := 120 * int(*mergeSeeds)
	server := compattest.Ours(t)
	var merged, stated int
	for seed := range uint64(seeds) {
		m, forked, writes := newMigrator(seed)
		conn := server.Fresh(t)
		conn.Must(t, m.story...)
		truth := forked.join(func(c speltColumn) string { return "'--column=t." + c.name + "=" + m.columns.nameOf(c.meaning) + "'" })
		for _, w := range writes {
			way := [][2]string{
				{"main", "merge('" + w.branch + "'"},
				{"main", "cherry_pick('" + w.branch + "'"},
				{w.branch, "merge('main'"},
				{w.branch, "merge('main', '--squash'"},
			}[m.IntN(4)]
			if w.branch == "later" { // which gets the migrations at second hand
				way = [2]string{"with-added", "merge('later'"}
			}
			conn.Must(t, fmt.Sprintf("CALL dolt_checkout('-b', 'with-%s', '%s')", w.branch, way[0]))
			call := "CALL dolt_" + way[1]
			m.story = append(m.story, "on "+way[0]+", "+call+")")
			answer := conn.Ask(call + ")")
			story := fmt.Sprintf("seed %d: %s: %s", seed, strings.Join(m.story, "; "), answer)
			isOfDropped := w.branch == "edit" && m.columns.nameOf(w.columns[0].meaning) == ""
			if strings.Contains(answer, "--column=") {
				answer = conn.Ask(call + ", " + truth + ")")
				story += "; with " + truth + ": " + answer
				stated++
			} else if !strings.HasPrefix(answer, "error") {
				merged++
			}
			if isOfDropped {
				assert.Contains(t, answer, "merge refused", story)
			} else if assert.NotRegexp(t, "^error", answer, story) {
				assert.Equal(t, w.want(m.columns), conn.Ask(fmt.Sprintf("SELECT %s FROM t WHERE id = %d", m.columns.names(), w.id)), story)
			}
		}
		conn.Close()
	}
	t.Logf("of %d, %d merged by themselves, and %d named --column", 3*seeds, merged, stated)
	require.Greater(t, merged, seeds/2)
	require.Greater(t, stated, seeds/4)
}
