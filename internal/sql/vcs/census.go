package vcs

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// censusProperty is set only for a database with many branches.
const censusProperty property.Property = reflog.PropertyPrefix + "census"

// census bounds the AUTO_INCREMENT values on all branches of a database at a position, so that a draw need read only
// the branches that have moved since. It may also have tables and values that are gone by now.
type census struct {
	Position reflog.Position
	Peaks    []peak
}

// peak is the highest next value that a table was seen with.
type peak struct {
	table.Counted
	Next uint64
	// Witness is the branch on which it was seen.
	Witness string
}

// readCensus gives one of position zero if there is none.
func readCensus(ctx context.Context, view repo.View, database string) (c census, _ property.Value, _ error) {
	value, err := censusProperty.Read(ctx, view, database)
	if err == nil && value.Text != "" {
		err = json.Unmarshal([]byte(value.Text), &c)
	}
	return c, value, err
}

// advanced returns the census at the position of a view.
func (c census) advanced(ctx context.Context, view repo.View, database string, cache *table.Cache) (census, error) {
	heads, err := headsMoved(ctx, view, database, c.Position)
	if err != nil {
		return c, err
	}
	peaks := make(map[table.Counted]peak, len(c.Peaks))
	for _, p := range c.Peaks {
		peaks[p.Counted] = p
	}
	tables := table.NewCountedTables(cache, view)
	for head, branch := range heads {
		err := tables.Read(ctx, head, func(counted table.Counted, next uint64) {
			if next >= peaks[counted].Next {
				peaks[counted] = peak{counted, next, branch}
			}
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return c, err
		}
	}
	return census{view.Head().Position, slices.SortedFunc(maps.Values(peaks), func(a, b peak) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Tag, b.Tag))
	})}, nil
}

// byCensus gives a value above those that the table had on the branches that moved from since up to the position that it
// returns. That is since itself if the census would spare little, or has a value or a name that matters and that its
// witness no longer has: only the branches can tell whether another does.
func (c counters) byCensus(
	ctx context.Context, view repo.View, name string, renamed *table.Renamed, since reflog.Position, known uint64,
) (next uint64, _ reflog.Position, _ error) {
	if since != 0 && since+censusInterval >= view.Head().Position {
		return 0, since, nil
	}
	taken, _, err := readCensus(ctx, view, c.database)
	if err != nil || taken.Position <= since {
		return 0, since, err
	}
	lower := strings.ToLower(name)
	for _, p := range taken.Peaks {
		isNamesake := strings.EqualFold(p.Name, lower)
		if !isNamesake && !renamed.MayBe(p.Counted) {
			continue
		}
		witness, err := view.Ref(reflog.Ref{Database: c.database, Name: p.Witness})
		var stored uint64
		if err == nil && witness.Exists() {
			stored, err = c.nextAt(ctx, view, witness.Target, name, renamed)
		}
		if err != nil || p.Next > max(next, stored, known) || !isNamesake && !slices.Contains(renamed.Names(), p.Name) {
			return 0, since, err
		}
		next = max(next, stored, p.Next)
	}
	return next, taken.Position, nil
}
