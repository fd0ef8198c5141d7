package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Log is what the protocol reads of a node's store.
type Log interface {
	Head() reflog.Head
	Durable() reflog.Head
	// Oldest is the position after which the log is unbroken up to the head.
	Oldest() reflog.Position
	// HashAt knows the positions from Oldest to the head.
	HashAt(reflog.Position) (reflog.Hash, bool)
}

// Up is a message from a follower to one of its upstreams. Any may be lost, repeated or overtaken.
type Up struct {
	// Subscribe asks for the entries after a position, for as long as the link lasts.
	Subscribe   *reflog.Position `cbor:",omitempty"`
	Unsubscribe bool             `cbor:",omitempty"`
	Ask         *Ask             `cbor:",omitempty"`
	Reports     []Report         `cbor:",omitempty"`
	// Probe is the follower's clock. Its echo tells a link that is late from an upstream whose clock has stood still.
	Probe time.Duration `cbor:",omitempty"`
}

// Ask requests a proof. It comes back unchanged in the answer, so the asker keeps no record of it.
type Ask struct {
	// ID rises with each ask of a process.
	ID uint64
	// At and Shown are the asker's clock and position when it asked.
	At    time.Duration
	Shown reflog.Position
}

// Proof answers an Ask with a head that the leader had after the ask was made.
type Proof struct {
	Ask  Ask
	Head reflog.Mark
}

// Offer is an upstream's heartbeat. It is all that a follower hears from an upstream that it is not following.
type Offer struct {
	// Sequence rises with each offer on a link.
	Sequence uint64
	// At is the sender's clock. Only its rate matters: it shows how much later than usual the offer arrives.
	At time.Duration `cbor:",omitempty"`
	// Echo is the latest Probe.
	Echo       time.Duration `cbor:",omitempty"`
	Head       reflog.Mark
	Oldest     reflog.Position
	Subscribed bool
	Route      Route
}
