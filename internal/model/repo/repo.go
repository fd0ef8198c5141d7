// Package repo is the border between replication and what is built on it: SQL, the Dolt remote and the change feed.
package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Node is a running node of any role.
type Node interface {
	// Read opens a view once the node can prove that it meets need; otherwise it fails with ErrStale.
	// On a follower that is current it takes no round trip. On a primary with a majority, every view has all that is
	// confirmed.
	Read(ctx context.Context, need Need) (View, error)
	// NewStage starts a write. A follower returns a *ReadOnlyError, unless its Uplink is accepting.
	NewStage() (Stage, error)
	// Submit returns the position of the entry that p became, once that is durable on a majority and readable here.
	// All that the targets reach must be in stage or on the node, or Submit fails with a *chunk.MissingError.
	// The stage may be nil, and stays open.
	// The errors of reflog.Next come back as they are. Only after ErrUnknownOutcome may a failed write have happened.
	Submit(ctx context.Context, p *reflog.Proposal, stage Stage) (reflog.Position, error)
	// Floor is the position after which the cluster keeps its log, as far as the node has heard.
	Floor() reflog.Position
	// Coordinates returns nil on the one node of the cluster that may keep locks. Elsewhere its error says where to go.
	Coordinates() error
	// Caching is nil on a primary.
	Caching() Caching
	// Counters is nil on a follower.
	Counters() Counters
	// Sequencer is nil on a follower.
	Sequencer() Sequencer
}

// Need is how current a view must be, beyond the node's bound on staleness.
type Need struct {
	MinPosition reflog.Position
	// Kept is a position that a client has named, and at most MinPosition. No promotion may have undone it.
	Kept reflog.Position
	// Latest asks for every change that the leader had taken before the read began, and that lands.
	Latest bool
	// ForWriting is Latest for a view that may be written on later. A follower does without it where it has been told to answer
	// without the primaries: by MaxStaleness, MaxOutdated or its settings.
	ForWriting bool
	// TakenBy, with Latest or MaxStaleness, also asks for the writes that the leader had taken by a past time. That is
	// by the primaries' clocks.
	TakenBy time.Time
	// MaxStaleness, unless it is zero, takes the place of the node's bound.
	MaxStaleness time.Duration
	// MaxOutdated, unless it is zero, accepts an Outdated view from a node that is too stale, but no staler than this.
	MaxOutdated time.Duration
	// History asks that the view also read the old and new targets of its Events, from HistoryAfter on.
	History      bool
	HistoryAfter reflog.Position
	// Log asks a node that is filling in its log to wait until it has that from LogAfter on, if another can give it.
	Log      bool
	LogAfter reflog.Position
}

// Check fails with ErrStale if a promotion has undone the position that must be kept.
func (n Need) Check(head reflog.Head) error {
	if err := cmp.Or(head.CheckKept(n.Kept), head.Setbacks.Check(n.Kept)); err != nil {
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	return nil
}

// Checked passes on the result of a read, unless Check fails for its view.
func (n Need) Checked(view View, err error) (View, error) {
	if err != nil {
		return nil, err
	}
	if err := n.Check(view.Head()); err != nil {
		view.Release()
		return nil, err
	}
	return view, nil
}

// View is the refs at one position. Every chunk that they reach stays readable until Release. On a follower that lacks
// data, a read may wait for an upstream, and fail with ErrStale if none has the chunk.
// It is safe for concurrent use.
type View interface {
	Chunks
	reflog.Refs
	Head() reflog.Head
	// Databases lists the databases that have refs, in byte order, without reading all refs.
	Databases() ([]string, error)
	// OldestEvent is the lowest position that Events can start after.
	OldestEvent() reflog.Position
	// PrunedUntil is the time of the entry at OldestEvent, or zero if the node has not kept that.
	PrunedUntil() time.Time
	// Events yields the log from after up to the view's position, or a *reflog.PrunedError.
	Events(after reflog.Position) iter.Seq2[reflog.Event, error]
	// Jumps lists the resyncs among those events, in order.
	Jumps() []Jump
	// Unproven reports that an operator told the node to serve without proof, and that this view needed it.
	Unproven() bool
	Release()
}

// Chunks reads a node's chunks.
type Chunks interface {
	chunk.Getter
	GetPacked(ctx context.Context, addr chunk.Addr) (chunk.Packed, error)
	// Has reports whether the chunk, and so everything under it, can be read.
	Has(addr chunk.Addr) (bool, error)
}

// Stage holds the chunks of a write that is not yet submitted, in bounded memory. It is safe for concurrent use.
// Get looks in the stage and then on the node. Chunks that the targets do not reach may be dropped.
type Stage interface {
	chunk.ReadWriter
	// Fill fetches what roots reach and the node and the stage lack. Nothing else may use the stage meanwhile.
	Fill(ctx context.Context, roots []chunk.Addr, from chunk.Supplier) error
	// SendAhead starts the chunks that p's targets reach on their way to the other nodes, if they are many, and returns
	// once the voters have them. A later Submit with this stage, of p or of a proposal that builds on its chunks, then
	// costs only what was put since. Submit does this by itself; a writer calls it before it takes a turn that others
	// wait for. Nothing else may use the stage meanwhile.
	SendAhead(ctx context.Context, p *reflog.Proposal) error
	// Spread returns once the voters have some chunks that this node has, at most MaxSpread, and all under them. A
	// writer calls it for those that it builds on and that no ref is known to reach. Other writes would else wait.
	Spread(ctx context.Context, roots []chunk.Addr) error
	Close()
}

// Consulting is a Stage that reads old chunks again, to send the new ones as edits of them.
type Consulting interface {
	// Consult names a cache that is likely to have those. It must be called before the stage is used.
	Consult(cache chunk.Getter)
}

// MaxSpread bounds one call of Stage.Spread.
const MaxSpread = 1 << 16

// Mirrors is the primary group's record of the databases that an outside source owns.
type Mirrors interface {
	// SetMirror gives a database to a source, or takes it back if source is empty.
	SetMirror(ctx context.Context, database, source string) error
	// ReplaceMirror is SetMirror, but fails with decision.ErrMirrorChanged unless the source is old when it takes effect.
	ReplaceMirror(ctx context.Context, database, old, source string) error
	// Mirrors maps databases to their sources.
	Mirrors() map[string]string
	// MarkMirror records whether a mirror is stale, unless its source is another by then. Nothing is changed if it is
	// marked so already. A stale one was last known to equal its source at synced, which may be zero.
	MarkMirror(ctx context.Context, database, source string, stale bool, synced time.Time) error
	// InTouch reports whether a voter has been heard lately.
	InTouch(voter string) bool
	// Leading reports whether this node leads the group now, and so should do the copying.
	Leading() bool
}

// Errors that callers act on. Each comes wrapped, with the cause.
var (
	// ErrStale refuses a read. Trying again, or on another node, is safe.
	ErrStale = errors.New("this node cannot prove that it is current")
	// ErrStaleMirror refuses a read of a mirror's refs. It comes with ErrStale.
	ErrStaleMirror = errors.New("has not followed its source for longer than max_staleness")
	// ErrUnavailable refuses a write that did not happen. Trying again is safe.
	ErrUnavailable = errors.New("the primary group cannot take writes now")
	// ErrUnknownOutcome ends a write that may or may not have happened.
	ErrUnknownOutcome = errors.New("the outcome of the write is unknown")
	// ErrTooLarge refuses a write that has more chunks than a node allows.
	ErrTooLarge = errors.New("the transaction is too large")
	// ErrMirrored refuses a write to a database that a mirror's source owns.
	ErrMirrored = errors.New("the database is a mirror")
)

// ReadOnlyError refuses a write on a follower.
type ReadOnlyError struct {
	// Primary says where writes go: the names and SQL addresses that the node knows.
	Primary string
}

func (e *ReadOnlyError) Error() string {
	return fmt.Sprintf("this node is read-only; send writes to the primary: %s", e.Primary)
}
