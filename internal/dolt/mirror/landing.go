package mirror

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// damagedJournalPause is how long states are compared before a journal that could not be read is tried again.
const damagedJournalPause = time.Minute

// landing picks the source's state that the database is to be made equal to, and the cursor for that state. It prefers
// a root in the journal, from which replay can go on. If no journal is listed, it picks the present state. That must
// have been read before the call, so that it comes before the first chunk of any journal that is listed later.
func (c *copier) landing(ctx context.Context, was cursor, present *synced) (*synced, cursor, error) {
	server, isServer := c.store.(*client)
	if !isServer || present.stamp.Version != 0 || time.Now().Before(c.shunJournalUntil) {
		return present, stateCursor(present), nil
	}
	file := &journalFile{client: server}
	if err := file.find(ctx); errors.Is(err, journal.ErrReplaced) {
		return present, cursor{First: was.First, Last: journal.Root{Addr: present.root, Time: was.Last.Time}}, nil
	} else if err != nil {
		return nil, cursor{}, err
	}
	at, err := c.search(ctx, file, was, present.root)
	if errors.Is(err, journal.ErrDamaged) {
		c.shunJournalUntil = time.Now().Add(damagedJournalPause)
		return present, stateCursor(present), nil
	} else if err != nil {
		return nil, cursor{}, err
	}
	next, err := c.load(ctx, c.store, at.Last.Addr)
	return next, at, err
}

// search finds the earliest root of a journal that is known not to come before the cursor, so that the gap is as short
// as can be. That is its first, if it began after the cursor. But Dolt lists a journal only once it has a chunk, so a
// cursor without a place may be any of the roots before that chunk: the last that equals it is safe. Of any other
// journal, search finds the latest root, since the database may have had the earlier ones.
func (c *copier) search(ctx context.Context, file *journalFile, was cursor, present chunk.Addr) (at cursor, _ error) {
	collected, err := file.hasCollected(ctx)
	if err != nil {
		return at, err
	}
	var earliest journal.Root
	unlisted := true            // whether all records so far are roots
	end := int64(math.MaxInt64) // the earliest that was seen: a busy journal always has more, but soon passes that
	for tail := journal.NewTail(file, journal.Place{}); ; {
		roots, err := tail.Next(ctx, func(journal.Record) {})
		if err != nil {
			return at, err
		}
		for _, root := range roots {
			if !at.hasPlace() {
				at.First = root
				if was.precedes(root, collected) {
					earliest = root
				}
			}
			unlisted = unlisted && root.Follows(at.Last.Place)
			if unlisted && !was.hasPlace() && root.Addr == was.Last.Addr && was.mayPrecede(at.First) {
				earliest = root
			}
			at.Last, at.wiped = root, at.wiped || was.isWipeSince(at.First, root)
		}
		if !at.hasPlace() && !tail.More() {
			return at, fmt.Errorf("%w: it has no root", journal.ErrDamaged)
		}
		if !tail.More() && at.Last.Addr != present {
			if err := tail.ConfirmEnd(ctx, at.Last.Addr); err != nil {
				return at, err
			}
		}
		end = min(end, tail.End())
		ended := at.Last.Offset > end || !tail.More()
		if c.caution == refuseRestores && earliest.Offset != 0 && (ended || !unlisted) {
			c.landedEarly = earliest.Offset < end
			return cursor{First: at.First, Last: earliest}, nil
		}
		if ended {
			return at, nil
		}
	}
}
