// Package vcs is version control over a node's refs: transactions that read one log position and end in a commit,
// and the operations on branches, tags and databases.
package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// Errors that callers act on. Each comes wrapped.
var (
	ErrNotFound     = errors.New("not found")
	ErrExists       = errors.New("already exists")
	ErrNotBranch    = errors.New("only a branch can be written")
	ErrTooLarge     = repo.ErrTooLarge
	ErrMergeRefused = errors.New("merge refused")
	// ErrRightsChanged ends a transaction.
	ErrRightsChanged = errors.New("access is denied to the open transaction")
)

// IsNotFound reports whether err is about a database or revision that does not exist.
func IsNotFound(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, reflog.ErrNoDatabase)
}

// Repo is what all transactions on a node share.
type Repo struct {
	// caching is nil on a primary.
	caching repo.Caching
	node    repo.Node
	// mirroring may be nil.
	mirroring repo.Mirroring
	// sequencer is nil on a follower, whose writes take the uplink. That is nil on a voter. progress is either of them.
	sequencer repo.Sequencer
	uplink    repo.Uplink
	progress  repo.Progress
	maxBytes  int64
	tempDir   string
	nodes     *tree.Cache
	tables    *table.Cache
	boxFile   disk.Spare
	homes     *addrcache.Cache[home]
	joins     *addrcache.Cache[*join]
	heads     *addrcache.Cache[*commit.Commit]
	queues    queues
	merges    queues
	lanes     queues
	rivals    rivals
	supplies  supplies
	doubts    doubts
	timeline  *repo.Timeline

	summarizers summarizers
}

// New returns a Repo whose transactions may each write maxBytes of chunks, and share a cache of cacheBytes.
// Each may also have maxBytes of temporary files in tempDir.
func New(node repo.Node, maxBytes, cacheBytes int64, tempDir string) *Repo {
	tables := table.NewCache(cacheBytes)
	caching := node.Caching()
	if caching != nil {
		caching.Consult(tables.Holds)
	}
	r := &Repo{
		node: node, caching: caching,
		maxBytes: maxBytes, nodes: tables.Nodes(), tables: tables, heads: newHeads(), homes: newHomes(), joins: newJoinCache(),
		sequencer: node.Sequencer(), tempDir: tempDir, timeline: repo.NewTimeline(),
		boxFile: tables.Boxes().SpillTo(tempDir, cacheBytes),
	}
	r.rivals.repo = r
	r.mirroring, _ = node.(repo.Mirroring)
	if r.sequencer != nil {
		r.progress = r.sequencer
		r.sequencer.Serve(r.answer)
	} else if follower, ok := node.(repo.Uplinked); ok {
		r.uplink = follower.Uplink()
		r.progress = r.uplink
	}
	return r
}

// BoxFile has the copies of rows that searches by place have made.
func (r *Repo) BoxFile() disk.Spare { return r.boxFile }

// Owner is the session that a transaction belongs to.
type Owner interface {
	// Need is asked when a view is opened.
	Need() repo.Need
	// Doubt is asked then too. The writes up to it are settled first.
	Doubt() Doubt
	// Rights is asked once a view is open, so that a user whom the view shows as removed reads nothing of it.
	Rights() (*access.Rights, error)
	// MayWrite is asked before anything is staged or submitted.
	MayWrite() error
	// Tenure is the one in which the session holds named locks, or zero. Its changes land in no other.
	Tenure() uint64
	// HoldLocks precedes each try at a change of refs. It protects the tables that the session has locked, or fails if they
	// have changed.
	HoldLocks(context.Context) error
	// Program is the client's.
	Program() repo.Program
	// Wrote is told the position of each confirmed write.
	Wrote(reflog.Position)
	// OwnWrites is kept up to date by the session's transactions.
	OwnWrites() *OwnWrites
	// Visit is asked only on a follower.
	Visit() repo.Visit
}

// Tx is a transaction, for one goroutine. Its position is fixed by the first read.
type Tx struct {
	repo  *Repo
	owner Owner
	// view has all refs. A client may learn only of those that rights lets through: see View and ref.
	view      repo.View
	rights    *access.Rights
	stage     *meteredStage
	checkouts []*Checkout
	readMode  table.ReadMode
	mayUndo   bool
	files     *edits.Files
	builders  edits.Builders
	// queried marks one that has read rows for its client.
	queried bool
	// earlier are views at other positions, which a checkout, a savepoint or a draft still reads.
	earlier []repo.View
	// turns are the branches that this transaction keeps other writers off.
	turns []heldTurn
	// allowance is nil unless it has those on a follower. forFollower names the one for which a voter takes them.
	allowance   atomic.Pointer[allowance]
	forFollower string
	losses      losses
	// sentBytes is the size that the stage had when a follower last sent its chunks.
	sentBytes int64
	// place is nil unless its statement is running again in a queue. requeued says that it has had one.
	place    *place
	requeued bool
	// clashed is the branch on which Commit met a clash.
	clashed  reflog.LiveRef
	finished bool
	// refusedAt is a position that shows why the primaries refused the transaction's proposal.
	refusedAt reflog.Position
	// need is what the view was read with. unproven says that a stale mirror was read all the same.
	need     repo.Need
	unproven bool
	// firstFloor is nil until floor is called.
	firstFloor *reflog.Position
	// sharesView marks a Tx that reads the view of another, and so must not replace it.
	sharesView bool
	// watches has those of Watch, by their databases and patterns.
	watches map[reflog.Ref]*refWatch
	// drawn has its AUTO_INCREMENT values, and spare those of its earlier runs.
	drawn, spare []drawnRange
	// mayLackKeys says that the statement may have begun after the node was last known to be current.
	mayLackKeys bool
	// walks are what its merges have read of history.
	walks []*walk
	// subscriptions are made by KeepUp.
	subscriptions []*subscription
	// lastUnedited is the branch that Unedited found last in view, if any. It may have no checkout.
	lastUnedited reflog.Ref
}

// Checkout is one revision of a database, as a transaction sees it.
type Checkout struct {
	Revision
	// Root has the tables, with the transaction's changes.
	Root *table.Root

	names  []Name
	view   repo.View
	opened table.Savepoint
	// readAsOf marks a branch whose head was read, under protection, as a bare commit.
	readAsOf bool
	// rivals is nil until the footprint is to be checked against each move of the branch.
	rivals *rivalCheck
	// unseenAfter is that of the checks at its earlier positions.
	unseenAfter reflog.Position
}

// Begin starts a transaction, which must be closed.
func (r *Repo) Begin(owner Owner) *Tx { return &Tx{repo: r, owner: owner, files: r.newFiles()} }

// newFiles makes room for the edits that a transaction sorts outside memory.
func (r *Repo) newFiles() *edits.Files {
	return &edits.Files{Dir: r.tempDir, MaxBytes: r.maxBytes, ErrTooLarge: ErrTooLarge}
}

// Close drops what was not committed.
func (t *Tx) Close() {
	t.leavePlace()
	t.releaseTurns()
	t.withdrawCargo()
	for _, s := range t.subscriptions {
		t.repo.summarizers.leave(s)
	}
	t.subscriptions = nil
	t.forget()
	t.files.Close()
	if t.stage != nil {
		t.stage.Close()
		t.stage = nil
	}
}

// forget makes the next read take a new position.
func (t *Tx) forget() {
	t.countInHitRate()
	t.builders.Stop()
	if t.view != nil {
		t.view.Release()
	}
	for _, view := range t.earlier {
		view.Release()
	}
	t.view, t.earlier, t.checkouts, t.unproven, t.firstFloor = nil, nil, nil, false, nil
	t.watches, t.lastUnedited = nil, reflog.Ref{}
}

// Started reports whether the transaction has a position.
func (t *Tx) Started() bool { return t.view != nil }

// Position is the one that the transaction reads, or zero until it has started.
func (t *Tx) Position() reflog.Position {
	if t.view == nil {
		return 0
	}
	return t.view.Head().Position
}

// ReadForWriting is the position by which a transaction that set out to write has decided what to do, or zero.
func (t *Tx) ReadForWriting() reflog.Position {
	if t.stage == nil {
		return t.refusedAt
	}
	return max(t.refusedAt, t.Position())
}

// Unproven reports whether the node served the transaction's position without proof.
func (t *Tx) Unproven() bool { return t.view != nil && (t.unproven || t.view.Unproven()) }

// Finish ends a transaction that has nothing to commit.
func (t *Tx) Finish() { t.finished = true }

// Finished reports whether a commit was tried, so that only Close or Reopen may follow.
func (t *Tx) Finished() bool { return t.finished }

// View gives the refs at the transaction's position that its user may read.
func (t *Tx) View(ctx context.Context) (repo.View, error) {
	if err := t.start(ctx); err != nil {
		return nil, err
	}
	t.place.stray()
	return t.rights.Filter(t.view), nil
}

// Head gives the end of the log at the transaction's position.
func (t *Tx) Head(ctx context.Context) (reflog.Head, error) {
	if err := t.start(ctx); err != nil {
		return reflog.Head{}, err
	}
	return t.view.Head(), nil
}

// start fixes the transaction's position, unless it has one.
func (t *Tx) start(ctx context.Context) error {
	if t.view != nil {
		return nil
	}
	view, err := t.read(ctx)
	if err == nil {
		t.view = t.watch(view)
	}
	return err
}

// read opens a view, and admits it.
func (t *Tx) read(ctx context.Context) (repo.View, error) {
	if err := t.repo.Settle(ctx, t.owner.Doubt()); err != nil {
		return nil, err
	}
	t.need = t.owner.Need()
	if t.repo.uplink != nil && len(t.turns) > 0 { // the turn's position is new enough, and spares the others a round trip
		t.need.Latest, t.need.ForWriting, t.need.MinPosition = false, false, max(t.need.MinPosition, t.turns[0].position)
	}
	return t.admit(t.repo.node.Read(ctx, t.need))
}

// admit passes on the result of a read, and takes up the rights that the user has at its position or later.
func (t *Tx) admit(view repo.View, err error) (repo.View, error) {
	if err != nil {
		return nil, err
	}
	rights, err := t.owner.Rights()
	if err = cmp.Or(err, t.CheckRights(rights)); err != nil {
		view.Release()
		return nil, err
	}
	t.rights = rights
	return view, nil
}

// CheckRights fails if the transaction may have opened what its user, with these rights, may no longer read.
func (t *Tx) CheckRights(rights *access.Rights) error {
	if t.view == nil {
		return nil
	}
	return CheckStillReadable(t.rights, rights)
}

// CheckStillReadable fails if what was read with earlier rights may be hidden from the present ones.
func CheckStillReadable(earlier, rights *access.Rights) error {
	if rights.Role < access.ReadOnly && !rights.Equal(earlier) {
		return fmt.Errorf("%w, since the rights of user '%s' have changed", ErrRightsChanged, rights.Name)
	}
	return nil
}

// StartWriting fails if the node or the owner may not write.
func (t *Tx) StartWriting() error {
	if t.stage == nil {
		stage, err := t.repo.node.NewStage()
		if err != nil {
			return err
		}
		if consulting, ok := stage.(repo.Consulting); ok {
			consulting.Consult(t.repo.nodes)
		}
		t.stage = &meteredStage{Stage: stage, limit: t.repo.maxBytes}
	}
	return t.owner.MayWrite()
}

// Open returns the same Checkout for every name of one branch.
func (t *Tx) Open(ctx context.Context, name Name) (*Checkout, error) {
	for _, c := range t.checkouts {
		for _, known := range c.names {
			if known == name {
				return t.standingIn(c), t.watchFixed(c.Revision)
			}
		}
	}
	revision, err := t.Resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, c := range t.checkouts {
		if revision.Branch != "" && c.Source == revision.Source && c.Branch != "" {
			c.names = append(c.names, name)
			return c, nil
		}
	}
	c, err := t.openRevision(ctx, revision)
	if err != nil {
		return nil, err
	}
	c.names = []Name{name}
	t.checkouts = append(t.checkouts, c)
	return t.standingIn(c), t.watchFixed(revision)
}

// OpenCommit returns a read-only Checkout.
func (t *Tx) OpenCommit(ctx context.Context, database string, c *commit.Commit) (*Checkout, error) {
	return t.openRevision(ctx, Revision{Database: database, Commit: c})
}

// openRevision returns a Checkout that Commit does not know of.
func (t *Tx) openRevision(ctx context.Context, revision Revision) (*Checkout, error) {
	c := &Checkout{Revision: revision, view: t.view}
	store := t.store(revision.Database)
	store.Writable = func() (chunk.ReadWriter, error) { return c.writableIn(t) }
	root, err := table.Open(ctx, store, revision.Commit.Root)
	if err != nil {
		return nil, err
	}
	c.Root, c.opened = root, root.Savepoint()
	return c, nil
}

// writableIn has the checkout's own view behind the stage. Advance may release any other while the checkout is in use.
func (c *Checkout) writableIn(t *Tx) (chunk.ReadWriter, error) {
	if c.Branch == "" {
		return nil, fmt.Errorf("%s/%s is read-only: %w", c.Database, c.Commit.Addr, ErrNotBranch)
	}
	err := t.StartWriting()
	if err == nil && t.rights.Role < access.ReadWrite {
		// The primary would refuse the commit. This says so sooner, and before any AUTO_INCREMENT value is used up.
		err = t.rights.Require(access.ReadWrite, c.Source.Ref)
	}
	if err != nil {
		return nil, err
	}
	return readWriter{chunk.Either(t.stage, c.view), t.stage}, nil
}

func (t *Tx) store(database string) table.Store {
	return table.Store{
		Cache: t.repo.tables, Chunks: t.chunks(), Writable: t.writable, ReadMode: &t.readMode,
		Counters: countersOf(t, database), Files: t.files, MayUndo: &t.mayUndo,
	}
}

func (t *Tx) writable() (chunk.ReadWriter, error) {
	if err := t.StartWriting(); err != nil {
		return nil, err
	}
	return t.staged(), nil
}

// staged is the stage, with the transaction's view behind it. A stage alone reads the node as it is now, which may have
// collected what the transaction began on.
func (t *Tx) staged() chunk.ReadWriter {
	return readWriter{chunk.Either(t.stage, t.view), t.stage}
}

type readWriter struct {
	chunk.Getter
	chunk.Putter
}

// Edited returns the checkout that the transaction has written to, or nil.
func (t *Tx) Edited() *Checkout {
	for _, c := range t.checkouts {
		if c.Root.Dirty() {
			return c
		}
	}
	return nil
}

// CheckOneBranch fails if the transaction has written to two branches, since it can become only one commit.
func (t *Tx) CheckOneBranch() error {
	first := t.Edited()
	for _, c := range t.checkouts {
		if c != first && c.Root.Dirty() {
			a, b := first.Database+"/"+first.Branch, c.Database+"/"+c.Branch
			return fmt.Errorf("a transaction can write to one branch, not to both %s and %s", min(a, b), max(a, b))
		}
	}
	return nil
}

// meteredStage enforces the limit on a transaction's size.
type meteredStage struct {
	repo.Stage
	limit   int64
	written atomic.Int64
}

func (s *meteredStage) size() int64 { return s.written.Load() }

func (s *meteredStage) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, s, data)
}

func (s *meteredStage) PutChunk(ctx context.Context, c chunk.Chunk) error {
	if s.written.Add(int64(len(c.Data))) > s.limit {
		return fmt.Errorf("%w: the limit is %d bytes of chunks", ErrTooLarge, s.limit)
	}
	return s.Stage.PutChunk(ctx, c)
}

// History reads commits and their ancestors. The transaction must have resolved a name already.
func (t *Tx) History() tree.Source { return tree.Source{Chunks: t.chunks(), Cache: t.repo.nodes} }

// Committed reads the tables of commits, without the transaction's edits. It must have resolved a name already.
func (t *Tx) Committed() table.Store { return table.Store{Cache: t.repo.tables, Chunks: t.chunks()} }
