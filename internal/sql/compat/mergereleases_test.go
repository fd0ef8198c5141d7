package compat_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// misleadingFlag gives a message that looks as if it told merges something, and is false.
func (m *mergeModel) misleadingFlag() string {
	columns := m.head().columns
	a, b := columns[m.IntN(len(columns))].name, columns[m.IntN(len(columns))].name
	messages := []string{
		`Revert "Close the road"`, `Revert "Revert \\"that\\""`, "Plain\n\nReverts: \"that\"", "Publication",
		fmt.Sprintf("Notes\n\nCarried over: column %q of table \"t\" from %q\nCarried over: column %[2]q of table \"t\" from %[1]q", a, b),
		fmt.Sprintf("Revert \"x\"\n\nBrought back: column %q of table \"t\" from before \"0\" others", a),
		fmt.Sprintf("Notes\n\nFirst default: column %q of table \"t\" had \"7\"", a),
		m.conn.Ask("SELECT message FROM dolt_log('out') WHERE message LIKE '%stamp%' ORDER BY commit_order LIMIT 1"),
	}
	return "'-m', '" + cmp.Or(strings.ReplaceAll(messages[m.IntN(len(messages))], "'", ""), "Plain") + "'"
}

// reword amends the head, unless another branch has that.
func (m *mergeModel) reword() {
	old := m.head()
	for branch, head := range m.heads {
		if old.isMerge || branch != m.branch && head.ancestors[old] {
			return
		}
	}
	if old.parent == nil || m.conn.Ask("SELECT hashof('HEAD~')") != old.parent.hash {
		return
	}
	m.run(fmt.Sprintf("CALL dolt_commit('--amend', '--author', 'Ann %d <ann@example.com>', %s)", len(m.story), m.misleadingFlag()))
	delete(m.commits, old.hash)
	old.hash = m.conn.Ask("SELECT hashof('HEAD')")
	m.commits[old.hash] = old
}

// publish gives the branch out the state of a recent commit of another, or of its own.
func (m *mergeModel) publish(branch string) {
	source := m.heads[branch]
	for source.parent != nil && m.IntN(3) == 0 {
		source = source.parent
	}
	m.use("out")
	before := m.head().hash
	m.run("CALL relaychain_publish('" + source.hash + "', 'out', '--tables=t,dump', " + m.misleadingFlag() + ")")
	if m.conn.Ask("SELECT hashof('HEAD')") != before {
		m.note(source.modelTable)
	}
}

func TestRandomPublicationsAndMisleadingMessagesGiveTheModelsRowsOrClash(t *testing.T) {
	merged := 0
	eachMergeModel(t, 60**mergeSeeds, func(m *mergeModel) {
		m.run("CREATE TABLE dump (id INT)")
		if m.IntN(3) == 0 {
			m.run("DROP TABLE dump")
			m.note(m.head().modelTable)
			m.fork("out")
			m.use("out")
		} else {
			first := m.head().modelTable
			m.run("CALL relaychain_publish('main', 'out')", "DROP TABLE dump", "DROP TABLE `db/out`.dump")
			m.note(first)
			m.use("out")
			m.note(first)
		}
		m.fork("x")
		m.fork("y")
		anyBranch := func() string { return slices.Sorted(maps.Keys(m.heads))[m.IntN(len(m.heads))] }
		for range 50 {
			switch n := m.IntN(30); {
			case n < 4:
				m.use("main")
				m.migrate()
			case n < 7:
				m.use("main")
				m.drop()
			case n < 12:
				m.publish([]string{"main", "main", "main", "out"}[m.IntN(4)])
			case n < 18:
				m.use(anyBranch())
				m.edit()
			case n < 20:
				m.reword()
			case n < 25:
				if m.use(anyBranch()); m.branch != "main" && m.merge([]string{"out", "x", "y"}[m.IntN(3)], n == 24) {
					merged++
				}
			case n < 28:
				m.use(anyBranch())
				m.pick(anyBranch(), false)
			default:
				m.pick(m.branch, true)
			}
		}
	})
	require.Greater(t, merged, 200)
}
