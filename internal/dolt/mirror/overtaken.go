package mirror

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// The leader goes on copying while another voter repeats `mirror --follow`, and may make every entry first. The command
// has then succeeded once the leader has brought the database as far as the source was when the command reached it.

// noteAim takes a state of the source, of which only the place or the mark counts. The first one stays for as long
// as its journal does, unless its place turns out to lie in the padding.
func (c *copier) noteAim(seen cursor) {
	if c.repeats && (c.aim == nil || !sameRoot(c.aim.First, seen.First) || seen.Last.Offset < c.aim.Last.Offset) {
		c.aim = &seen
	}
}

// reachedAim reports whether another copier has done this one's work, and gives the round that stands for it.
func (c *copier) reachedAim(ctx context.Context) (_ Round, reached bool) {
	if !c.repeats {
		return Round{}, false
	}
	view, err := c.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return Round{}, false // the next try reports it
	}
	defer view.Release()
	at, err := readJSON[cursor](ctx, view, c.database, property.Cursor)
	if err != nil {
		return Round{}, false
	}
	if !slices.ContainsFunc(c.overtakenBy, at.equal) {
		c.overtakenBy = append(c.overtakenBy, at)
	}
	switch {
	case !at.hasPlace() && at.Cluster == "":
		// Such states have no order. But the leader looks at the source after it has read the cursor, and the second of
		// these was written during the command. So the third is of a later look.
		reached = len(c.overtakenBy) >= 3
	case c.aim == nil:
	case c.aim.hasPlace():
		reached = sameRoot(at.First, c.aim.First) && at.Last.Offset >= c.aim.Last.Offset
	default:
		reached = at.continues(*c.aim) && !at.isBehind(*c.aim)
	}
	return Round{Position: view.Head().Position, Exact: at.hasPlace()}, reached
}
