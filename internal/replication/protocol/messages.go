// Package protocol holds the decisions of replication: which upstream to follow, which entries to apply, and when a
// node is current. It has no I/O, goroutines or clock, so a simulator drives the same code as production.
//
// Times are readings of the calling node's own clock. No promise rests on comparing them with another machine's.
package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

// ReportInterval is the longest that a running follower goes without making a Report.
const ReportInterval = time.Second

// Silence is how long after its last report a process still counts as live.
const Silence = 3 * ReportInterval

// MaxHops is how far below a primary a node may be. A call that is handed up ends after so many hops, since it may
// circle while routes are changing.
const MaxHops = 32

// TooDeep is the problem of a node that is further down than MaxHops, and so cannot join.
const TooDeep status.ProblemKind = "too_deep"

// Route is what flows down from the primary besides entries. Each relay adds its name to Path and passes it on.
type Route struct {
	// Path runs from a primary down to the sender. It is empty while the sender has no way to a leader.
	Path []string `cbor:"1,keyasint"`
	// Writers says where SQL writes go, for error messages.
	Writers       string        `cbor:"2,keyasint"`
	Rules         Rules         `cbor:"3,keyasint"`
	NameConflicts NameConflicts `cbor:"4,keyasint"`
	// Distributors lists the voters and then the relays, in order of name. An offer has it only if it has changed.
	Distributors []Distributor `cbor:"5,keyasint,omitempty"`
	// Lagging says that changes reach the sender late.
	Lagging bool `cbor:"6,keyasint,omitempty"`
	// Receiving says that the sender's parent is sending it something, even if that has brought no new entry yet.
	Receiving bool `cbor:"7,keyasint,omitempty"`
	// Delay estimates how long a small entry takes from a voter to the sender, by its quickest feed.
	Delay time.Duration `cbor:"8,keyasint,omitempty"`
	// Lacking says that the sender does not hold all the data, and would pass requests for chunks on.
	Lacking bool `cbor:"9,keyasint,omitempty"`
	// Refilling says that the sender is still fetching what it missed while it was empty or away.
	Refilling bool `cbor:"10,keyasint,omitempty"`
	// Lost, if not zero, says that the entries between the floor and this position are gone. The voter at the start of
	// Path lacks them, and so does every voter that it is in touch with.
	Lost reflog.Position `cbor:"11,keyasint,omitempty"`
	// Borrowed says that some node on Path follows an upstream that it does not list.
	Borrowed bool `cbor:"12,keyasint,omitempty"`
	// Forked names a relay that has stopped at a fork, if that leaves the sender without a Path.
	Forked string `cbor:"13,keyasint,omitempty"`
	// Chain ends with the sender, and each node in it lists only the one before. It is sent while Path is empty or
	// borrowed, to show a ring that no path runs through.
	Chain []string `cbor:"14,keyasint,omitempty"`
	// Announced lists the shipments that wait for their entries, oldest first.
	Announced []bundle.Notice `cbor:"15,keyasint"`
	// Reclaims says that the sender may soon get commits that a promotion gave up.
	Reclaims bool `cbor:"16,keyasint,omitempty"`
	// Keepers are the relays that may have more of those than the voter does. One that it has not heard from has no address.
	Keepers []Distributor `cbor:"20,keyasint,omitempty"`
	// RollCalls are the questions that the leader has for every node.
	RollCalls []repo.RollCall `cbor:"21,keyasint,omitempty"`
	// Seeking says that the voter is asking the relays for history, so that what is Lost may come back.
	Seeking bool `cbor:"22,keyasint,omitempty"`
	// OwnDelay is how long entries wait inside the sender. A follower gives zero if that cannot matter. Delay leaves it out.
	OwnDelay time.Duration `cbor:"23,keyasint,omitempty"`
	// WholeAt is the position at which a sender that is Refilling last had all its data.
	WholeAt reflog.Position `cbor:"24,keyasint,omitempty"`
}

// NameConflicts lists the processes that have lately used a name that another process has. Both lists are sorted.
type NameConflicts struct {
	// Superseded are processes that still send reports, although a later process has taken their name.
	Superseded []Process `cbor:",omitempty"`
	// Rivals are processes that were refused a name. The holder of the name repeats them in its reports, which proves
	// that it is alive.
	Rivals []Rival `cbor:",omitempty"`
}

// Equal reports whether c says the same as other.
func (c NameConflicts) Equal(other NameConflicts) bool {
	return slices.Equal(c.Superseded, other.Superseded) && slices.Equal(c.Rivals, other.Rivals)
}

// about returns the conflicts over one name.
func (c NameConflicts) about(name string) NameConflicts {
	return NameConflicts{
		Superseded: named(c.Superseded, name, func(p Process) string { return p.Name }),
		Rivals:     named(c.Rivals, name, func(r Rival) string { return r.Name }),
	}
}

func named[T any](sorted []T, name string, nameOf func(T) string) (found []T) {
	i, _ := slices.BinarySearchFunc(sorted, name, func(item T, name string) int { return cmp.Compare(nameOf(item), name) })
	for ; i < len(sorted) && nameOf(sorted[i]) == name; i++ {
		found = append(found, sorted[i])
	}
	return found
}

// Rival is a process that has asked for a name which another has.
type Rival struct {
	Name     string
	Instance uint64
}

// Rules are committed by the primary group. A node obeys those with the highest (Epoch, Version) that it has seen.
type Rules struct {
	Epoch, Version uint64
	// Floor is the position up to which the log may be pruned. Within an epoch it only rises.
	Floor     reflog.Position
	Forgotten decision.Forgotten
	// Signature is the primaries', over Claim. It is added as the rules leave a voter.
	Signature []byte `json:"-" cbor:",omitempty"`
}

// Claim is the text that a primary signs.
func (r Rules) Claim() []byte {
	return fmt.Appendf(nil, "rules %d %d %d %q", r.Epoch, r.Version, r.Floor, []string(r.Forgotten))
}

// Newer reports whether r replaces old.
func (r Rules) Newer(old Rules) bool {
	return r.Epoch > old.Epoch || r.Epoch == old.Epoch && r.Version > old.Version
}

// Edition tells one set of Rules from any other.
type Edition struct{ Epoch, Version uint64 }

func (r Rules) edition() Edition { return Edition{r.Epoch, r.Version} }

// Forgets reports whether name is shut out.
func (r Rules) Forgets(name string) bool { return r.Forgotten.Has(name) }

// Process is one run of a node.
type Process struct {
	Name  string
	Start uint64
}

// Join asks the primary for a start number, and pins the floor for the node.
type Join struct {
	Name string
	Role status.Role
	// Instance is a random number for each process. A process that asks twice gets the same start number.
	Instance uint64
	// Place identifies the locked data directory on this boot of this machine. Two live processes cannot share one, so
	// a restart in the same place need not wait for its predecessor to fall silent.
	Place string
	// Began is the machine's uptime when the process started. Of two Joins from one Place, it shows which is from the
	// later process.
	Began time.Duration
	// StalenessLimit and Unbounded are as in its status. They are committed before the process gets its first proof.
	StalenessLimit time.Duration `cbor:",omitempty"`
	Unbounded      bool          `cbor:",omitempty"`
	// Refused means that this process was already told, by ErrDuplicate, that another live process uses its name.
	Refused bool
	// Shown is the node's head, and MAC proves that the primary group made it. From these, a primary that was restored
	// from a backup finds out that it has lost entries before it answers.
	Shown reflog.Mark
	MAC   reflog.MAC `cbor:"Seal"`
	Provenance
}

// Reasons for which a Join is refused.
var (
	// ErrTaken means that another process of that name was heard from lately. It may have died since, so the node asks
	// again.
	ErrTaken = errors.New("another process has used this identity lately")
	// ErrDuplicate means that the other process is known to have been alive after this one started. The node may still
	// ask again.
	ErrDuplicate = errors.New("another live process has this identity")
	ErrForgotten = errors.New("this node was forgotten")

	JoinRefusals = []error{ErrTaken, ErrDuplicate, ErrForgotten}
)

// Report is a follower's state, which relays pass up to the leader. For each name the leader keeps the report with the
// highest (Start, Counter).
type Report struct {
	// Process has no Start in a report that only passes on the Shown of a rival epoch.
	Process
	Counter uint64
	// Durable is the position that the node has on disk, or an earlier one whose chunks it may still ask for. The
	// primary keeps the log above it.
	Durable reflog.Position
	// Shown is the node's head. If the MAC is valid and a leader of the same epoch lacks that entry, the leader has
	// lost entries.
	Shown reflog.Mark
	MAC   reflog.MAC `cbor:"Seal"`
	// Stored is as in a Receipt. Writers are slowed while that of most relays is far behind.
	Stored reflog.Position
	// Copied counts the bytes of bulk copies since Durable last changed. A new highest count is progress, and so renews
	// the node's hold on the log.
	Copied uint64
	// Prefetched lists the shipments in Route.Announced that the node has, or does not want.
	Prefetched []uint64 `cbor:"Staged"`
	// Rivals lists the instances that Route.NameConflicts has under this node's name.
	Rivals []uint64 `cbor:",omitempty"`
	// Leaving marks the last report of a process that is stopping, so that its successor need not wait.
	Leaving bool
	// UnixMicro is the node's wall clock, which it read when the voter's boot clock was at NotBefore or later.
	UnixMicro int64 `cbor:"1,keyasint,omitempty"`
	NotBefore Stamp `cbor:"2,keyasint,omitzero"`
	Status    status.Node
	Provenance
}
