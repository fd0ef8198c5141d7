package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Reasons for which a source is refused. Nothing is changed then.
var (
	ErrEmptySource = errors.New("the source has no branches, and mirroring it would delete everything; check its URL")
	ErrUnrelated   = errors.New("the source shares no history with the database of this name; " +
		"check its URL, or mirror it under another name, or stop the mirror and drop the database first")
)

// errBehind is the failure of a round that reached a lagging node of another cluster.
var errBehind = errors.New("the source is behind what it gave before")

// caution is what a copier refuses to do to the database's refs.
type caution int

const (
	refuseRestores caution = iota // while following: only what a restored source would do
	refuseLosses                  // a command: anything but moving forwards
	refuseNothing                 // a command with the operator's consent
)

// copier makes one database equal to its source, a round at a time. It replays the source's journal where it can.
// Otherwise it compares states, and so finds whatever was missed, as one change.
type copier struct {
	node     repo.Node
	cluster  string
	database string
	// lasting says that the database is to follow the source, and is not just copied once.
	lasting  bool
	caution  caution
	claim    claim
	secret   []byte
	spoolDir string
	progress func(done, known uint64)

	// store is nil until the source is opened, and after a failure.
	store   store
	refMaps refMaps
	// compacted is the number of nodes that refMaps had after its last compaction.
	compacted int
	// synced is nil before the first round that succeeds.
	synced *synced
	// reached is a position at which the database had the refs of synced.
	reached reflog.Position
	// capture is nil unless the last round replayed the journal.
	capture          *capture
	shunJournalUntil time.Time
	// gap is the latest, and zero if there has been none.
	gap Gap
}

// synced is a state of the source that the database has been compared with. The database differs from refs only in the
// withheld refs, and in those that the log has changed after position.
type synced struct {
	root     chunk.Addr
	refs     tree.Tree
	position reflog.Position
	// stamp is zero unless the source is a node of a cluster.
	stamp    ingest.Stamp
	withheld []withheld
}

// Round is the outcome of bringing a database up to date once.
type Round struct {
	// Position is one at which the database was equal to the source.
	Position reflog.Position `json:"position"`
	Changes  int             `json:"changes"`
	Chunks   uint64          `json:"chunks"`
	// Withheld says which changes of the source were left out and why, if any were.
	Withheld string `json:"withheld,omitempty"`
	// Exact says that the source's changes arrive one by one from here on.
	Exact bool `json:"exact,omitempty"`
}

func (c *copier) close() {
	if c.store != nil {
		_ = c.store.Close() // it was only read
		c.store, c.capture = nil, nil
	}
}

// round makes one entry for each root that the journal has gained, or at most one if it compares states.
func (c *copier) round(ctx context.Context) (Round, error) {
	for {
		round, err := c.try(ctx)
		if errors.Is(err, ingest.ErrChanged) || errors.Is(err, ingest.ErrUnseen) {
			c.capture = nil
			continue // a former leader's last entry came in between
		}
		if err != nil {
			c.close()
			err = fmt.Errorf("mirror %s: %w", c.claim.source, err)
		}
		return round, err
	}
}

func (c *copier) try(ctx context.Context) (Round, error) {
	if c.store == nil {
		opened, err := c.claim.source.open(c.secret)
		if err != nil {
			return Round{}, err
		}
		c.store = opened
	}
	if !c.lasting || c.caution != refuseRestores {
		return c.compare(ctx, errors.New("a command copied the source as it was"))
	}
	resumed := c.capture == nil
	round, err := c.replay(ctx)
	if !breaksCapture(err) {
		return round, err
	}
	c.capture = nil
	if !resumed && errors.Is(err, journal.ErrReplaced) {
		return c.try(ctx) // the source may have lost only bytes that it had not synced, which lie after the cursor
	}
	return c.compare(ctx, err)
}

// compare makes the database equal to one state of the source. The cause is why the journal is not replayed instead.
func (c *copier) compare(ctx context.Context, cause error) (Round, error) {
	// The view comes before the root, so that a slow round cannot undo what a later look at the source has brought.
	view, err := c.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return Round{}, err
	}
	defer view.Release()
	was, err := readJSON[cursor](ctx, view, c.database, property.Cursor)
	if err != nil {
		return Round{}, err
	}
	next, err := c.look(ctx)
	var at cursor
	if err == nil && c.lasting {
		next, at, err = c.landing(ctx, was, next)
	}
	if err != nil {
		return Round{}, err
	}
	write, err := c.plan(ctx, view, next, was, at)
	if err != nil {
		return Round{}, err
	}
	var gap Gap
	if c.lasting {
		if gap, err = c.mark(view, &write, was, at, cause); err != nil {
			return Round{}, err
		}
	}
	round, err := c.finish(ctx, view, write, next)
	if err == nil && gap == (Gap{}) {
		gap, err = readJSON[Gap](ctx, view, c.database, property.Gap)
	}
	if err == nil {
		c.gap, round.Exact = gap, at.Last.Offset != 0
	}
	return round, err
}

// finish submits a write, unless it is empty, after which the database has the refs of next.
func (c *copier) finish(ctx context.Context, view repo.View, write ingest.Write, next *synced) (_ Round, err error) {
	round := Round{Position: next.position, Changes: len(write.Moves), Withheld: describeWithheld(next.withheld)}
	if len(write.Moves) > 0 || len(write.Properties) > 0 {
		if round.Position, round.Chunks, err = c.submit(ctx, view, write); err != nil {
			return Round{}, err
		}
	}
	c.synced, c.reached = next, round.Position
	return round, c.compact(ctx)
}

// differences returns the write that would give the database the refs of next. It lists in next the changes that it has
// to leave out.
func (c *copier) differences(ctx context.Context, view repo.View, next *synced) (ingest.Write, error) {
	write := ingest.Write{Source: c.store, Properties: make(map[property.Property]string)}
	next.position = view.Head().Position
	moves, err := c.moves(ctx, view, next.refs)
	if err == nil {
		write.Moves, next.withheld, err = withhold(ctx, view, c.database, moves)
	}
	return write, err
}

// plan is differences for a state that was not reached through the journal. Such a state may be that of a wrong or a
// restored source, so plan adds the checks for those.
func (c *copier) plan(
	ctx context.Context, view repo.View, next *synced, was, at cursor,
) (write ingest.Write, _ error) {
	origins, err := c.originsBehind(next.stamp)
	if err != nil {
		return write, err
	}
	if write, err = c.differences(ctx, view, next); err != nil {
		return write, err
	}
	if recorded, err := property.Origins.Read(ctx, view, c.database); err != nil {
		return write, err
	} else if recorded.Text != origins {
		write.Properties[property.Origins] = origins
	}
	if len(write.Moves) == 0 {
		return write, nil
	}
	switch c.caution {
	case refuseRestores:
		write.Approve = func(updates []reflog.Update) error {
			suspicion := c.checkRestored(ctx, view, next, updates)
			if !errors.Is(suspicion, ErrRestored) {
				return suspicion
			}
			if collected, err := c.wasCollected(ctx, was, at); collected || err != nil {
				return err
			}
			return suspicion
		}
	case refuseLosses:
		write.Approve = func(updates []reflog.Update) error { return checkLosses(view, c.database, updates) }
	}
	return write, checkRelated(ctx, view, c.database, c.store, write.Moves, next.withheld)
}

// look reads the source's present refs.
func (c *copier) look(ctx context.Context) (*synced, error) {
	root, err := c.store.Root(ctx)
	if err != nil {
		return nil, err
	}
	next, err := c.load(ctx, c.store, root)
	if err != nil {
		return nil, err
	}
	if _, local := c.store.(fileStore); !local { // a backup may have a node's root, but it is no node
		next.stamp, _ = ingest.StampOf(c.refMaps[root])
	}
	if c.synced != nil && isBehind(next.stamp, c.synced.stamp) {
		return nil, fmt.Errorf("%w: at position %d, not %d", errBehind, next.stamp.Position, c.synced.stamp.Position)
	}
	return next, nil
}

// load reads the refs of a root.
func (c *copier) load(ctx context.Context, source ingest.Source, root chunk.Addr) (*synced, error) {
	refs, err := c.refMaps.load(ctx, source, root)
	if err != nil {
		return nil, err
	}
	first, err := refs.SeekKey(ctx, []byte(refname.BranchPrefix))
	if err == nil && (!first.Valid() || !bytes.HasPrefix(first.Key(), []byte(refname.BranchPrefix))) {
		err = ErrEmptySource
	}
	return &synced{root: root, refs: refs}, err
}

func isBehind(now, was ingest.Stamp) bool {
	sameCluster := now.Cluster != "" && now.Cluster == was.Cluster
	return sameCluster && cmp.Or(cmp.Compare(now.Epoch.Number, was.Epoch.Number),
		cmp.Compare(now.Position, was.Position)) < 0
}

// moves compares just the refs that changed on either side since the last round, or all if that is not known.
func (c *copier) moves(ctx context.Context, view repo.View, theirs tree.Tree) (moves []ingest.Move, err error) {
	suspects, before, err := c.changedHere(view)
	if err != nil {
		return nil, err
	}
	changedThere, err := ingest.Moves(ctx, before, theirs)
	if err != nil {
		return nil, err
	}
	for _, move := range changedThere {
		suspects[move.Ref] = true
	}
	for _, name := range slices.Sorted(maps.Keys(suspects)) {
		ours, err := view.Ref(reflog.Ref{Database: c.database, Name: name})
		if err != nil {
			return nil, err
		}
		if target, err := theirs.Addr(ctx, name); err != nil {
			return nil, err
		} else if target != ours.Target {
			moves = append(moves, ingest.Move{Ref: name, From: ours.Target, To: target})
		}
	}
	return moves, nil
}

// changedHere returns the names of the refs that may have changed here since the last round, and that round's refs. If
// the log cannot tell, it returns all names and no refs.
func (c *copier) changedHere(view repo.View) (map[string]bool, tree.Tree, error) {
	names := make(map[string]bool)
	if c.synced != nil {
		for _, held := range c.synced.withheld {
			names[held.ref] = true
		}
		var failure error
		for event, err := range ingest.Entries(view, c.synced.position) {
			failure = err
			for _, change := range event.Changes {
				if change.Ref.Database == c.database && !change.Ref.IsProperty() {
					names[change.Ref.Name] = true
				}
			}
		}
		if !errors.Is(failure, ingest.ErrUnseen) {
			return names, c.synced.refs, failure
		}
	}
	for ref, err := range view.Refs(c.database, "") {
		if err != nil {
			return nil, tree.Tree{}, err
		}
		if !ref.IsProperty() {
			names[ref.Name] = true
		}
	}
	return names, tree.Source{}.Empty(tree.Addresses()), nil
}

func (c *copier) submit(
	ctx context.Context, view repo.View, write ingest.Write,
) (position reflog.Position, chunks uint64, err error) {
	write.Database, write.Mirror, write.Since = c.database, c.claim.record(), view.Head().Position
	write.Progress = func(done, known uint64) {
		chunks = done
		c.progress(done, known)
	}
	write.Author.Name = "(mirror)" // no user can have this name
	rand.Read(write.Request[:])
	if _, local := c.store.(fileStore); !local {
		spool := openSpool(c.spoolDir, write.Source)
		defer func() { spool.close(err != nil) }()
		write.Source = spool
	}
	position, err = write.Submit(ctx, c.node, view)
	return position, chunks, err
}

// compact drops the nodes of the source's earlier ref maps, once they take as much room as the latest map.
func (c *copier) compact(ctx context.Context) error {
	if len(c.refMaps) <= 2*c.compacted+16 {
		return nil
	}
	kept := make(refMaps)
	refs, err := kept.load(ctx, ingest.Local(c.refMaps.record), c.synced.root)
	if err == nil {
		c.refMaps, c.compacted, c.synced.refs = kept, len(kept), refs
	}
	return err
}
