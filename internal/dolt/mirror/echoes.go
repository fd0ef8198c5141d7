package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A Dolt server that replicates from a lagging node of this cluster creates again what was just deleted. It leaves one
// trace: a moment later it points a remote-tracking ref of that name at the same commit. So the return of a branch
// waits for the roots that follow it. A tag needs no trace: its chunk holds the millisecond of its making, so one that
// returns at a known address is a copy of the deleted one.
const (
	// echoAge is for how long after its delete a ref is watched.
	echoAge = 10 * time.Minute
	// echoWait is the time that Dolt gets to write the tracking ref, and echoRoots how many roots may come first.
	echoWait  = 250 * time.Millisecond
	echoRoots = 64

	trackingPrefix = "refs/remotes/"
)

// ErrEcho pauses a mirror, before anything is changed.
var ErrEcho = errors.New("the source seems to replicate from this cluster, as with @@dolt_read_replica_remote")

// recentDeletes has the times at which a database's refs were deleted, for at least echoAge.
type recentDeletes struct {
	at map[string]time.Time
	// seen is the position up to which the log was read.
	seen  reflog.Position
	swept time.Time
}

func (d *recentDeletes) has(view repo.View, ref reflog.Ref) (bool, error) {
	old := func(_ string, at time.Time) bool { return time.Since(at) > echoAge }
	if d.at == nil {
		d.at = make(map[string]time.Time)
	}
	if time.Since(d.swept) > echoAge {
		maps.DeleteFunc(d.at, old)
		d.swept = time.Now()
	}
	for event, err := range view.Events(max(d.seen, view.OldestEvent())) {
		if err != nil {
			return false, err
		}
		for _, c := range event.Changes {
			if c.Kind == reflog.Delete && c.Ref.Database == ref.Database && !old(c.Ref.Name, event.Time) {
				d.at[c.Ref.Name] = event.Time
			}
		}
	}
	d.seen = view.Head().Position
	return !old(ref.Name, d.at[ref.Name]), nil
}

// batch is the roots that one round has yet to take, of which the first is being taken.
type batch struct {
	roots []journal.Root
	// more says that the journal went on after those when they were read.
	more bool
	// beyond has some roots that came after those, once waited is true.
	beyond []journal.Root
	waited bool
}

// sequel returns the first root, and those that the source made in the moment after it.
func (b *batch) sequel(ctx context.Context, server *client) ([]journal.Root, error) {
	if !b.waited {
		b.waited = true
		parallel.Sleep(ctx, echoWait)
		tail := journal.NewTail(&journalFile{client: server}, b.roots[len(b.roots)-1].Place)
		for range 2 { // the last root of a read comes with the next
			roots, err := tail.Next(ctx, func(journal.Record) {})
			// What a collection has taken cannot be asked for, and must not cost the roots that are here.
			if errors.Is(err, journal.ErrReplaced) {
				break
			} else if err != nil {
				return nil, err
			}
			b.beyond = append(b.beyond, roots...)
		}
	}
	roots := slices.Concat(b.roots[:min(len(b.roots), echoRoots)], b.beyond[:min(len(b.beyond), echoRoots)])
	return slices.DeleteFunc(roots[:min(len(roots), echoRoots)], func(later journal.Root) bool {
		return later.Time > b.roots[0].Time+1
	}), nil
}

// checkEcho refuses the moves of a batch's first root if they bring back a ref that the source has from a remote.
func (c *copier) checkEcho(ctx context.Context, view repo.View, b *batch, moves []ingest.Move) error {
	for _, move := range moves {
		if !move.From.IsZero() {
			continue
		}
		name, _ := refname.Short(move.Ref)
		known, err := view.Has(move.To)
		if known {
			known, err = c.deleted.has(view, reflog.Ref{Database: c.database, Name: move.Ref})
		}
		if known && err == nil && refname.IsTag(move.Ref) {
			return fmt.Errorf("%w: it has a copy of the deleted tag '%.100s' back", ErrEcho, name)
		}
		var tracking string
		if known && err == nil {
			tracking, err = c.trackedSoon(ctx, b, name, move.To)
		}
		if err != nil {
			return err
		}
		if tracking != "" {
			return fmt.Errorf("%w: it has the deleted branch '%.100s' back, together with %.200s", ErrEcho, name, tracking)
		}
	}
	return nil
}

// trackedSoon returns a remote-tracking ref of a branch that the batch's sequel moves to target, if there is one.
func (c *copier) trackedSoon(ctx context.Context, b *batch, branch string, target chunk.Addr) (string, error) {
	roots, err := b.sequel(ctx, c.store.(*client))
	if err != nil {
		return "", err
	}
	before := c.synced.refs
	for _, root := range roots {
		after, err := c.refMaps.load(ctx, &c.capture.chunks, root.Addr)
		if chunk.IsMissing(err) { // it was collected
			continue
		} else if err != nil {
			return "", err
		}
		for difference, err := range tree.Diff(ctx, before, after) {
			if err != nil {
				return "", err
			}
			ref := string(difference.Key())
			ofRemote, tracks := strings.CutPrefix(ref, trackingPrefix)
			_, name, _ := strings.Cut(ofRemote, "/")
			if tracks && name == branch && slices.Equal(difference.To.Value, target[:]) {
				return ref, nil
			}
		}
		before = after
	}
	return "", nil
}
