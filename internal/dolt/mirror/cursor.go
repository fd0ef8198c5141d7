package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// errOvertaken means that another leader has moved the cursor.
var errOvertaken = fmt.Errorf("%w: the place in the source's journal", ingest.ErrChanged)

// cursor is a database's place in its source's journal.
type cursor struct {
	// First is the journal's first root, which tells it from others.
	First journal.Root `json:"first,omitzero"`
	// Last is the root that the database is equal to. While the source has no journal it has no place, and its time is
	// that of the last root that had one.
	Last journal.Root `json:"last,omitzero"`
}

func sameRoot(a, b journal.Root) bool {
	return a.Addr == b.Addr && a.Time == b.Time && a.Offset == b.Offset
}

func (c cursor) equal(other cursor) bool {
	return sameRoot(c.First, other.First) && sameRoot(c.Last, other.Last)
}

// precedes reports whether the journal with this first root began at or after the cursor, as one does after dolt_gc. A
// restored backup also begins a journal late, so the time counts only if the store shows that it was collected.
func (c cursor) precedes(first journal.Root, collected bool) bool {
	began := first.Addr == c.Last.Addr || collected && c.Last.Time != 0 && first.Time >= c.Last.Time
	return began && !sameRoot(first, c.First)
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
func (c *copier) mark(view repo.View, write *ingest.Write, was, at cursor, cause error) (Gap, error) {
	if len(write.Moves) == 0 && was.Last.Offset == 0 && at.Last.Offset == 0 {
		return Gap{}, nil
	}
	if !at.equal(was) {
		write.Properties[property.Cursor] = asJSON(at)
	}
	// A first copy misses nothing that the log should have.
	if exists, err := ingest.Exists(view, c.database); err != nil || !exists {
		return Gap{}, err
	}
	reason := fmt.Sprintf("%.500s", cause)
	switch {
	case at.Last.Offset == 0:
		reason = "the source had no journal that could be read"
	case was.Last.Offset == 0 && errors.Is(cause, errLostTrack):
		reason = "the mirror had no place in the source's journal"
	}
	return noteGap(view, write, reason), nil
}

func noteGap(view repo.View, write *ingest.Write, reason string) Gap {
	gap := Gap{After: view.Head().Position, Time: time.Now().UTC(), Reason: reason}
	write.Properties[property.Gap] = asJSON(gap)
	return gap
}

func asJSON[T cursor | Gap](value T) string {
	text, _ := json.Marshal(value) // neither type can fail
	return string(text)
}

// readJSON returns the zero value for a property that is not set.
func readJSON[T cursor | Gap](ctx context.Context, view repo.View, database string, p property.Property) (T, error) {
	var value T
	stored, err := p.Read(ctx, view, database)
	if err == nil && stored.Text != "" {
		err = json.Unmarshal([]byte(stored.Text), &value)
	}
	return value, err
}
