// Package roster is the primary's record of its followers, from which the floor follows. A Roster is replicated, and
// changes only through committed commands. A Tracker is what the leader has heard lately, and makes those commands.
// The package has no I/O, goroutines or clock, and nothing in it depends on the order of a map.
package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Limits on a roster.
const (
	// MaxMembers bounds the members.
	MaxMembers = 16384
	// MaxName bounds a name and a Place in bytes.
	MaxName = 256

	// Start numbers count up from the epoch's number shifted left by epochShift, so they exceed all that earlier
	// primaries gave out. An epoch's number is a time in microseconds.
	epochShift = 10
)

// Roster is the replicated record of the followers. Its zero value is ready to use. It owns its slices, except for
// Rules.Forgotten, which is shared and never changed in place.
type Roster struct {
	Rules protocol.Rules
	// Members are in order of name.
	Members   []Member
	LastStart uint64
	// Uptime is how long the group has had a leader while anything depended on time.
	Uptime time.Duration
	// Head is the log's position at the latest Progress.
	Head reflog.Position
	// Samples are above the floor, in order.
	Samples []Sample
	// HeldBy names the member that keeps the floor down, and is empty if only the limits do.
	HeldBy string
	// Traits are by member. No command's effect depends on them, so voters of a release that drops them may share the
	// group.
	Traits map[string]Traits `cbor:",omitempty"`
	// Dismissed are the forgotten members that may still answer reads. As with Traits, no command's effect depends on them.
	Dismissed []Dismissal `cbor:",omitempty"`
	// Replaced has the numbers of the latest epochs that the group's promotions knew of, in order. No command changes it.
	Replaced []uint64 `cbor:",omitempty"`
}

// Traits are what a leader must know of a member that it has never heard. A zero field is not known.
type Traits struct {
	// Home names the first upstream that the member lists.
	Home string `cbor:",omitempty"`
	// StalenessLimit is how long it may answer reads once it is cut off.
	StalenessLimit time.Duration `cbor:",omitempty"`
	// KeepsToLimit is false for a member that only an earlier release has heard. That may have raised its limit unheard.
	KeepsToLimit bool `cbor:",omitempty"`
	// Unbounded says that its latest process answers without proof, and so whatever that limit is.
	Unbounded bool `cbor:",omitempty"`
	// Peer is a relay's address, which a replica needs that joins below it.
	Peer string `cbor:",omitempty"`
	// HTTP is the address by which an operator names it to a promotion.
	HTTP string `cbor:",omitempty"`
	// Stopped is the start number of its last process that said goodbye.
	Stopped uint64 `cbor:",omitempty"`
	// Replaced says that an earlier process of its name, at another place, may only be cut off, and still answer reads.
	Replaced bool `cbor:",omitempty"`
	// InStep says that it was in touch and current when the leader last looked. See MissingWitnesses.
	InStep bool `cbor:",omitempty"`
	// Own is the highest position that it had whole and on disk while a reader made it report an earlier one. OwnHeld
	// is Member.Held for that position, so that the reader uses none of the member's own hold.
	Own     reflog.Position `cbor:",omitempty"`
	OwnHeld time.Duration   `cbor:",omitempty"`
}

// over returns t, with what only old knows. Every Join and report knows Unbounded, and is of this release.
func (t Traits) over(old Traits) Traits {
	if t.Replaced || old.Replaced { // the limit must cover the earlier process too
		t.StalenessLimit = max(t.StalenessLimit, old.StalenessLimit)
	}
	if t.Own <= old.Own {
		t.Own, t.OwnHeld = old.Own, old.OwnHeld
	}
	return Traits{
		Own: t.Own, OwnHeld: t.OwnHeld, InStep: old.InStep, KeepsToLimit: true,
		Home: cmp.Or(t.Home, old.Home), StalenessLimit: cmp.Or(t.StalenessLimit, old.StalenessLimit),
		Peer: cmp.Or(t.Peer, old.Peer), HTTP: cmp.Or(t.HTTP, old.HTTP),
		Stopped: cmp.Or(t.Stopped, old.Stopped), Replaced: t.Replaced || old.Replaced, Unbounded: t.Unbounded,
	}
}

func withTraits(all map[string]Traits, name string, traits Traits) map[string]Traits {
	if all == nil {
		all = map[string]Traits{}
	}
	all[name] = traits
	return all
}

// Member is a follower that has joined and was not forgotten.
type Member struct {
	_               struct{} `cbor:",toarray"`
	Name            string
	Role            status.Role
	Start, Instance uint64
	Place           string
	// Durable is the position that the member last reported. Between a Join and the first report, it is the floor at
	// the time of the Join.
	Durable reflog.Position
	// Copied is the most bytes that any of the member's processes has copied since Reached last rose.
	Copied uint64
	// Held is how long the member has been behind without progress.
	Held time.Duration
	// Reached is the highest position that any of its processes has reported.
	Reached reflog.Position
	// Began is Join.Began of the member's latest process.
	Began time.Duration
}

// Log describes the log at the moment when a command is applied.
type Log struct {
	Head reflog.Position
	// Bytes counts all that was ever appended, from any start.
	Bytes int64
}

func (r *Roster) index(name string) (int, bool) {
	return slices.BinarySearchFunc(r.Members, name, func(m Member, name string) int {
		return cmp.Compare(m.Name, name)
	})
}

// Member returns a member by name.
func (r *Roster) Member(name string) (Member, bool) {
	if i, ok := r.index(name); ok {
		return r.Members[i], true
	}
	return Member{}, false
}

// Clone returns a roster that shares nothing changeable with r.
func (r *Roster) Clone() *Roster {
	clone := *r
	clone.Members, clone.Samples = slices.Clone(r.Members), slices.Clone(r.Samples)
	clone.Traits, clone.Dismissed = maps.Clone(r.Traits), slices.Clone(r.Dismissed)
	return &clone
}

// CheckName refuses what cannot be the name of a node.
func CheckName(name string) error {
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) {
		return fmt.Errorf("a node's name has 1 to %d bytes of UTF-8, unlike %.80q", MaxName, name)
	}
	return nil
}

// CheckJoin refuses a join that no roster would take.
func CheckJoin(join protocol.Join) error {
	if len(join.Place) > MaxName {
		return fmt.Errorf("the place of %.80q has over %d bytes", join.Name, MaxName)
	}
	return CheckName(join.Name)
}

// enrol returns the member of a name, which it adds if need be.
func (r *Roster) enrol(name string) (*Member, error) {
	i, ok := r.index(name)
	switch err := CheckName(name); {
	case r.Rules.Forgets(name):
		return nil, fmt.Errorf("%s: %w", name, protocol.ErrForgotten)
	case ok:
	case err != nil:
		return nil, err
	case len(r.Members) >= MaxMembers:
		return nil, fmt.Errorf("the cluster has %d followers, which is the limit: forget those that are gone",
			MaxMembers)
	default:
		r.Members = slices.Insert(r.Members, i, Member{Name: name})
	}
	return &r.Members[i], nil
}

// Join gives a process its start number. It also holds the floor where it is, since the process's disk may be older
// than the member's last report. It does not renew the hold, because a start is not progress.
//
// The number is at least atLeast, if that is below 2^48. Passing a time keeps the numbers rising even if the primary is
// restored from a backup. Nothing else rests on it.
func (r *Roster) Join(join protocol.Join, atLeast uint64) (start uint64, err error) {
	if err := CheckJoin(join); err != nil {
		return 0, err
	}
	m, err := r.enrol(join.Name)
	if err != nil {
		return 0, err
	}
	if m.Start == 0 || m.Instance != join.Instance {
		// A process that has only reported, as one does that runs through a promotion, may be anywhere.
		mayRun := r.Traits[m.Name].Stopped != m.Start && (m.Place == "" || protocol.MayCoexist(m.Place, join.Place))
		traits := Traits{StalenessLimit: join.StalenessLimit, Unbounded: join.Unbounded, Replaced: mayRun}
		r.LastStart = max(r.LastStart+1, r.Rules.Epoch<<epochShift+atLeast%(1<<48))
		m.Role, m.Start, m.Instance, m.Place = join.Role, max(r.LastStart, m.Start+1), join.Instance, join.Place
		m.Began, m.Durable = join.Began, r.Rules.Floor
		r.Traits = withTraits(r.Traits, m.Name, traits.over(r.Traits[m.Name]))
	}
	return m.Start, nil
}

// ShutOut ends the holds of the forgotten names, and refuses those and no others from now on.
func (r *Roster) ShutOut(forgotten decision.Forgotten) {
	r.Rules.Forgotten = forgotten
	for _, m := range r.Members {
		if forgotten.Has(m.Name) {
			r.dismiss(m)
		}
	}
	r.Members = slices.DeleteFunc(r.Members, func(m Member) bool { return forgotten.Has(m.Name) })
	maps.DeleteFunc(r.Traits, func(name string, _ Traits) bool { return forgotten.Has(name) })
}

// Expect makes a member of a follower that has yet to join, unless it may not. One that serves without proof stays
// a member even if it is never heard.
func (r *Roster) Expect(name string, role status.Role, unbounded bool) {
	m, err := r.enrol(name)
	if err != nil {
		return
	}
	m.Role = role
	if unbounded {
		r.Traits = withTraits(r.Traits, name, Traits{Unbounded: true}.over(r.Traits[name]))
	}
}

// Drop ends a member's hold without shutting it out. It is for a follower that becomes a voter.
func (r *Roster) Drop(name string) {
	if i, member := r.index(name); member {
		r.Members = slices.Delete(r.Members, i, i+1)
	}
	delete(r.Traits, name)
}

// BeginEpoch hands the roster to a promoted primary, whose log starts after floor.
// Each member is pinned there until it reports, since its last report may be of another history. No replica is sent to
// a relay until then either: this may be a backup on trial, whose relays belong to the living cluster.
func (r *Roster) BeginEpoch(epoch uint64, floor reflog.Position) {
	r.Rules.Epoch, r.Rules.Floor = epoch, floor
	r.Rules.Version++
	r.Samples, r.Head, r.HeldBy = nil, floor, ""
	for i := range r.Members {
		m := &r.Members[i]
		m.Durable, m.Copied, m.Held = floor, 0, 0
		m.Reached = min(m.Reached, floor) // what it gains below the floor is still progress
		traits := r.Traits[m.Name]
		traits.Peer, traits.KeepsToLimit = "", true // a promotion waits out the usual limit for all whom it does not hear
		r.Traits = withTraits(r.Traits, m.Name, traits)
	}
}
