package undo

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// undoAfter undoes all of atlas to a position, with rival between the plan and its entry.
func undoAfter(t *testing.T, node *repotest.Node, to reflog.Position, rival func()) {
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		rival()
		return nil
	}})
	_, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", Position: to, Apply: true})
	require.NoError(t, err)
}

func setProperty(t *testing.T, node *repotest.Node, p property.Property, text string) {
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	old, err := p.Read(t.Context(), view, "atlas")
	require.NoError(t, err)
	update, err := p.Change(t.Context(), stage, old, text)
	require.NoError(t, err)
	_, err = node.Submit(t.Context(), &reflog.Proposal{Database: "atlas", Updates: []reflog.Update{update}}, stage)
	require.NoError(t, err)
}

func drop(t *testing.T, node *repotest.Node, database string) {
	_, err := node.Submit(t.Context(), &reflog.Proposal{Database: database, Scope: reflog.DropDatabase}, nil)
	require.NoError(t, err)
}

func TestAnUndoTakesACopyThatWasMadeJustBeforeIt(t *testing.T) {
	node := newNode(t)
	good, _ := remotetest.Refs(t, node, "atlas")
	point(t, node, "bad")
	undoAfter(t, node, 1, func() { point(t, node, "copy") })
	refs, _ := remotetest.Refs(t, node, "atlas")
	assert.Equal(t, good, refs)
}

func TestAnUndoLeavesADefaultBranch(t *testing.T) {
	node := newNode(t)
	point(t, node, "next")
	undoAfter(t, node, 1, func() { setProperty(t, node, property.DefaultBranch, "next") })
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	current, err := defaultbranch.Find(t.Context(), view, "atlas")
	require.NoError(t, err)
	assert.True(t, current.Exists())
	assert.Equal(t, "refs/heads/main", current.Name)
}

func TestAnUndoGoesBackPastAnotherSpelling(t *testing.T) {
	for spelling, droppedAgain := range map[string]bool{"atlas": true, "Atlas": false} {
		node := newNode(t)
		good, _ := remotetest.Refs(t, node, "atlas")
		drop(t, node, "atlas")
		remotetest.Set(t, node, "Atlas", func(chunk.ReadWriter) map[string]chunk.Addr {
			return map[string]chunk.Addr{"refs/heads/other": good["refs/heads/main"]}
		})
		if droppedAgain {
			drop(t, node, "Atlas")
		}
		undoAfter(t, node, 1, func() {})
		refs, _ := remotetest.Refs(t, node, spelling)
		assert.Equal(t, good, refs)
	}
}

func TestADatabaseComesBackWithTheLastCeilingsOfItsCounters(t *testing.T) {
	const ceiling = property.Property(reflog.PropertyPrefix + "auto-increment/t")
	for _, pattern := range []access.Pattern{"atlas", "atlas/main"} {
		node := newNode(t)
		setProperty(t, node, ceiling, "100")
		setProperty(t, node, ceiling, "200")
		drop(t, node, "atlas")
		_, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: pattern, Position: 2, Apply: true})
		require.NoError(t, err)
		assert.Equal(t, "200", textOf(t, node, ceiling), pattern)
	}
}

func textOf(t *testing.T, node repo.Node, p property.Property) string {
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	value, err := p.Read(t.Context(), view, "atlas")
	require.NoError(t, err)
	return value.Text
}

// addTable gives a branch a table named "content".
func addTable(t *testing.T, node repo.Node, branch, rows string) {
	remotetest.Set(t, node, "atlas", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		return map[string]chunk.Addr{"refs/heads/" + branch: dolttest.Commit(t, stage, rows)}
	})
}

func TestNoCeilingComesBackOverANewTable(t *testing.T) {
	const ceiling = property.Property(property.CounterPrefix + "/content")
	for _, pattern := range []access.Pattern{"atlas", "atlas/edit"} {
		for _, isMadeAgain := range []bool{false, true} {
			node, left := newNode(t), "100"
			addTable(t, node, "edit", "old")
			setProperty(t, node, ceiling, "100")
			point(t, node, "edit")
			setProperty(t, node, ceiling, "")
			if isMadeAgain {
				addTable(t, node, "edit", "new")
				addTable(t, node, "later", "new")
			}
			if isMadeAgain && pattern != "atlas" { // the new table stays on the later branch
				left = ""
			}
			_, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: pattern, Position: 3, Apply: true})
			require.NoError(t, err)
			assert.Equal(t, left, textOf(t, node, ceiling), pattern)
		}
	}
}

func TestAnUndoOfOneUsersChangeLeavesANewTableWithoutTheOldCeiling(t *testing.T) {
	const ceiling = property.Property(property.CounterPrefix + "/content")
	node := newNode(t)
	setProperty(t, node, ceiling, "100")
	setProperty(t, node, ceiling, "")
	addTable(t, node, "main", "new")
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	main, err := view.Ref(reflog.Ref{Database: "atlas", Name: "refs/heads/main"})
	require.NoError(t, err)
	junk := reflog.Update{Name: "refs/heads/junk", Target: main.Target}
	_, err = node.Submit(t.Context(), &reflog.Proposal{Author: reflog.Author{Name: "bot"}, Database: "atlas", Updates: []reflog.Update{junk}}, nil)
	require.NoError(t, err)
	plan, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", By: "bot", Position: 2, Apply: true})
	require.NoError(t, err)
	require.Len(t, plan.Steps, 1)
	assert.Empty(t, textOf(t, node, ceiling))
}

func TestACountersGapsComeBackOnlyWithTheCeilingThatTheyWentWith(t *testing.T) {
	const ceiling, gaps = property.Property(property.CounterPrefix + "/content"), property.Property(property.CounterPrefix + "-gaps/content")
	for _, c := range []struct {
		isUsed, isDropped, countsAnew bool
		left                          string
	}{{isDropped: true, left: "1 50"}, {isUsed: true}, {isUsed: true, isDropped: true}, {isDropped: true, countsAnew: true}} {
		node := newNode(t)
		setProperty(t, node, ceiling, "100")
		setProperty(t, node, gaps, "1 50")
		if c.isUsed {
			setProperty(t, node, gaps, "")
		}
		if c.isDropped {
			drop(t, node, "atlas")
		}
		if point(t, node, "junk"); c.countsAnew {
			setProperty(t, node, ceiling, "10")
		}
		undoAfter(t, node, 3, func() {})
		assert.Equal(t, c.left, textOf(t, node, gaps), c)
	}
}
