package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// A Dolt server that replicates from a lagging node of this cluster creates again what was just deleted. A return is taken
// for such an echo if both sides show a trace of it: a node may have given the ref to a Dolt client (fetches.go), and the
// source has a remote-tracking ref of that name at the same commit, which Dolt sets within a moment. So the return of a
// branch waits for the roots that follow it. A tag needs no trace at the source: its chunk holds the millisecond of its
// making, so one that returns at a known address is a copy of the deleted one.
const (
	// echoWait is the time that Dolt gets to write the tracking ref, and echoRoots how many roots may come first.
	echoWait  = 250 * time.Millisecond
	echoRoots = 64

	trackingPrefix = "refs/remotes/"
)

// ErrEcho pauses a mirror, before anything is changed.
var ErrEcho = errors.New("the source seems to replicate from this cluster, as with @@dolt_read_replica_remote")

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

// checkEcho refuses moves that may bring back a ref from this cluster. For a branch, traced says whether the source's side
// bears that out.
func (c *copier) checkEcho(
	ctx context.Context, view repo.View, moves []ingest.Move, traced func(ingest.Move) (bool, error),
) error {
	for _, move := range moves {
		if !move.From.IsZero() {
			continue
		}
		if known, err := view.Has(move.To); err != nil {
			return err
		} else if !known {
			continue
		}
		deleted, err := c.fetches.deletedAt(view, reflog.Ref{Database: c.database, Name: move.Ref})
		suspected := deleted != 0
		if suspected && !refname.IsTag(move.Ref) {
			suspected, err = traced(move)
		}
		var why string
		if suspected && err == nil {
			why, err = c.fetches.suspect(ctx, deleted)
		}
		if err != nil {
			return err
		} else if why != "" {
			return fmt.Errorf("%w: it has the deleted %s back, and %s", ErrEcho, describeRef(move.Ref), why)
		}
	}
	return nil
}

// checkEchoInGap is checkEcho for a state of a Dolt server that was not reached through its journal. Dolt may drop a
// tracking ref at its next pull. So if a journal was lost, any return to where the branch has been counts.
func (c *copier) checkEchoInGap(ctx context.Context, view repo.View, next *synced, was cursor, moves []ingest.Move) error {
	if server, isServer := c.store.(*client); !isServer || server.isNode {
		return nil
	}
	history := sync.OnceValues(func() (past, error) { return readPast(view, c.database) })
	return c.checkEcho(ctx, view, moves, func(move ingest.Move) (bool, error) {
		if tracked, err := isTracked(ctx, next.refs, move); tracked || !was.hasPlace() || err != nil {
			return tracked, err
		}
		p, err := history()
		return p.refs[move.Ref] != nil && p.refs[move.Ref].targets[move.To], err
	})
}

// isTracked looks once in each remote of a ref map.
func isTracked(ctx context.Context, refs tree.Tree, move ingest.Move) (bool, error) {
	name, _ := refname.Short(move.Ref)
	for from := trackingPrefix; ; {
		first, err := refs.SeekKey(ctx, []byte(from))
		if err != nil || !first.Valid() {
			return false, err
		}
		ofRemote, isTracking := strings.CutPrefix(string(first.Key()), trackingPrefix)
		remote, _, hasName := strings.Cut(ofRemote, "/")
		if !isTracking {
			return false, nil
		}
		if target, err := refs.Addr(ctx, trackingPrefix+remote+"/"+name); target == move.To || err != nil {
			return err == nil, err
		}
		if from = trackingPrefix + remote + "\x00"; hasName {
			from = trackingPrefix + remote + string('/'+1)
		}
	}
}

// isTrackedSoon reports whether the source has a move's tracking ref before a batch, or sets it in the batch's sequel.
func (c *copier) isTrackedSoon(ctx context.Context, b *batch, move ingest.Move) (bool, error) {
	if tracked, err := isTracked(ctx, c.synced.refs, move); tracked || err != nil {
		return tracked, err
	}
	roots, err := b.sequel(ctx, c.store.(*client))
	if err != nil {
		return false, err
	}
	for _, root := range roots {
		refs, err := c.refMaps.load(ctx, &c.capture.chunks, root.Addr)
		if chunk.IsMissing(err) { // it was collected
			continue
		} else if err != nil {
			return false, err
		}
		if tracked, err := isTracked(ctx, refs, move); tracked || err != nil {
			return tracked, err
		}
	}
	return false, nil
}
