package changeset

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

func plan(t *testing.T, s Session) *Plan {
	s.Seed, s.Over = 1, time.Minute
	p, err := NewPlan(s)
	require.NoError(t, err)
	return p
}

func TestChangesetsHaveTheShapeOfRealOnes(t *testing.T) {
	p := plan(t, Session{World: World{Nodes: 1e6}, Dialect: PostgreSQL, Changesets: 2000})
	var sizes []int64
	for _, changeset := range p.Transactions {
		sizes = append(sizes, changeset.Rows)
	}
	slices.Sort(sizes)
	require.EqualValues(t, 10, sizes[1000])
	require.InEpsilon(t, 2200, sizes[1980], 0.05)
	require.InEpsilon(t, 117, len(p.edits)/len(sizes), 0.1, "the mean, if no row is edited twice")
	var modified, deleted float64
	for k, e := range p.edits {
		if e.line == "" {
			deleted++
		} else if k.id < int64(p.cells())*k.table.perCell() {
			modified++
		}
	}
	require.InDelta(t, 0.22, modified/float64(len(p.edits)), 0.06)
	require.InDelta(t, 0.2, deleted/float64(len(p.edits)), 0.1)
}

func TestBothDialectsGetTheSameChangesets(t *testing.T) {
	s := Session{World: World{Nodes: 1e5}, Changesets: 100}
	ours := plan(t, s)
	s.Dialect = PostgreSQL
	theirs := plan(t, s)
	require.Len(t, theirs.edits, len(ours.edits))
	for k, e := range ours.edits {
		require.Equal(t, e.by.At, theirs.edits[k].by.At)
	}
}

// Published figures can be compared only while a seed gives the same work.
func TestTheDefaultPlanNeverChanges(t *testing.T) {
	digest := sha256.New()
	for _, c := range plan(t, Session{World: World{Nodes: 1e5}, Changesets: 200}).Transactions {
		fmt.Fprintln(digest, c.At.Round(time.Millisecond), c.Branch, c.Statements)
	}
	require.Equal(t, "36423f6dcef45ad7", fmt.Sprintf("%.8x", digest.Sum(nil)))
}

func TestVariantsMakeTheSameEditsWithoutMerges(t *testing.T) {
	world := World{Nodes: 1e5}
	usual := plan(t, Session{World: world, Changesets: 200}).Transactions
	require.Greater(t, len(usual), 200, "it has merges")
	usual = slices.DeleteFunc(usual, func(c *workload.Transaction) bool { return c.After != nil })
	noMerges := plan(t, Session{World: world, Changesets: 200, NoMerges: true}).Transactions
	oneBranch := plan(t, Session{World: world, Changesets: 200, OneBranch: true}).Transactions
	require.Len(t, noMerges, len(usual))
	require.Len(t, oneBranch, len(usual))
	for i, want := range usual {
		require.Equal(t, want.At, noMerges[i].At)
		require.Equal(t, want.Branch, noMerges[i].Branch)
		require.Equal(t, want.Statements, noMerges[i].Statements)

		require.Equal(t, want.At, oneBranch[i].At)
		require.Equal(t, Trunk, oneBranch[i].Branch)
		require.Equal(t, want.Statements[1:], oneBranch[i].Statements[1:], "only the first names the branch")
	}
}

func TestASmallWorldIsRefused(t *testing.T) {
	_, err := NewPlan(Session{World: World{Nodes: 100}, Changesets: 100})
	require.ErrorIs(t, err, errWorldTooSmall)
}

func TestAViewTakesAChangesetOnlyWholeAndInItsTime(t *testing.T) {
	p := plan(t, Session{World: World{Nodes: 32}, Dialect: PostgreSQL, Changesets: 1})
	box := func() View {
		for dice := rand.New(rand.NewPCG(1, 1)); ; {
			if v := p.Look(dice); len(v.ids) > 1 {
				return v
			}
		}
	}
	// answer has so many of the edits.
	answer := func(edits int) []byte {
		var lines strings.Builder
		for _, id := range box().ids {
			if e := p.edits[key{nodes, id}]; e.by != nil && edits > 0 {
				edits--
				lines.WriteString(e.line)
			} else if id < 32 {
				lines.WriteString(p.line(p.original(key{nodes, id})))
			}
		}
		return []byte(lines.String())
	}
	before, torn, after := answer(0), answer(1), answer(len(p.edits))
	require.NoError(t, box().Check(before))
	require.Error(t, box().Check(after), "it has not been sent")
	require.Error(t, p.Transactions[0].Proof.Check(before))

	p.Transactions[0].Sent.Store(true)
	require.NoError(t, box().Check(before))
	require.NoError(t, box().Check(after))
	require.Error(t, box().Check(torn))
	require.Error(t, box().Check(append(after, "999\t\n"...)))

	p.Transactions[0].Everywhere.Store(true)
	require.Error(t, box().Check(before))
}
