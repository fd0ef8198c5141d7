package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Readers believe a tree that is sealed or beyond doubt: that it is sorted, and agrees with its rows. So that is checked
// when a table comes from elsewhere, by what has changed since a version of which it is known.

// ErrUnsound is for a table in which a search could miss a row.
var ErrUnsound = errors.New("searches would miss rows")

var errDisagrees = errors.New("entries that are not those of the rows")

// Arrival is a root value from elsewhere.
type Arrival struct {
	Store Store
	Root  chunk.Addr
	// Parents are the root values that it follows. Each must be the cluster's, or pass Vet too.
	Parents []chunk.Addr
	// Earlier reads the first of them. A cache that outlives the call spares the next one that parent's own checks.
	Earlier Store
}

// Vet passes over the tables that no query can open.
func (a Arrival) Vet(ctx context.Context) error {
	var first chunk.Addr
	if len(a.Parents) > 0 {
		first = a.Parents[0]
	}
	before, beforeErr := Open(ctx, a.Earlier, first)
	after, afterErr := Open(ctx, a.Store, a.Root)
	if IsBadDefinition(afterErr) {
		return nil
	} else if IsBadDefinition(beforeErr) {
		before, beforeErr = Open(ctx, a.Earlier, chunk.Addr{})
	}
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return err
	}
	changed, gone, err := changedNames(ctx, before, after)
	if err != nil {
		return err
	}
	for _, name := range changed {
		later, laterErr := readable(after.Get(ctx, name))
		earlier, earlierErr := readable(before.Get(ctx, name))
		if err := cmp.Or(laterErr, earlierErr); err != nil {
			return err
		} else if later == nil || a.isInOtherParent(ctx, name, later.Addr) {
			continue
		}
		earlier = cmp.Or(earlier, gone[later.Layout.ID])
		if err := vetTable(ctx, vetted{earlier, &before.Storage}, vetted{later, &after.Storage}); err != nil {
			return fmt.Errorf("table %s: %w", name, err)
		}
	}
	return nil
}

// changedNames also gives, by the IDs of their layouts, the tables that may have been renamed.
func changedNames(ctx context.Context, before, after *Root) (changed []string, gone map[chunk.Addr]*Contents, _ error) {
	gone = map[chunk.Addr]*Contents{}
	for difference, err := range tree.Diff(ctx, before.TablesOf(before.Base), after.TablesOf(after.Base)) {
		if err != nil {
			return nil, nil, err
		}
		name := string(difference.Key())
		if difference.To.Key != nil {
			changed = append(changed, name)
		} else if table, err := readable(before.Get(ctx, name)); err != nil {
			return nil, nil, err
		} else if table != nil {
			gone[table.Layout.ID] = table
		}
	}
	return changed, gone, nil
}

// readable takes a table that no query can open for none.
func readable(table *Contents, err error) (*Contents, error) {
	if IsBadDefinition(err) {
		return nil, nil
	}
	return table, err
}

// isInOtherParent is false where it cannot tell.
func (a Arrival) isInOtherParent(ctx context.Context, name string, table chunk.Addr) bool {
	return len(a.Parents) > 1 && slices.ContainsFunc(a.Parents[1:], func(parent chunk.Addr) bool {
		root, err := Open(ctx, a.Store, parent)
		if err != nil {
			return false
		}
		addr, err := root.TablesOf(root.Base).Addr(ctx, name)
		return err == nil && addr == table
	})
}

// vetted is a stored version of a table. It may have no contents.
type vetted struct {
	*Contents
	storage *edits.Storage
}

// claim is what readers believe of one tree.
type claim struct{ sorted, agrees bool }

// claimOf leaves out what no search goes by, since Dolt may have computed that otherwise.
func (v vetted) claimOf(i int) claim {
	index, isSealed := v.Index(i), v.storedSeal.Has(i)
	return claim{
		sorted: isSealed || index.Searchable && !index.MayBeMisordered(),
		agrees: i > 0 && (v.Layout.MayDisagree(index) && isSealed || !v.Layout.MayDisagree(index) && index.Searchable),
	}
}

// holds reports whether a claim is true of a tree. It runs those checks that a reader would.
func (v vetted) holds(ctx context.Context, i int, c claim) bool {
	own, index := v.claimOf(i), v.Index(i)
	if c.agrees && !own.agrees {
		if _, err := v.Maps[i].Tree(ctx, v.storage, index); err != nil || !v.Layout.MayDisagree(index) {
			return false
		}
	}
	if !c.sorted || own.sorted {
		return true
	}
	stored, err := v.Maps[i].Unchecked(ctx, v.storage, index)
	if err != nil || !index.MayBeMisordered() {
		return false
	}
	sorted, err := stored.Sorted(ctx)
	return err == nil && sorted.Root == stored.Root
}

// counterpart gives the position of an earlier tree that means the same as a later one and bears out its claim, or -1.
func (v vetted) counterpart(ctx context.Context, later vetted, i int) int {
	if v.Contents == nil {
		return -1
	}
	at := v.IndexNamed(later.Index(i).Name)
	if at < 0 || v.Layout.ID != later.Layout.ID && !readAlike(v.Layout, later.Layout, v.Index(at), later.Index(i)) ||
		!v.holds(ctx, at, later.claimOf(i)) {
		return -1
	}
	return at
}

// readAlike reports whether two indexes make the same entries of the same bytes, and sort them alike.
func readAlike(from, to *layout.Layout, was, is *layout.Index) bool {
	return from.Keyless == to.Keyless && was.Searchable == is.Searchable && slices.Equal(was.Directions, is.Directions) &&
		slices.EqualFunc(was.Fields, is.Fields, func(a, b layout.KeyField) bool {
			if a.Column < 0 || b.Column < 0 {
				return a.Column == b.Column
			}
			old, later := &from.Columns[a.Column], &to.Columns[b.Column]
			return a.Prefix == b.Prefix && a.Codec.Encoding == b.Codec.Encoding && !old.Virtual && !later.Virtual &&
				old.Place == later.Place && old.Codec.Encoding == later.Codec.Encoding && layout.Widens(a.Codec.Type, b.Codec.Type)
		})
}

// vetTable reads the whole of a tree only if its earlier version is of no use, or their differences do not add up. The later
// may have mended it.
func vetTable(ctx context.Context, earlier, later vetted) error {
	since, whole := vetting{earlier: earlier, later: later}, vetting{later: later}
	rowsAt := earlier.counterpart(ctx, later, 0)
	for i := 1; i < len(later.Maps); i++ {
		if !later.Index(i).Searchable && !later.storedSeal.Has(i) {
			continue
		} else if at := earlier.counterpart(ctx, later, i); at > 0 && rowsAt == 0 {
			since.indexes = append(since.indexes, treePair{at, i})
		} else {
			whole.indexes = append(whole.indexes, treePair{is: i})
		}
	}
	if rowsAt != 0 || since.run(ctx) != nil {
		whole.indexes = append(whole.indexes, since.indexes...)
	} else if len(whole.indexes) == 0 {
		return nil
	}
	err := whole.run(ctx)
	if errors.Is(err, errDisagrees) && later.Layout.Keyless {
		whole.skipsLeftovers = true
		err = whole.run(ctx)
	}
	return err
}

// vetting is one pass over the rows and some indexes. Without an earlier version it reads them whole.
type vetting struct {
	earlier, later vetted
	indexes        []treePair
	// skipsLeftovers is for a table without a key, in whose indexes Dolt leaves entries without a row. Reads pass over those.
	skipsLeftovers bool
}

// treePair has positions in the maps of the two versions.
type treePair struct{ was, is int }

// balance adds up the hashes of what an index gains, or should, less those of what it loses.
type balance struct {
	measure func(tree.Entry) ([]byte, error)
	sum     uint64
}

func (v vetting) run(ctx context.Context) error {
	seed := maphash.MakeSeed()
	ofRows, ofEntries := make([]*balance, len(v.indexes)), make([]*balance, len(v.indexes))
	for i, pair := range v.indexes {
		if v.later.claimOf(pair.is).agrees {
			index := v.later.Index(pair.is)
			ofRows[i] = &balance{measure: newEntryHasher(ctx, v.later.Layout, index, v.later.storage).ofRow}
			ofEntries[i] = &balance{measure: newEntryHasher(ctx, v.later.Layout, index, v.later.storage).ofEntry}
		}
	}
	err := parallel.EachInBulk(1+len(v.indexes), func(i int) error {
		if i == 0 {
			return v.walk(ctx, seed, treePair{}, ofRows)
		}
		return v.walk(ctx, seed, v.indexes[i-1], ofEntries[i-1:i])
	})
	for i, pair := range v.indexes {
		if err == nil && ofRows[i] != nil && ofRows[i].sum != ofEntries[i].sum {
			err = v.refusal(pair, errDisagrees)
		}
	}
	return err
}

// walk takes balances of which some may be nil.
func (v vetting) walk(ctx context.Context, seed maphash.Seed, pair treePair, balances []*balance) error {
	index := v.later.Index(pair.is)
	rows, rowsErr := v.later.Maps[0].Unchecked(ctx, v.later.storage, v.later.Layout.Primary)
	later, err := v.later.Maps[pair.is].Unchecked(ctx, v.later.storage, index)
	if err := cmp.Or(rowsErr, err); err != nil {
		return v.blame(pair, err)
	}
	earlier := v.later.storage.Source.Empty(later.Layout)
	if v.earlier.Contents != nil {
		earlier, err = v.earlier.Maps[pair.was].Unchecked(ctx, v.earlier.storage, v.earlier.Index(pair.was))
	}
	weigh := func(sign uint64) func(tree.Entry) error {
		return func(entry tree.Entry) error {
			if v.skipsLeftovers && pair.is > 0 {
				rowKey := tuple.Append(nil, tuple.Tuple(entry.Key).Field(len(index.Fields)-1))
				if _, hasRow, err := rows.Get(ctx, rowKey); !hasRow {
					return err
				}
			}
			for _, b := range balances {
				if b == nil {
					continue
				}
				measured, err := b.measure(entry)
				if err != nil {
					return err
				}
				b.sum += sign * maphash.Bytes(seed, measured)
			}
			return nil
		}
	}
	if err == nil {
		const minusOne = ^uint64(0)
		err = tree.Vetting{AnyOrder: !v.later.claimOf(pair.is).sorted, Lost: weigh(minusOne), Gained: weigh(1)}.Run(ctx, earlier, later)
	}
	return v.blame(pair, err)
}

// blame turns an error that the tree itself has caused into a refusal.
func (v vetting) blame(pair treePair, err error) error {
	if errors.Is(err, tree.ErrMisplaced) || errors.Is(err, serial.ErrMalformed) || errors.Is(err, tuple.ErrMalformed) {
		return v.refusal(pair, err)
	}
	return err
}

func (v vetting) refusal(pair treePair, fault error) error {
	return fmt.Errorf("%w: %s has %w", ErrUnsound, v.later.Layout.DescribeIndex(v.later.Index(pair.is)), fault)
}
