package reflog_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// records keeps deleted refs among the live ones, as a store does, and counts those that a search passes.
type records struct {
	sorted []reflog.LiveRef
	read   int
}

func newRecords(all []reflog.LiveRef) *records {
	slices.SortFunc(all, func(a, b reflog.LiveRef) int { return a.Compare(b.Ref) })
	return &records{sorted: all}
}

func (r *records) Records(first reflog.Ref) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		i, _ := slices.BinarySearchFunc(r.sorted, first, reflog.LiveRef.Compare)
		for r.read++; i < len(r.sorted) && yield(r.sorted[i], nil); i++ {
			r.read++
		}
	}
}

func (r *records) Ref(ref reflog.Ref) (reflog.State, error) {
	if i, found := slices.BinarySearchFunc(r.sorted, ref, reflog.LiveRef.Compare); found {
		return r.sorted[i].State, nil
	}
	return reflog.State{}, nil
}

func (r *records) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for record, err := range r.Records(reflog.Ref{Database: database, Name: prefix}) {
			if record.Database != database || !strings.HasPrefix(record.Name, prefix) ||
				record.Exists() && !yield(record, err) {
				return
			}
		}
	}
}

func branch(database, name string, state reflog.State) reflog.LiveRef {
	return reflog.LiveRef{Ref: reflog.Ref{Database: database, Name: reflog.BranchPrefix + name}, State: state}
}

func TestCreatingRefsCostsWhatTheirNamesDo(t *testing.T) {
	const many = 4000
	inMixedCase := func(i int) string {
		return strings.NewReplacer("0", "a", "1", "A").Replace(fmt.Sprintf("%012b", i))
	}
	for what, nameOf := range map[string]func(int) string{
		"numbered":             func(i int) string { return fmt.Sprint("bots/", i) },
		"long tails":           func(i int) string { return fmt.Sprint("bots/", i, "/fix-the-coast-of-norway") },
		"prefixes of any case": func(i int) string { return fmt.Sprint(inMixedCase(i), "/", i) },
	} {
		all := []reflog.LiveRef{branch("db", "main", someState)}
		p := &reflog.Proposal{Database: "db", Guards: []reflog.Guard{{Name: all[0].Name, Incarnation: 1}}}
		for i := range many {
			all = append(all, branch("db", nameOf(i), reflog.State{}))
			p.Updates = append(p.Updates, reflog.Update{Name: all[i+1].Name, Target: someState.Target})
		}
		refs := newRecords(all)
		_, err := reflog.Next(reflog.Head{}, refs, p, time.Time{})
		require.NoError(t, err)
		require.Less(t, refs.read, 20*many, what)

		refs.read, p.Updates = 0, []reflog.Update{{Name: "refs/heads/bots/new", Target: someState.Target}}
		_, err = reflog.Next(reflog.Head{}, refs, p, time.Time{})
		require.NoError(t, err)
		require.Less(t, refs.read, 100, what)
	}
}

func TestCreatingADatabaseReadsFewOthers(t *testing.T) {
	var all []reflog.LiveRef
	for i := range 4000 {
		all = append(all, branch(fmt.Sprint("tenant_", i), "main", someState))
	}
	refs := newRecords(all)
	_, err := reflog.Next(reflog.Head{}, refs, createDatabase("Tenant_4000"), time.Time{})
	require.NoError(t, err)
	require.Less(t, refs.read, 200)
}

func createDatabase(name string) *reflog.Proposal {
	main := reflog.Update{Name: "refs/heads/main", Target: someState.Target}
	return &reflog.Proposal{Database: name, Scope: reflog.CreateDatabase, Updates: []reflog.Update{main}}
}

func TestOnlyALiveNameHasTwins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The third K is the sign for kelvin.
		name := rapid.StringMatching("[kK\u212AéÉ1]{1,3}")
		wanted, hasTwin := name.Draw(t, "wanted"), false
		var databases, branches []reflog.LiveRef
		for _, other := range rapid.SliceOfNDistinct(name, 0, 80, rapid.ID).Draw(t, "others") {
			var state reflog.State
			if other != wanted && rapid.Bool().Draw(t, "live") {
				state, hasTwin = someState, hasTwin || strings.EqualFold(other, wanted)
			}
			databases, branches = append(databases, branch(other, "main", state)), append(branches, branch("db", other, state))
		}
		_, err := reflog.Next(reflog.Head{}, newRecords(databases), createDatabase(wanted), time.Time{})
		require.Equal(t, hasTwin, err != nil, err)
		err = reflog.NewSpellings(newRecords(branches), "db").Add(reflog.BranchPrefix + wanted)
		require.Equal(t, hasTwin, err != nil, err)
	})
}
