package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A mirror captures a Dolt server's changes exactly by going through the roots in its journal, with one entry for
// each root that changes a branch or a tag. Each entry also moves the database's cursor, by compare-and-swap, so no
// root is taken twice or skipped, whoever leads.

// errLostTrack means that the journal cannot lead on from the database's state, so states must be compared.
var errLostTrack = errors.New("the database does not match its place in the source's journal")

// confirmInterval bounds the time for which damage that looks like padding can hide a source's changes. Each check
// costs the source a SQL session.
const confirmInterval = 10 * time.Second

// capture is a copier's progress through a journal.
type capture struct {
	tail   *journal.Tail
	chunks recentChunks
	// cursor is the one that the database has.
	cursor cursor
	// last is the latest root that was taken. It is past the cursor if it changed no branch or tag.
	last journal.Root
	// noWipeUpTo is the offset up to which checkWipe has followed a run of deletes.
	noWipeUpTo int64
	// ahead is the part that was read while the last one was submitted, or nil.
	ahead *journalPart
	// goal is an end that the journal was seen to have, and that the mirror has yet to reach. It measures the lag.
	goal struct {
		end  int64
		seen time.Time
	}
	// confirmed is when the source last bore out the end of its journal.
	confirmed time.Time
}

// bookmark is where the last round that succeeded left a capture. Only a change of a ref moves the database's cursor,
// so without it each failure would have a big commit read again from its start.
type bookmark struct {
	cursor cursor
	last   journal.Root
	place  journal.Place
}

type journalPart struct {
	roots  []journal.Root
	chunks []journal.Record
	// end is that of the part, and journalEnd is journal.Tail.End.
	end        journal.Place
	journalEnd int64
	err        error
}

func (p *journalPart) more() bool { return p.journalEnd > p.end.Offset }

func (c *capture) read(ctx context.Context) *journalPart {
	part := new(journalPart)
	part.roots, part.err = c.tail.Next(ctx, func(r journal.Record) { part.chunks = append(part.chunks, r) })
	part.end, part.journalEnd = c.tail.Reached(), c.tail.End()
	return part
}

// take returns the next part, and keeps its chunks.
func (c *capture) take(ctx context.Context) (*journalPart, error) {
	part := c.ahead
	c.ahead = nil
	if part == nil {
		part = c.read(ctx)
	}
	for _, record := range part.chunks {
		c.chunks.keep(record)
	}
	if part.err == nil && len(part.roots) == 0 && !part.more() {
		return part, c.confirmEnd(ctx)
	}
	return part, part.err
}

// confirmEnd is called when all roots up to the journal's end have been taken.
func (c *capture) confirmEnd(ctx context.Context) error {
	if !c.tail.Obstructed() && time.Since(c.confirmed) < confirmInterval {
		return nil
	}
	c.confirmed = time.Now()
	return c.tail.ConfirmEnd(ctx, c.last.Addr)
}

// behind reports whether the journal is known to have more than the last round took.
func (c *copier) behind() bool {
	return c.landedEarly || c.capture != nil && (c.capture.ahead != nil || c.capture.tail.More())
}

// replay takes the next roots of the journal.
func (c *copier) replay(ctx context.Context) (round Round, _ error) {
	if c.capture == nil {
		if err := c.resume(ctx); err != nil {
			return round, err
		}
	}
	part, err := c.capture.take(ctx)
	if err != nil {
		return round, err
	}
	c.noteAim(cursor{First: c.capture.cursor.First, Last: journal.Root{Place: journal.Place{Offset: part.journalEnd}}})
	roots := part.roots
	if len(roots) > 0 {
		c.noteRoot(roots[len(roots)-1].Addr)
		var reading sync.WaitGroup
		reading.Go(func() { c.capture.ahead = c.capture.read(ctx) })
		defer reading.Wait()
	}
	if len(roots) == 0 && len(c.synced.withheld) > 0 {
		roots = []journal.Root{c.capture.last} // an operator may have made way for what was withheld
	}
	for rest := (batch{roots: roots, more: part.more()}); len(rest.roots) > 0; rest.roots = rest.roots[1:] {
		changed, err := c.step(ctx, &rest)
		if err != nil {
			return round, err
		}
		round.Changes, round.Chunks = round.Changes+changed.Changes, round.Chunks+changed.Chunks
	}
	c.bookmark = bookmark{c.capture.cursor, c.capture.last, part.end}
	round.Position, round.Withheld, round.Exact = c.reached, describeWithheld(c.synced.withheld), true
	return round, nil
}

// resume goes on from the database's cursor, if the journal still has that place and the refs are those of its root.
func (c *copier) resume(ctx context.Context) error {
	view, err := c.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	defer view.Release()
	at, err := readJSON[cursor](ctx, view, c.database, property.Cursor)
	if err != nil {
		return err
	}
	server, isServer := c.store.(*client)
	if !isServer || !at.hasPlace() {
		return errLostTrack
	}
	if !c.bookmark.cursor.equal(at) {
		c.bookmark = bookmark{at, at.Last, at.Last.Place}
	}
	tail := journal.NewTail(&journalFile{client: server}, c.bookmark.place)
	err = tail.Check(ctx)
	if errors.Is(err, journal.ErrReplaced) && c.bookmark.place.Offset > at.Last.Offset {
		c.bookmark = bookmark{} // the source may have lost only bytes that it had not synced
		return c.resume(ctx)
	} else if err != nil {
		return err
	}
	next, err := c.load(ctx, c.store, at.Last.Addr)
	if err != nil {
		return err
	}
	write, err := c.differences(ctx, view, next)
	if err != nil {
		return err
	}
	if len(write.Moves) > 0 {
		return errLostTrack
	}
	if c.gap, err = readJSON[Gap](ctx, view, c.database, property.Gap); err != nil {
		return err
	}
	server.continuity.noteState()
	c.noteRoot(next.root)
	c.synced, c.reached = next, next.position
	c.capture = &capture{tail: tail, chunks: recentChunks{store: c.store}, cursor: at, last: c.bookmark.last}
	return nil
}

// step makes the entry that leads to a batch's first root from the one before it, if they differ in a branch or a tag.
func (c *copier) step(ctx context.Context, rest *batch) (Round, error) {
	root := rest.roots[0]
	next, err := c.load(ctx, &c.capture.chunks, root.Addr)
	if err == nil {
		err = c.checkWipe(ctx, rest, next.refs)
	}
	if err != nil {
		return Round{}, err
	}
	view, err := c.node.Read(ctx, repo.Need{MinPosition: c.reached})
	if err != nil {
		return Round{}, err
	}
	defer view.Release()
	if at, err := readJSON[cursor](ctx, view, c.database, property.Cursor); err != nil {
		return Round{}, err
	} else if !at.equal(c.capture.cursor) {
		return Round{}, errOvertaken
	}
	write, err := c.differences(ctx, view, next)
	if err == nil {
		err = c.checkEcho(ctx, view, write.Moves, func(m ingest.Move) (bool, error) { return c.isTrackedSoon(ctx, rest, m) })
	}
	if err != nil {
		return Round{}, err
	}
	gap := c.gap
	if !slices.Equal(next.withheld, c.synced.withheld) {
		gap = noteGap(view, &write, "a change that the log would refuse was withheld")
	}
	if len(write.Moves) > 0 || len(write.Properties) > 0 {
		c.capture.cursor.Last, c.capture.cursor.Original = root, next.original
		write.Properties[property.Cursor] = asJSON(c.capture.cursor)
	}
	write.Source = &c.capture.chunks
	round, err := c.finish(ctx, view, write, next)
	if err == nil {
		c.capture.last, c.gap = root, gap
	}
	return round, err
}

// breaksCapture reports whether replaying fails for a reason that trying again will not mend.
func breaksCapture(err error) bool {
	for _, lasting := range []error{
		errLostTrack, journal.ErrReplaced, journal.ErrDamaged, ErrEmptySource, reflog.ErrInvalid,
	} {
		if errors.Is(err, lasting) {
			return true
		}
	}
	return false
}
