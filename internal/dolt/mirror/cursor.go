package mirror

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// errOvertaken means that another leader has moved the cursor.
var errOvertaken = fmt.Errorf("%w: the place in the source's history", ingest.ErrChanged)

// cursor is the state of its source that a database was last made equal to.
type cursor struct {
	// First is the first root of the source's journal, which tells it from others.
	First journal.Root `json:"first,omitzero"`
	// Last is the root that the database is equal to. While a Dolt server lists no journal it has no place, and its
	// time is that of the last root that had one.
	Last journal.Root `json:"last,omitzero"`
	// Root stands for Last if the source keeps no journal, or one that cannot be read.
	Root chunk.Addr `json:"state,omitzero"`
	// Cluster, Mark and Grants are those of Root's stamp, if the source is a node of a cluster.
	Cluster string      `json:"cluster,omitempty"`
	Mark    reflog.Mark `json:"mark,omitzero"`
	Grants  string      `json:"grants,omitempty"`
	// earlier is that of the stamp too, but is not stored.
	earlier []reflog.Epoch
	// Gap is the After of the database's last gap, when a cursor with a Mark was written. A leader of 9cc68fa copies
	// such a source with gaps, and without moving the cursor.
	Gap reflog.Position `json:"gap,omitempty"`
	// Original says that the root is known to have firstCommitRef.
	Original bool `json:"original,omitempty"`
	// wiped says that the journal was emptied of refs on its way to Last, since the database's cursor. It is not stored.
	wiped bool
}

// stateCursor is the cursor for a state that no journal leads on from.
func stateCursor(state *synced) cursor {
	stamp := state.stamp
	return cursor{Root: state.root, Cluster: stamp.Cluster, Mark: stamp.Mark, Grants: stamp.Grants, earlier: stamp.Earlier}
}

func (c cursor) head() reflog.Head { return reflog.Head{Mark: c.Mark, Earlier: c.earlier} }

func (c cursor) root() chunk.Addr { return cmp.Or(c.Last.Addr, c.Root) }

func (c cursor) hasPlace() bool { return c.Last.Offset != 0 }

func sameRoot(a, b journal.Root) bool {
	return a.Addr == b.Addr && a.Time == b.Time && a.Offset == b.Offset
}

func (c cursor) equal(other cursor) bool {
	return sameRoot(c.First, other.First) && sameRoot(c.Last, other.Last) && c.Root == other.Root &&
		c.Gap == other.Gap
}

// isBehind reports whether c is an earlier state of the same cluster as was.
func (c cursor) isBehind(was cursor) bool {
	return c.Cluster != "" && c.Cluster == was.Cluster && cmp.Or(
		cmp.Compare(c.Mark.Epoch.Number, was.Mark.Epoch.Number), cmp.Compare(c.Mark.Position, was.Mark.Position)) < 0
}

// continues reports whether c is a state of the same cluster as was, and in the same history.
func (c cursor) continues(was cursor) bool {
	return c.Cluster != "" && c.Cluster == was.Cluster && c.head().Includes(was.Mark.Epoch.Number, was.Mark.Position)
}

// mayPrecede is false for the first root of the cursor's own journal, and of an older one.
func (c cursor) mayPrecede(first journal.Root) bool {
	return !sameRoot(first, c.First) && first.Time >= c.Last.Time
}

// precedes reports whether the journal with this first root began at or after the cursor, as one does after dolt_gc. A
// restored backup also begins a journal late, so the time alone counts only if the store shows that it was collected.
func (c cursor) precedes(first journal.Root, collected bool) bool {
	return c.mayPrecede(first) && (first.Addr == c.Last.Addr || collected && c.Last.Time != 0)
}

// Gap is a point of the log at which changes of the source may be missing, because states were compared.
type Gap struct {
	// After is the position that the mirror had reached. The entry with the mark is the database's next.
	After  reflog.Position `json:"after"`
	Time   time.Time       `json:"time"`
	Reason string          `json:"reason"`
}

func (g Gap) String() string {
	return fmt.Sprintf("changes of the source may be missing after position %d (%s), since %s",
		g.After, g.Time.Format(time.RFC3339), g.Reason)
}

// mark completes a write that came from comparing states: it moves the cursor from was to at, and records a gap.
func (c *copier) mark(
	view repo.View, write *ingest.Write, was, at cursor, last Gap, skipped interval, cause error,
) (Gap, error) {
	unchanged := len(write.Moves) == 0 && !skipped.changed && !was.hasPlace() && !at.hasPlace()
	// A cluster has a new root for each entry of any database, so a root alone does not move a cursor that holds.
	holds := unchanged && c.caution == refuseRestores && !was.root().IsZero() && at.Mark.Epoch == was.Mark.Epoch &&
		at.Original == was.Original && at.Grants == was.Grants
	exists, err := ingest.Exists(view, c.database)
	isGap := !unchanged && exists // a first copy misses nothing that the log should have
	if at.Cluster != "" {
		if at.Gap = last.After; isGap {
			at.Gap = view.Head().Position
		}
	}
	if (!holds || at.Gap != was.Gap) && !at.equal(was) {
		write.Properties[property.Cursor] = asJSON(at)
	}
	if !isGap || err != nil {
		return Gap{}, err
	}
	reason := fmt.Sprintf("%.500s", cause)
	switch {
	case !at.hasPlace():
		reason = "the source had no journal that could be read"
	case !was.hasPlace() && errors.Is(cause, errLostTrack):
		reason = "the mirror had no place in the source's journal"
	}
	return noteGap(view, write, reason), nil
}

func noteGap(view repo.View, write *ingest.Write, reason string) Gap {
	gap := Gap{After: view.Head().Position, Time: time.Now().UTC(), Reason: reason}
	write.Properties[property.Gap] = asJSON(gap)
	return gap
}

// stored is what a mirror keeps in a property.
type stored interface{ cursor | Gap | deletions }

func asJSON[T stored](value T) string {
	text, _ := json.Marshal(value) // none of these types can fail
	return string(text)
}

// readJSON returns the zero value for a property that is not set.
func readJSON[T stored](ctx context.Context, view repo.View, database string, p property.Property) (T, error) {
	var value T
	found, err := p.Read(ctx, view, database)
	if err == nil && found.Text != "" {
		err = json.Unmarshal([]byte(found.Text), &value)
	}
	return value, err
}
