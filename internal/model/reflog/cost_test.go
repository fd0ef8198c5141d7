package reflog_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// records keeps deleted refs among the live ones, as a store does, and counts those that a search passes.
type records struct {
	sorted []reflog.LiveRef
	read   int
}

func newfrom(all []reflog.LiveRef) *records {
	slices.SortFunc(all, func(a, b reflog.LiveRef) int { return a.Compare(b.Ref) })
	return &records{sorted: all}
}

func (r *records) from(first reflog.Ref) iter.Seq2[reflog.LiveRef, error] {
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
		for record, err := range r.from(reflog.Ref{Database: database, Name: prefix}) {
			if record.Database != database || !strings.HasPrefix(record.Name, prefix) ||
				record.Exists() && !yield(record, err) {
				return
			}
		}
	}
}

func (r *records) Databases() ([]string, error) { return []string{"db"}, nil }

func branch(database, name string, state reflog.State) reflog.LiveRef {
	return reflog.LiveRef{Ref: reflog.Ref{Database: database, Name: reflog.BranchPrefix + name}, State: state}
}

func TestRestoringManyBranchesPassesTheirDeletesOnlyAFewTimes(t *testing.T) {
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
		refs := newfrom(all)
		_, err := reflog.Next(reflog.Head{}, refs, p, time.Time{})
		require.NoError(t, err)
		require.Less(t, refs.read, 40*many, what)
	}
}
