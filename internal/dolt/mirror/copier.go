package mirror

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/journal"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/access"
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
	refuseLosses                  // a first copy: anything but moving forwards
	refuseNothing                 // a command with the operator's consent
)

// copier makes one database equal to its source, a round at a time. It replays the source's journal where it can.
// Otherwise it compares states, and so finds whatever was missed, as one change.
type copier struct {
	node     repo.Node
	cluster  string
	database string
	// lasting says that the database is to follow the source, and is not just copied once.
	lasting bool
	caution caution
	// moved says that the source has a new URL. If it shows itself to be the same, it need not only move forwards.
	moved bool
	// repeats says that this is a command beside a leader that follows the source already. Only that has an aim.
	repeats bool
	aim     *cursor
	// overtakenBy has the cursors that such a command found when it had to begin again.
	overtakenBy []cursor
	source      Source
	// record is the database's ownership, without which the group takes no entry from this copier.
	record      string
	secret      []byte
	downloadDir string
	progress    func(done, known uint64)
	contact     *contact

	// store is nil until the source is opened, and after a failure that may be the connection's.
	store   store
	refMaps refMaps
	// compacted is the number of nodes that refMaps had after its last compaction.
	compacted int
	// synced is nil before the first round that succeeds.
	synced *synced
	// reached is a position at which the database had the refs of synced.
	reached reflog.Position
	// capture is nil unless the last round replayed the journal.
	capture  *capture
	bookmark bookmark
	// landedEarly says that the last round compared states at a root after which the journal goes on.
	landedEarly      bool
	shunJournalUntil time.Time
	fetches          fetches
	policies         access.Policies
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
	// original says that the state has firstCommitRef.
	original bool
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
			c.capture, c.landedEarly = nil, false
			if round, reached := c.reachedAim(ctx); reached {
				return round, nil
			}
			continue // a former leader's last entry came in between
		}
		server, isServer := c.store.(*client)
		if err == nil {
			if isServer {
				server.continuity.noteState()
			}
			return round, nil
		}
		if c.capture = nil; !isServer || !server.isStillWatching(ctx, err) {
			c.close()
		}
		return round, fmt.Errorf("mirror %s: %w", c.source, err)
	}
}

func (c *copier) try(ctx context.Context) (Round, error) {
	c.landedEarly = false
	if c.store == nil {
		opened, err := c.source.open(c.secret, c.contact)
		if err != nil {
			return Round{}, err
		}
		if server, isServer := opened.(*client); isServer && c.lasting {
			server.follows = true
			server.startWitness(ctx)
		}
		c.store = opened
	}
	if server, isServer := c.store.(*client); isServer {
		server.continuity.beginRound(c.capture != nil && c.capture.ahead != nil)
	}
	// A journal that has the cursor's place leads on from it at any URL. That of a clone does so only to its wipe.
	if !c.lasting || c.caution != refuseRestores && !c.moved {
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

// load reads the refs of a root.
func (c *copier) load(ctx context.Context, source ingest.Source, root chunk.Addr) (*synced, error) {
	return c.refMaps.state(ctx, source, root)
}

// state is load for a root that must have a branch.
func (m refMaps) state(ctx context.Context, source ingest.Source, root chunk.Addr) (*synced, error) {
	refs, err := m.load(ctx, source, root)
	if err != nil {
		return nil, err
	}
	first, err := refs.SeekKey(ctx, []byte(refname.BranchPrefix))
	if err != nil {
		return nil, err
	}
	if !first.Valid() || !bytes.HasPrefix(first.Key(), []byte(refname.BranchPrefix)) {
		return nil, ErrEmptySource
	}
	firstCommit, err := refs.Addr(ctx, firstCommitRef)
	return &synced{root: root, refs: refs, original: !firstCommit.IsZero()}, err
}

func (c *copier) submit(
	ctx context.Context, view repo.View, write ingest.Write,
) (position reflog.Position, chunks uint64, err error) {
	if c.lasting {
		if err := noteDeletions(ctx, view, c.database, write); err != nil {
			return 0, 0, err
		}
	}
	write.Database, write.Mirror, write.Since = c.database, c.record, view.Head().Position
	// A cursor has a place in a journal, or comes with a gap, which has a position. Neither recurs.
	_, write.Fenced = write.Properties[property.Cursor]
	write.Progress = func(done, known uint64) {
		chunks = done
		c.progress(done, known)
	}
	write.Author.Name = "(mirror)" // no user can have this name
	rand.Read(write.Request[:])
	if _, local := c.store.(fileStore); !local {
		cache := openDownloadCache(c.downloadDir, write.Source)
		defer func() { cache.close(err != nil) }()
		write.Source = cache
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
