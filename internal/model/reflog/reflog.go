// Package reflog is the cluster's one log of ref changes: what an entry is, how the next one is made,
// and when a node may apply it. It has no I/O and no clock.
package reflog

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Position numbers entries from 1, and position 0 is the empty log. Within an epoch each is one above the last, and a
// promotion leaves a Hole.
type Position uint64

// Hash is the SHA-256 of an encoded entry without its signature and MAC. That includes the hash of the entry before it.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:6]) }

// MarshalText gives all of h in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText undoes MarshalText.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("an entry hash has %d digits, not %d", hex.EncodedLen(len(h)), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Mark names one entry, and so the whole history up to it.
type Mark struct {
	Epoch    Epoch    `json:"epoch"`
	Position Position `json:"position"`
	Hash     Hash     `json:"hash"`
}

// Head is all that a node must know of the log so far, besides the refs, to apply the next entry. The zero Head is the
// empty log.
type Head struct {
	Mark
	Digest Digest
	// LastTombstone is the position of the latest entry that deleted a ref.
	LastTombstone Position
	// MAC is the MAC of the entry at Mark. The tag is its name on disk and on the wire.
	MAC MAC `json:"Seal"`
	// Earlier lists the epochs before the present one, oldest first, from the last that an earlier release began or
	// else from epoch 0. It is never changed in place.
	Earlier []Epoch `json:",omitempty" cbor:",omitempty"`
	// Setbacks is never changed in place either.
	Setbacks Setbacks `json:",omitempty" cbor:",omitempty"`
}

// Ref names a branch or a tag. Dolt's names are "refs/heads/B" and "refs/tags/T". See also PropertyPrefix.
type Ref struct {
	Database string
	Name     string
}

// String names a ref for people. It hides the names in ClusterDatabase, which may hold the hash of a password.
func (r Ref) String() string {
	if r.Database == ClusterDatabase {
		return "the list of users and protections"
	}
	return r.Database + "/" + r.Name
}

// Compare orders refs by database and then name.
func (r Ref) Compare(other Ref) int {
	if r.Database != other.Database {
		return strings.Compare(r.Database, other.Database)
	}
	return strings.Compare(r.Name, other.Name)
}

// State is what a ref is at some position. The zero State means that it does not exist.
type State struct {
	// Incarnation is the position of the entry that created the ref.
	Incarnation Position
	Target      chunk.Addr
}

// Exists reports whether s belongs to a live ref.
func (s State) Exists() bool { return s.Incarnation != 0 }

// LiveRef is a ref with its state.
type LiveRef struct {
	Ref
	State
}

// Kind says what a change does. Move and Force are applied alike: nothing tests ancestry.
type Kind uint8

// The kinds of change. A Delete is the tombstone.
const (
	Create Kind = iota + 1
	Move
	Force
	Delete
)

func (k Kind) String() string {
	switch k {
	case Create:
		return "create"
	case Move:
		return "move"
	case Force:
		return "force"
	case Delete:
		return "delete"
	}
	return fmt.Sprintf("kind(%d)", uint8(k))
}

// Change creates, moves or deletes one incarnation of a ref. Old is zero for a Create, and New for a Delete.
type Change struct {
	Ref         Ref
	Incarnation Position
	Kind        Kind
	Old, New    chunk.Addr
}

// Before is the state that c must find.
func (c Change) Before() State {
	if c.Kind == Create {
		return State{}
	}
	return State{Incarnation: c.Incarnation, Target: c.Old}
}

// After is the state that c leaves.
func (c Change) After() State {
	if c.Kind == Delete {
		return State{}
	}
	return State{Incarnation: c.Incarnation, Target: c.New}
}

// RequestID lets a writer find the entry that its proposal became.
type RequestID [16]byte

// Entry is an atomic set of changes. Each is to a different ref, except that a Delete may be followed at once by the
// Create of the same name. Only the first entry of an epoch may have none.
// Entries come from Next, BeginEpoch or Decode, and once signed are never changed.
type Entry struct {
	Mark
	Prev Hash
	// Digest covers all live refs after the changes.
	Digest Digest
	// Time is when the leader took the change. Times rise with positions, but those of earlier releases need not.
	Time   time.Time
	Margin Margin
	// OrderedFrom, unless it is zero, is a position from which on the times rise up to this entry's, and after which no
	// entry has Margin.Earlier. It spares a reader the search for disorder.
	OrderedFrom Position
	Request     RequestID
	// Locks is a filter of the rows that the writer had locked. Only SQL reads it.
	Locks uint64
	// BundleSum, unless it is zero, vouches for the bundle of the entry's record.
	BundleSum BundleSum
	// User made the changes. It is empty if the cluster itself did, and in the entries of earlier releases.
	User    string
	Changes []Change
	// Lost and LostSince are set only in the first entry of an epoch, to the Targets and Since of that promotion's Loss.
	Lost      []chunk.Addr
	LostSince Position
	MAC       MAC

	encoded  []byte
	isSigned bool
}

// BundleSum is a hash of a bundle. A follower stores leaves that it has not made only on the word of the primaries.
type BundleSum [20]byte

// Event is what the change feed shows: an entry, or a resync that skipped from After to Position.
// A resync has the changes that the jump implied; a ref with a new incarnation has a Delete and then a Create.
type Event struct {
	After, Position Position
	Resync          bool
	Time            time.Time
	Margin          Margin
	OrderedFrom     Position
	Request         RequestID
	Locks           uint64
	User            string
	Changes         []Change
}

// Event returns e as the change feed shows it.
func (e *Entry) Event() Event {
	return Event{
		After: e.After(), Position: e.Position, Time: e.Time, Margin: e.Margin, OrderedFrom: e.OrderedFrom,
		Request: e.Request, Locks: e.Locks, User: e.User, Changes: e.Changes,
	}
}

// Targets lists the chunks that the changes point refs at.
func (e *Entry) Targets() []chunk.Addr { return e.addrs(func(c Change) chunk.Addr { return c.New }) }

// OldTargets lists the chunks that the changes take refs away from.
func (e *Entry) OldTargets() []chunk.Addr { return e.addrs(func(c Change) chunk.Addr { return c.Old }) }

func (e *Entry) addrs(pick func(Change) chunk.Addr) []chunk.Addr {
	addrs := make([]chunk.Addr, 0, len(e.Changes))
	for _, c := range e.Changes {
		if addr := pick(c); !addr.IsZero() {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// PrunedError says that a node's log does not hold the entry that follows After.
type PrunedError struct {
	After Position
	// Oldest is the lowest position that the node can continue from.
	Oldest Position
}

func (e *PrunedError) Error() string {
	return fmt.Sprintf("the log after position %d was pruned: this node has it after %d", e.After, e.Oldest)
}
