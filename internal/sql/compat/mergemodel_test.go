package compat_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var mergeSeeds = flag.Uint64("merge-seeds", 1, "how many times the usual number of random histories to merge")

// modelColumn is known by its id, whatever becomes of its name and its tag.
type modelColumn struct {
	id           int
	name, preset string
}

type (
	// modelRow has the values by the ids of their columns.
	modelRow   map[int]string
	modelTable struct {
		name    string
		columns []modelColumn
		rows    map[string]modelRow
	}
	modelCommit struct {
		modelTable
		hash      string
		parent    *modelCommit
		isMerge   bool
		ancestors map[*modelCommit]bool
	}
)

func (t modelTable) columnList() string {
	list := "id"
	for _, column := range t.columns {
		list += ", " + column.name
	}
	return list
}

// mergeModel makes a random history of one table on several branches, and knows what each merge in it must give.
type mergeModel struct {
	*testing.T
	*rand.Rand
	conn    compattest.Conn
	story   []string
	heads   map[string]*modelCommit
	commits map[string]*modelCommit
	branch  string
	// starts has each column's first default, and givers the commits that gave each name to a column.
	starts []string
	givers map[string][]*modelCommit
	// copied has the ids of the columns that a copy has replaced. If statesCopies is set, a clash that names one gets its flag.
	copied       map[int]bool
	statesCopies bool
}

func newMergeModel(t *testing.T, server *compattest.Server, seed uint64) *mergeModel {
	m := &mergeModel{
		T: t, Rand: rand.New(rand.NewPCG(seed, 1)), conn: server.Fresh(t), branch: "main", starts: []string{"NULL", "NULL", "NULL"},
		heads: map[string]*modelCommit{}, commits: map[string]*modelCommit{}, givers: map[string][]*modelCommit{},
		copied: map[int]bool{},
	}
	m.run("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT)", "INSERT INTO t VALUES (0, 1, 2, 3), (1, 4, 5, 6), (2, 7, 8, 9)")
	m.note(modelTable{name: "t", columns: []modelColumn{{0, "a", "NULL"}, {1, "b", "NULL"}, {2, "c", "NULL"}}})
	return m
}

func (m *mergeModel) String() string { return strings.Join(m.story, ";\n") }

func (m *mergeModel) ask(statement string) string {
	m.story = append(m.story, statement)
	return m.conn.Ask(statement)
}

func (m *mergeModel) run(statements ...string) {
	for _, statement := range statements {
		require.NotContains(m, m.ask(statement), "error", "%v", m)
	}
}

func (m *mergeModel) head() *modelCommit { return m.heads[m.branch] }

func (m *mergeModel) use(branch string) {
	m.branch = branch
	m.run("USE `db/" + branch + "`")
}

func (m *mergeModel) fork(branch string) {
	m.run("CALL dolt_branch('-f', '" + branch + "')")
	m.heads[branch] = m.head()
}

// note reads the rows of the branch's head, which has the name and the columns of a table.
func (m *mergeModel) note(table modelTable, merged ...*modelCommit) {
	c := &modelCommit{modelTable: table, hash: m.conn.Ask("SELECT hashof('HEAD')"), parent: m.head(), isMerge: merged != nil}
	c.rows, c.ancestors = map[string]modelRow{}, map[*modelCommit]bool{c: true}
	answer := m.conn.Ask("SELECT " + table.columnList() + " FROM " + table.name)
	require.NotContains(m, answer, "error", "%v", m)
	require.Len(m, strings.Split(m.conn.Ask("SHOW COLUMNS FROM "+table.name), ";"), 1+len(table.columns), "%v", m)
	for row := range strings.FieldsSeq(strings.ReplaceAll(answer, ";", "")) {
		values := strings.Split(row, ",")
		c.rows[values[0]] = modelRow{}
		for i, column := range table.columns {
			c.rows[values[0]][column.id] = values[1+i]
		}
	}
	for _, parent := range append(merged, c.parent) {
		if parent != nil {
			maps.Copy(c.ancestors, parent.ancestors)
		}
	}
	if m.commits[c.hash] == nil {
		m.commits[c.hash] = c
	}
	m.heads[m.branch] = m.commits[c.hash]
	m.story = append(m.story, "-- "+c.hash)
}

func (m *mergeModel) value() string {
	return []string{"NULL", "7", strconv.Itoa(100 + m.IntN(900))}[min(m.IntN(6), 2)]
}

func (m *mergeModel) edit() {
	t, id := m.head().modelTable, strconv.Itoa(m.IntN(8))
	switch {
	case t.rows[id] == nil:
		for range t.columns {
			id += ", " + m.value()
		}
		m.run("INSERT INTO " + t.name + " (" + t.columnList() + ") VALUES (" + id + ")")
	case m.IntN(4) == 0:
		m.run("DELETE FROM " + t.name + " WHERE id = " + id)
	default:
		m.run(fmt.Sprintf("UPDATE %s SET %s = %s WHERE id = %s", t.name, t.columns[m.IntN(len(t.columns))].name, m.value(), id))
	}
	m.note(t)
}

// freeName may have been a column's, but not on another line of history, where the two would count as added alike.
func (m *mergeModel) freeName() string {
	for _, i := range m.Perm(5) {
		name := "abcde"[i : i+1]
		if !slices.ContainsFunc(m.head().columns, func(c modelColumn) bool { return c.name == name }) &&
			!slices.ContainsFunc(m.givers[name], func(c *modelCommit) bool { return !m.head().ancestors[c] }) {
			return name
		}
	}
	return "n" + strconv.Itoa(len(m.story))
}

// migrate changes the table in a way that keeps all its values.
func (m *mergeModel) migrate() {
	t := m.head().modelTable
	t.columns = slices.Clone(t.columns)
	at, name, alter := m.IntN(len(t.columns)), m.freeName(), "ALTER TABLE "+t.name+" "
	c := t.columns[at]
	switch m.IntN(8) {
	case 0:
		c = modelColumn{len(m.starts), name, m.value()}
		m.run(alter + "ADD " + name + " INT DEFAULT " + c.preset)
		t.columns, m.starts = append(t.columns, c), append(m.starts, c.preset)
	case 1, 2:
		m.run(alter + "RENAME COLUMN " + c.name + " TO " + name)
		t.columns[at].name = name
	case 3:
		t.columns[at].preset = m.value()
		m.run(alter + "MODIFY " + c.name + " INT DEFAULT " + t.columns[at].preset)
	case 4, 5:
		m.run(alter+"ADD tmp INT DEFAULT "+c.preset, "UPDATE "+t.name+" SET tmp = "+c.name, alter+"DROP "+c.name,
			alter+"RENAME COLUMN tmp TO "+c.name)
		t.columns, m.copied[c.id] = append(slices.Delete(t.columns, at, at+1), c), true
	default:
		definition := "id INT PRIMARY KEY"
		for _, column := range t.columns {
			definition += ", " + column.name + " INT DEFAULT " + column.preset
		}
		m.run("CREATE TABLE dump AS SELECT * FROM "+t.name, "DROP TABLE "+t.name, "CREATE TABLE "+t.name+" ("+definition+")",
			"INSERT INTO "+t.name+" SELECT "+t.columnList()+" FROM dump", "DROP TABLE dump")
	}
	m.note(t)
	if slices.ContainsFunc(t.columns, func(c modelColumn) bool { return c.name == name }) {
		m.givers[name] = append(m.givers[name], m.head())
	}
}

// drop takes a column away, or gives its name at once to a new one. No other gets that name.
func (m *mergeModel) drop() {
	t := m.head().modelTable
	at := m.IntN(len(t.columns))
	c := t.columns[at]
	m.run("ALTER TABLE " + t.name + " DROP " + c.name)
	if t.columns = slices.Delete(slices.Clone(t.columns), at, at+1); len(t.columns) == 0 || m.IntN(2) == 0 {
		again := modelColumn{len(m.starts), c.name, strconv.Itoa(1000 + len(m.starts))}
		if slices.Contains(m.givers[c.name], nil) {
			again.name = "n" + strconv.Itoa(len(m.story))
		}
		m.run("ALTER TABLE " + t.name + " ADD " + again.name + " INT DEFAULT " + again.preset)
		t.columns, m.starts = append(t.columns, again), append(m.starts, again.preset)
	}
	for _, commit := range m.commits {
		for _, earlier := range commit.columns {
			if earlier.id == c.id {
				m.givers[earlier.name] = []*modelCommit{nil}
			}
		}
	}
	m.note(t)
}

func (m *mergeModel) renameTable(name string) {
	t := m.head().modelTable
	m.run("RENAME TABLE " + t.name + " TO " + name)
	t.name = name
	m.note(t)
}

func pickChanged[T any](base, ours, theirs T, equal func(a, b T) bool) (_ T, ok bool) {
	if equal(ours, base) {
		return theirs, true
	}
	return ours, equal(theirs, base) || equal(theirs, ours)
}

func equalTexts(a, b string) bool { return a == b }

// mergedColumns takes the presence, the name and the default of each column from the side that changed it.
func (m *mergeModel) mergedColumns(base, ours, theirs []modelColumn) (merged []modelColumn, ok bool) {
	if merged, ok = pickChanged(base, ours, theirs, slices.Equal); ok {
		return merged, true
	}
	merged = nil
	for _, c := range slices.Concat(ours, theirs) {
		var versions [3]modelColumn // zero where a side lacks it
		for i, side := range [][]modelColumn{base, ours, theirs} {
			if at := slices.IndexFunc(side, func(own modelColumn) bool { return own.id == c.id }); at >= 0 {
				versions[i] = side[at]
			}
		}
		if versions[0].name == "" && versions[1].name != "" && versions[2].name != "" {
			versions[0] = modelColumn{id: c.id, preset: m.starts[c.id]}
		}
		name, nameOK := pickChanged(versions[0].name, versions[1].name, versions[2].name, equalTexts)
		preset, presetOK := pickChanged(versions[0].preset, versions[1].preset, versions[2].preset, equalTexts)
		if c.name, c.preset = name, preset; !nameOK || !presetOK {
			return nil, false
		} else if name != "" && !slices.Contains(merged, c) {
			merged = append(merged, c)
		}
	}
	return merged, true
}

// merged gives the result of a merge, unless it must clash.
func (m *mergeModel) merged(base, ours, theirs modelTable) (result modelTable, ok bool) {
	result.name, _ = pickChanged(base.name, ours.name, theirs.name, equalTexts)
	if result.columns, ok = m.mergedColumns(base.columns, ours.columns, theirs.columns); !ok {
		return result, false
	}
	result.rows = map[string]modelRow{}
	for id := range 8 {
		key := strconv.Itoa(id)
		row, ok := m.mergedRow(result.columns, [3]modelRow{base.rows[key], ours.rows[key], theirs.rows[key]})
		if !ok {
			return result, false
		} else if row != nil {
			result.rows[key] = row
		}
	}
	return result, true
}

func (m *mergeModel) mergedRow(columns []modelColumn, stored [3]modelRow) (row modelRow, ok bool) {
	var sides [3]modelRow
	for i, side := range stored {
		if side == nil {
			continue
		}
		sides[i] = modelRow{}
		for _, c := range columns {
			if sides[i][c.id] = side[c.id]; side[c.id] == "" && stored[0] != nil {
				sides[i][c.id] = m.starts[c.id]
			} else if side[c.id] == "" {
				sides[i][c.id] = c.preset
			}
		}
		for id, was := range stored[0] {
			isWrittenAgain := func(c modelColumn) bool { return stored[0][c.id] == "" && stored[3-i][c.id] == side[id] }
			if sides[i][id] == "" && side[id] != "" && side[id] != was && !slices.ContainsFunc(columns, isWrittenAgain) {
				return nil, false
			}
		}
	}
	if sides[0] == nil || sides[1] == nil || sides[2] == nil {
		return pickChanged(sides[0], sides[1], sides[2], maps.Equal)
	}
	row = modelRow{}
	for _, c := range columns {
		if row[c.id], ok = pickChanged(sides[0][c.id], sides[1][c.id], sides[2][c.id], equalTexts); !ok {
			return nil, false
		}
	}
	return row, true
}

// bring runs a call that merges. It may be refused, but must otherwise give the model's rows.
func (m *mergeModel) bring(call string, base, theirs *modelCommit, parents ...*modelCommit) (succeeded bool) {
	want, ok := m.merged(base.modelTable, m.head().modelTable, theirs.modelTable)
	answer := m.ask(call)
	if m.statesCopies && strings.Contains(answer, "--column=") {
		answer = m.ask(strings.TrimSuffix(call, ")") + m.flagsOfCopies(base.columns, want) + ")")
	}
	if strings.Contains(answer, "merge refused") {
		m.story = append(m.story, "-- "+answer)
		return false
	} else if !strings.Contains(answer, "nothing to commit") {
		require.NotRegexp(m, "^error", answer, "%v", m) // a hash may spell that word too
	}
	require.True(m, ok, "it met no clash:\n%v", m)
	m.note(want, parents...)
	require.Equal(m, want.rows, m.head().rows, "%v", m)
	return true
}

// flagsOfCopies has none for a column that has only been renamed, retyped or loaded again.
func (m *mergeModel) flagsOfCopies(base []modelColumn, result modelTable) (flags string) {
	for _, old := range base {
		if at := slices.IndexFunc(result.columns, func(c modelColumn) bool { return c.id == old.id }); m.copied[old.id] {
			flags += fmt.Sprintf(", '--column=%s.%s=%s'", result.name, old.name, result.columns[at].name)
		}
	}
	return flags
}

// base is nil if there are several.
func (m *mergeModel) base(theirs *modelCommit) *modelCommit {
	common := maps.Clone(theirs.ancestors)
	maps.DeleteFunc(common, func(c *modelCommit, _ bool) bool { return !m.head().ancestors[c] })
	for c := range common {
		if len(c.ancestors) == len(common) {
			return c
		}
	}
	return nil
}

func (m *mergeModel) merge(branch string, squash bool) bool {
	theirs := m.heads[branch]
	if base := m.base(theirs); base != nil && squash {
		return m.bring("CALL dolt_merge('--squash', '"+branch+"')", base, theirs)
	} else if base != nil {
		return m.bring("CALL dolt_merge('"+branch+"')", base, theirs, theirs)
	}
	return false
}

// pick repeats or undoes a recent step of a branch.
func (m *mergeModel) pick(branch string, undo bool) {
	c := m.heads[branch]
	for c.parent != nil && (c.isMerge || m.IntN(2) == 0) {
		c = c.parent
	}
	if c.parent != nil && undo {
		m.bring("CALL dolt_revert('"+c.parent.hash+".."+c.hash+"')", c, c.parent)
	} else if c.parent != nil {
		m.bring("CALL dolt_cherry_pick('"+c.parent.hash+".."+c.hash+"')", c.parent, c)
	}
}

func eachMergeModel(t *testing.T, seeds uint64, run func(m *mergeModel)) {
	server := compattest.Ours(t)
	for seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { run(newMergeModel(t, server, seed)) })
	}
}

func TestEditsMergeAcrossRandomMigrationsThatKeepAllValues(t *testing.T) {
	eachMergeModel(t, 60, func(m *mergeModel) {
		for range m.IntN(4) {
			m.migrate()
		}
		m.fork("edit")
		clear(m.copied)
		m.statesCopies = true
		for round := range 1 + m.IntN(3) {
			m.fork("work")
			m.use([]string{"main", "work", "work"}[m.IntN(3)])
			for range 1 + m.IntN(4) {
				m.migrate()
			}
			m.use("main")
			m.run(fmt.Sprintf("CREATE TABLE other%d (id INT)", round))
			m.note(m.head().modelTable)
			require.True(m, m.merge("work", m.IntN(2) == 0), "%v", m)
		}
		if m.use("edit"); m.IntN(3) == 0 {
			for _, branch := range []string{"main", "edit"} {
				m.use(branch)
				m.renameTable("u")
			}
		}
		for range 6 {
			m.edit()
		}
		sides := [][]string{{"main", "edit"}, {"edit", "main"}}[m.IntN(2)]
		m.use(sides[0])
		require.True(m, m.merge(sides[1], false), "%v", m)
	})
}

func TestRandomMergesPicksAndRevertsGiveTheModelsRowsOrClash(t *testing.T) {
	eachMergeModel(t, 60**mergeSeeds, func(m *mergeModel) {
		m.fork("x")
		m.fork("y")
		anyBranch := func() string { return []string{"main", "x", "y"}[m.IntN(3)] }
		for range 40 {
			m.use(anyBranch())
			switch n := m.IntN(25); {
			case n < 3:
				m.migrate()
			case n < 4:
				m.drop()
			case n < 13:
				m.edit()
			case n < 21:
				m.merge(anyBranch(), n == 20)
			case n < 23:
				m.pick(anyBranch(), false)
			default:
				m.pick(m.branch, true)
			}
		}
	})
}
