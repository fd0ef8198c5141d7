package reflog

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Limits on one entry.
const (
	MaxDatabaseName = 64 * utf8.UTFMax
	MaxRefName      = 1024
	MaxChanges      = 2_000_000
	MaxEntrySize    = 240 << 20
)

// Refs is the set of live refs at one position.
type Refs interface {
	// Ref returns the zero State for a ref that does not exist.
	Ref(ref Ref) (State, error)
	// Refs yields the refs of a database whose names start with prefix, in byte order.
	Refs(database, prefix string) iter.Seq2[LiveRef, error]
}

// Catalog is Refs that can also list the databases.
type Catalog interface {
	Refs
	// Databases lists the databases that have refs, in byte order, without reading all refs.
	Databases() ([]string, error)
}

// Scope says what a proposal expects of its database, which exists while it has refs.
type Scope uint8

// The scopes of a proposal.
const (
	InDatabase     Scope = iota // the database must exist
	CreateDatabase              // it must not exist
	AnyDatabase                 // it may or may not
	DropDatabase                // it must exist, and all its refs are deleted; there are no updates
)

// Update is a compare-and-swap on one ref.
type Update struct {
	Name string
	// Expect is zero to create the ref.
	Expect State
	// Target is zero to delete the ref.
	Target chunk.Addr
	// Force marks a move that is not a fast-forward.
	Force bool
	// Renew deletes a live ref and creates it again at Target, as a new incarnation.
	Renew bool
}

// Author is the user who makes a proposal.
type Author struct {
	Name string
	// Account is the position at which the user was given the password that they logged in with. It is zero for an
	// account in a node's own users file, and for the cluster itself.
	Account Position
}

// Guard requires that a ref still has a given incarnation, whatever its target is now.
type Guard struct {
	Name        string
	Incarnation Position
	// Reaches, unless it is zero, must be that target or a near ancestor of it: see CheckReach.
	Reaches chunk.Addr
}

// Proposal asks for one entry. All of it takes effect, or none.
type Proposal struct {
	Request  RequestID
	Author   Author
	Database string
	Scope    Scope
	Updates  []Update
	Guards   []Guard
	// Merged, unless it is zero, is a commit that the ref of a guard reaches. Only the voter that packs the chunks knows it.
	Merged  chunk.Addr
	Watches []Watch
	// CheckedAt, unless it is zero, is the position up to which the writer has checked the moves of the Expected refs. None
	// may have been forced since. Only that takes a ref back to a commit, so one that is as expected has made no unseen
	// move. The primary checks this, and not Next.
	CheckedAt Position `cbor:",omitempty"`
	// NoTombstoneSince, if not zero, refuses a create when any ref was deleted after that position. Deleted names are
	// not remembered, so a writer that must not revive one reads the log up to a position and names that position here.
	NoTombstoneSince Position
	// Mirror is the source on whose behalf the proposal is made. A mirrored database refuses the proposals of others.
	Mirror string
	// AllowTwins lets the proposal create a name that differs from a live one in letter case alone. It is set on
	// proposals from releases that allowed this, so that replaying an old Raft log gives the same entries as it did
	// then.
	AllowTwins bool
	// These go into the entry as they are. The primary sets the last three.
	Locks       uint64
	Margin      Margin
	OrderedFrom Position
	BundleSum   BundleSum
	// Fencing is checked by the primary, and is no part of the entry.
	Fencing Fencing
}

// Reasons for which Next makes no entry, besides a *ConflictError and a *TwinError.
var (
	ErrNoChange       = errors.New("the proposal changes nothing")
	ErrNoDatabase     = errors.New("the database does not exist")
	ErrDatabaseExists = errors.New("the database already exists")
	ErrTombstoneSince = errors.New("a ref was deleted since the writer read the log")
	ErrInvalid        = errors.New("invalid proposal")
)

// ConflictError says that a ref was not as a proposal expected. For a Watch, Ref has its pattern, and both states are
// zero.
type ConflictError struct {
	Ref             Ref
	Expected, Found State
	// Forced says that the ref may be as expected, but may have been forced since the proposal's CheckedAt.
	Forced bool `cbor:",omitempty"`
}

func (e *ConflictError) Error() string {
	switch {
	case e.Found == e.Expected:
		return fmt.Sprintf("%s changed meanwhile", e.Ref)
	case !e.Found.Exists():
		return fmt.Sprintf("%s was deleted", e.Ref)
	case !e.Expected.Exists():
		return fmt.Sprintf("%s already exists", e.Ref)
	case e.Found.Incarnation != e.Expected.Incarnation:
		return fmt.Sprintf("%s was deleted and created again", e.Ref)
	}
	return fmt.Sprintf("%s moved from %s to %s", e.Ref, e.Expected.Target, e.Found.Target)
}

// Targets lists the chunks that p would point refs at.
func (p *Proposal) Targets() []chunk.Addr {
	var targets []chunk.Addr
	for _, u := range p.Updates {
		if !u.Target.IsZero() {
			targets = append(targets, u.Target)
		}
	}
	return targets
}

// Validate checks what can be checked without the refs. Its errors wrap ErrInvalid.
func (p *Proposal) Validate() error {
	if err := checkName("database", p.Database, MaxDatabaseName); err != nil {
		return err
	}
	if p.Scope > DropDatabase || p.Scope == DropDatabase && len(p.Updates) > 0 {
		return fmt.Errorf("%w: scope %d with %d updates", ErrInvalid, p.Scope, len(p.Updates))
	}
	if p.Database == ClusterDatabase && !p.OnlyProperties() {
		return fmt.Errorf("%w: %s is not a valid database name", ErrInvalid, p.Database)
	}
	seen := make(map[string]bool, len(p.Updates))
	for _, u := range p.Updates {
		if err := checkName("ref", u.Name, MaxRefName); err != nil {
			return err
		}
		if seen[u.Name] {
			return fmt.Errorf("%w: %s is changed twice", ErrInvalid, u.Name)
		}
		seen[u.Name] = true
	}
	return nil
}

func checkName(what, name string, limit int) error {
	if name == "" || len(name) > limit || strings.ContainsRune(name, 0) {
		return fmt.Errorf("%w: a %s name has 1 to %d bytes and no NUL, unlike %.80q", ErrInvalid, what, limit, name)
	}
	return nil
}

// Next makes the entry that p becomes after head. The same arguments give the same bytes on every node.
func Next(head Head, refs Catalog, p *Proposal, now time.Time) (*Entry, error) {
	if err := p.Validate(); err != nil {
		return nil, err
	}
	if err := p.checkScope(refs); err != nil {
		return nil, err
	}
	changes, err := p.changes(head, refs)
	if err != nil {
		return nil, err
	}
	if len(changes) == 0 {
		return nil, ErrNoChange
	}
	if err := p.checkTwins(refs, changes); err != nil {
		return nil, err
	}
	entry := &Entry{Mark: Mark{Epoch: head.Epoch}, Request: p.Request, User: p.Author.Name, Changes: changes}
	entry.Locks, entry.Margin, entry.OrderedFrom, entry.BundleSum = p.Locks, p.Margin, p.OrderedFrom, p.BundleSum
	entry.finish(head, now)
	if len(changes) > MaxChanges || len(entry.encoded) > MaxEntrySize {
		return nil, fmt.Errorf("%w: %d changes in %d bytes; the limits are %d and %d",
			ErrInvalid, len(changes), len(entry.encoded), MaxChanges, MaxEntrySize)
	}
	return entry, nil
}

func (p *Proposal) checkScope(refs Refs) error {
	// If the first update expects a live ref, checking it also shows that the database exists. That saves most writes a
	// scan.
	if p.Scope == AnyDatabase || p.Scope == InDatabase && len(p.Updates) > 0 && p.Updates[0].Expect.Exists() {
		return nil
	}
	for _, err := range refs.Refs(p.Database, "") {
		if err == nil && p.Scope == CreateDatabase {
			return ErrDatabaseExists
		}
		return err
	}
	if p.Scope != CreateDatabase {
		return ErrNoDatabase
	}
	return nil
}

func (p *Proposal) changes(head Head, refs Refs) ([]Change, error) {
	for _, guard := range p.Guards {
		ref := Ref{p.Database, guard.Name}
		found, err := refs.Ref(ref)
		if err != nil {
			return nil, err
		}
		if found.Incarnation != guard.Incarnation {
			return nil, &ConflictError{Ref: ref, Expected: State{Incarnation: guard.Incarnation}, Found: found}
		}
	}
	for _, watch := range p.Watches {
		if err := watch.check(refs, p.Database); err != nil {
			return nil, err
		}
	}
	if p.Scope == DropDatabase {
		return tombstones(refs, p.Database)
	}
	changes := make([]Change, 0, len(p.Updates))
	for _, u := range p.Updates {
		ref := Ref{p.Database, u.Name}
		found, err := refs.Ref(ref)
		if err != nil {
			return nil, err
		}
		if found != u.Expect {
			return nil, &ConflictError{Ref: ref, Expected: u.Expect, Found: found}
		}
		if u.Renew && found.Exists() {
			changes = append(changes, Change{Ref: ref, Incarnation: found.Incarnation, Kind: Delete, Old: found.Target})
			found, u.Expect = State{}, State{}
		}
		if u.Target == found.Target {
			continue
		}
		change := Change{Ref: ref, Incarnation: found.Incarnation, Kind: u.kind(), Old: found.Target, New: u.Target}
		if change.Kind == Create {
			if p.NoTombstoneSince != 0 && head.LastTombstone > p.NoTombstoneSince {
				return nil, ErrTombstoneSince
			}
			change.Incarnation = head.Position + 1
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func (u Update) kind() Kind {
	switch {
	case !u.Expect.Exists():
		return Create
	case u.Target.IsZero():
		return Delete
	case u.Force:
		return Force
	}
	return Move
}

func tombstones(refs Refs, database string) ([]Change, error) {
	var changes []Change
	for live, err := range refs.Refs(database, "") {
		if err != nil {
			return nil, err
		}
		changes = append(changes, Change{Ref: live.Ref, Incarnation: live.Incarnation, Kind: Delete, Old: live.Target})
	}
	return changes, nil
}
