// Package protocol holds the decisions of replication: whom to follow, what to apply, when a node is current.
// It has no I/O, goroutines or clock, so a simulator drives the same code as production.
// Times are readings of the calling node's own clock, and no promise rests on comparing them with another machine's.
package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// ReportInterval is the longest that a running follower goes without making a Report.
const ReportInterval = time.Second

// Silence is how long after its last report a process still counts as live.
const Silence = 3 * ReportInterval

// Route is what flows down from the primary besides entries. Each relay adds its name to Path and passes it on.
type Route struct {
	// Path runs from a primary down to the sender. It is empty while the sender has no way to a leader.
	Path []string
	// Writers says where SQL writes go, for error messages.
	Writers       string
	Rules         Rules
	NameConflicts NameConflicts `cbor:"Claims"`
	// Distributors lists the voters and then the relays, in order of name. An offer has it only if it has changed.
	Distributors []Distributor `cbor:"Feeders,omitempty"`
	// Lagging says that changes reach the sender late.
	Lagging bool `cbor:",omitempty"`
	// Delay estimates how long a small entry takes from a voter to the sender, by its quickest feed.
	Delay time.Duration `cbor:",omitempty"`
	// Lacking says that the sender does not hold all the data, and would pass requests for chunks on.
	Lacking bool `cbor:",omitempty"`
	// Lost, if not zero, is where the log of the voter at the start of Path begins, although the floor is lower.
	// No voter that it is in touch with has more.
	Lost reflog.Position `cbor:",omitempty"`
	// Borrowed says that some node on Path follows an upstream that it does not list.
	Borrowed bool `cbor:",omitempty"`
	// Forked names a relay that has stopped at a fork, if that leaves the sender without a Path.
	Forked string `cbor:",omitempty"`
	// Announced lists the shipments that wait for their entries, oldest first.
	Announced []bundle.Notice `cbor:"Staging"`
}

// NameConflicts is what the leader has to tell about names that more than one process has used lately. Both lists are
// in order.
type NameConflicts struct {
	// Superseded still report, although a later start has taken their name.
	Superseded []Process `cbor:",omitempty"`
	// Rivals were refused a name. The process that has it repeats this in its reports, which no dead one can.
	Rivals []Rival `cbor:",omitempty"`
}

// Equal reports whether c says the same as other.
func (c NameConflicts) Equal(other NameConflicts) bool {
	return slices.Equal(c.Superseded, other.Superseded) && slices.Equal(c.Rivals, other.Rivals)
}

// Rival is a process that has asked for a name which another has.
type Rival struct {
	Name     string
	Instance uint64
}

// Rules are committed by the primary group. Those with the highest (Epoch, Version) hold.
type Rules struct {
	Epoch, Version uint64
	// Floor is the position up to which the log may be pruned. Within an epoch it only rises.
	Floor reflog.Position
	// Forgotten names the nodes that are shut out, in order.
	Forgotten []string
}

// Newer reports whether r replaces old.
func (r Rules) Newer(old Rules) bool {
	return r.Epoch > old.Epoch || r.Epoch == old.Epoch && r.Version > old.Version
}

// Forgets reports whether name is shut out.
func (r Rules) Forgets(name string) bool {
	_, found := slices.BinarySearch(r.Forgotten, name)
	return found
}

// Process is one run of a node.
type Process struct {
	Name  string
	Start uint64
}

// Join asks the primary for a start number, and pins the floor for the node.
type Join struct {
	Name string
	Role status.Role
	// Instance is random for each process, so asking again gives the same number.
	Instance uint64
	// Place identifies the locked data directory on this boot of this machine. Two live processes cannot share one, so
	// a restart in the same place need not wait for its predecessor to fall silent.
	Place string
	// Began is that machine's uptime at the process's start. It tells a successor in a Place from a predecessor whose Join is late.
	Began time.Duration
	// Refused says that the process has had ErrDuplicate, and so has outlived the proof that it has a live twin.
	Refused bool
	// Shown and its MAC let a primary that was restored from a backup find out before it answers.
	Shown reflog.Mark
	MAC   reflog.MAC `cbor:"Seal"`
}

// Reasons for which a Join is refused.
var (
	// ErrTaken means that another process of that name has been heard from lately, which may have died since.
	ErrTaken = errors.New("another process has used this identity lately")
	// ErrDuplicate means that the other one is known to have run after this one began. After either the node may ask again.
	ErrDuplicate = errors.New("another live process has this identity")
	ErrForgotten = errors.New("this node was forgotten")

	JoinRefusals = []error{ErrTaken, ErrDuplicate, ErrForgotten}
)

// Report flows up to the leader under its node's name. The highest (Start, Counter) wins.
type Report struct {
	Process
	Counter uint64
	// Durable is the node's progress, or an earlier position whose chunks it may yet ask for. The log above it must be kept.
	Durable reflog.Position
	// Shown is the node's head. A leader of the same epoch that has no such entry is contradicted, if the MAC is right.
	Shown reflog.Mark
	MAC   reflog.MAC `cbor:"Seal"`
	// Copied counts the bytes of bulk copies since Durable last changed. Getting further than before restarts the hold.
	Copied uint64
	// Prefetched lists the IDs in Route.Announced that the node does not wait for.
	Prefetched []uint64 `cbor:"Staged"`
	// Rivals lists the instances that Route.NameConflicts has under this node's name.
	Rivals []uint64 `cbor:",omitempty"`
	// Leaving marks the last report of a process that is stopping, so that its successor need not wait.
	Leaving bool
	Status  status.Node
}
