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

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/dolt/pull"
	"github.com/relaychain/relaychain/internal/dolt/refname"
	"github.com/relaychain/relaychain/internal/dolt/tree"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/repo"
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

// copier makes one database equal to its source, a round at a time. It compares states rather than replaying
// changes, so whatever a failed round missed, the next one finds.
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
	// compacted is the size of refMaps when it last held just one map.
	compacted int
	// synced is nil before the first round that succeeds.
	synced *synced
}

// synced says that the database had the refs of a root, except for what the log shows after a position.
type synced struct {
	root     chunk.Addr
	refs     tree.Tree
	position ledger.Position
	// stamp is zero unless the source is a node of a cluster.
	stamp    ingest.Stamp
	withheld []withheld
}

// Round is the outcome of bringing a database up to date once.
type Round struct {
	// Position is one at which the database was equal to the source.
	Position ledger.Position `json:"position"`
	Changes  int             `json:"changes"`
	Chunks   uint64          `json:"chunks"`
	// Withheld says which changes of the source were left out and why, if any were.
	Withheld string `json:"withheld,omitempty"`
}

func (c *copier) close() {
	if c.store != nil {
		_ = c.store.Close() // it was only read
		c.store = nil
	}
}

// round makes at most one entry.
func (c *copier) round(ctx context.Context) (Round, error) {
	for {
		round, err := c.try(ctx)
		if errors.Is(err, ingest.ErrChanged) || errors.Is(err, ingest.ErrUnseen) {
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
	// The view comes before the root, so that a slow round cannot undo what a later look at the source has brought.
	view, err := c.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return Round{}, err
	}
	defer view.Release()
	next, err := c.look(ctx)
	if err != nil {
		return Round{}, err
	}
	next.position = view.Head().Position
	write, err := c.plan(ctx, view, next)
	if err != nil {
		return Round{}, err
	}
	round := Round{Position: next.position, Changes: len(write.Moves), Withheld: describeWithheld(next.withheld)}
	if len(write.Moves) > 0 || len(write.Properties) > 0 {
		if round.Position, round.Chunks, err = c.submit(ctx, view, write); err != nil {
			return Round{}, err
		}
	}
	c.synced = next
	return round, c.compact(ctx)
}

// plan says what would make the database equal to the source, and notes in next what it withholds.
func (c *copier) plan(ctx context.Context, view repo.View, next *synced) (write ingest.Write, _ error) {
	origins, err := c.originsBehind(next.stamp)
	if err != nil {
		return write, err
	}
	if recorded, err := property.Origins.Read(ctx, view, c.database); err != nil {
		return write, err
	} else if recorded.Text != origins {
		write.Properties = map[property.Property]string{property.Origins: origins}
	}
	moves, err := c.moves(ctx, view, next.refs)
	if err != nil {
		return write, err
	}
	if write.Moves, next.withheld, err = withhold(ctx, view, c.database, moves); err != nil || len(write.Moves) == 0 {
		return write, err
	}
	switch c.caution {
	case refuseRestores:
		write.Approve = func(updates []ledger.Update) error { return c.checkRestored(ctx, view, next, updates) }
	case refuseLosses:
		write.Approve = func(updates []ledger.Update) error { return checkLosses(view, c.database, updates) }
	}
	return write, checkRelated(ctx, view, c.database, c.store, moves)
}

// look reads the source's refs.
func (c *copier) look(ctx context.Context) (*synced, error) {
	if c.store == nil {
		opened, err := c.claim.source.open(c.secret)
		if err != nil {
			return nil, err
		}
		c.store = opened
	}
	root, err := c.store.Root(ctx)
	if err != nil {
		return nil, err
	}
	refs, err := c.refMaps.load(ctx, c.store, root)
	if err != nil {
		return nil, err
	}
	next := &synced{root: root, refs: refs}
	if _, local := c.store.(fileStore); !local { // a backup may have a node's root, but it is no node
		next.stamp, _ = ingest.StampOf(c.refMaps[root])
	}
	if c.synced != nil && isBehind(next.stamp, c.synced.stamp) {
		return nil, fmt.Errorf("%w: at position %d, not %d", errBehind, next.stamp.Position, c.synced.stamp.Position)
	}
	first, err := refs.SeekKey(ctx, []byte(refname.BranchPrefix))
	if err == nil && (!first.Valid() || !bytes.HasPrefix(first.Key(), []byte(refname.BranchPrefix))) {
		err = ErrEmptySource
	}
	return next, err
}

func isBehind(now, was ingest.Stamp) bool {
	sameCluster := now.Cluster != "" && now.Cluster == was.Cluster
	return sameCluster && cmp.Or(cmp.Compare(now.Epoch.Number, was.Epoch.Number), cmp.Compare(now.Position, was.Position)) < 0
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
		ours, err := view.Ref(ledger.Ref{Database: c.database, Name: name})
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

// changedHere returns a map of refs, and the names at which the database may differ from it.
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
) (position ledger.Position, chunks uint64, err error) {
	write.Database, write.Mirror, write.Since, write.Source = c.database, c.claim.record(), view.Head().Position, c.store
	write.Progress = func(done, known uint64) {
		chunks = done
		c.progress(done, known)
	}
	rand.Read(write.Request[:])
	if _, local := c.store.(fileStore); !local {
		spool := openSpool(c.spoolDir, c.store)
		defer func() { spool.close(err != nil) }()
		write.Source = spool
	}
	position, err = write.Submit(ctx, c.node, view)
	return position, chunks, err
}

// compact forgets earlier maps of refs once they take as much room as the latest.
func (c *copier) compact(ctx context.Context) error {
	if len(c.refMaps) <= 2*c.compacted+16 {
		return nil
	}
	kept := make(refMaps)
	refs, err := kept.load(ctx, pull.Local(c.refMaps.record), c.synced.root)
	if err == nil {
		c.refMaps, c.compacted, c.synced.refs = kept, len(kept), refs
	}
	return err
}
