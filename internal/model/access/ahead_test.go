package access

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func (g *group) creation(database, name string) reflog.Proposal {
	updates := []reflog.Update{{Name: name, Target: g.newTarget()}}
	return reflog.Proposal{Database: database, Scope: reflog.AnyDatabase, Updates: updates}
}

func (g *group) submitChecked(p reflog.Proposal) error {
	checked, err := g.policies.CheckAhead(g.refs, &p)
	if err != nil {
		return err
	}
	return g.submit(*checked)
}

func TestNoBranchHidesAProtectedTag(t *testing.T) {
	g := newGroup(t)
	require.NoError(t, g.edit(Edit{Action: Protect, Pattern: "atlas/release/*"}))
	for _, name := range []string{"refs/tags/release/1", "refs/tags/free", "refs/heads/free", "refs/heads/release/2"} {
		require.NoError(t, g.submitChecked(g.creation("atlas", name)))
	}
	assert.ErrorIs(t, g.submitChecked(g.creation("atlas", "refs/heads/release/1")), ErrDenied)
	assert.ErrorIs(t, g.submitChecked(g.creation("atlas", "refs/tags/release/2")), ErrDenied)
	both := g.creation("atlas", "refs/heads/release/4")
	both.Updates = append(both.Updates, g.creation("atlas", "refs/tags/release/4").Updates...)
	assert.ErrorIs(t, g.submitChecked(both), ErrDenied)

	overtaken, err := g.policies.CheckAhead(g.refs, new(g.creation("atlas", "refs/heads/release/3")))
	require.NoError(t, err)
	require.NoError(t, g.submitChecked(g.creation("atlas", "refs/tags/release/3")))
	assert.ErrorAs(t, g.submit(*overtaken), new(*reflog.ConflictError))
}

func TestNoTwoDatabasesShareAGrant(t *testing.T) {
	g := newGroup(t)
	for _, database := range []string{"İstanbul", "Ístanbul", "ıstanbul"} {
		require.NoError(t, g.submitChecked(g.creation(database, "refs/heads/main")))
	}
	assert.ErrorAs(t, g.submitChecked(g.creation("istanbul", "refs/heads/main")), new(*reflog.TwinError))
}

func TestAProtectionHoldsUnderEverySpellingThatSQLTakes(t *testing.T) {
	g := newGroup(t)
	require.NoError(t, g.submitChecked(g.creation("οδος", "refs/heads/main")))
	require.NoError(t, g.edit(Edit{Action: Protect, Pattern: "ΟΔΟΣ/main"}))
	assert.ErrorIs(t, g.submitChecked(reflog.Proposal{Database: "οδος", Scope: reflog.DropDatabase}), ErrDenied)
}

func TestAWiderGrantIsFound(t *testing.T) {
	grants := Grants{Everything: ReadOnly, "atlas": ReadWrite, "atlas/bots/*": ReadOnly, "atlas/bots/1": Admin}
	wider, role := grants.Covering("atlas/bots/*")
	assert.Equal(t, Pattern("atlas"), wider)
	assert.Equal(t, ReadWrite, role)
	_, role = grants.Covering(Everything)
	assert.Equal(t, None, role)
}
