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
	// Subscription, if not zero, is the number of a subscription, which replaces those with lower numbers. Subscribe
	// then asks for the entries after a position, or for none if it is nil. SmallOnly asks only for small entries.
	Subscription uint64           `cbor:",omitempty"`
	Subscribe    *reflog.Position `cbor:",omitempty"`
	SmallOnly    bool             `cbor:",omitempty"`
	// ShippedToo adds to those the entries whose chunks are in shipments. This upstream can be asked for them.
	ShippedToo bool     `cbor:",omitempty"`
	Sharing    *Sharing `cbor:",omitempty"`
	// Narrow says that the follower's line is known to be full, so that entries should go first from the start.
	Narrow bool `cbor:",omitempty"`

	Ask     *Ask     `cbor:",omitempty"`
	Reports []Report `cbor:",omitempty"`
	Receipt *Receipt `cbor:",omitempty"`
	// Obeys has the Epoch and Version of the follower's rules. It answers an offer that lists forgotten names.
	Obeys *Rules `cbor:",omitempty"`
	// Probe is a reading of the follower's clock. The upstream echoes it in an Offer, which measures the round trip.
	Probe time.Duration `cbor:",omitempty"`
	// Far goes with a Probe, and says that the link leads into another region. Offers then come only as heartbeats.
	Far bool `cbor:",omitempty"`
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
	// Pending says that Head may lack a write that the leader had taken by then, and was still saving.
	Pending bool `cbor:",omitempty"`
}

// Offer is an upstream's heartbeat. It is all that a follower hears from an upstream that is not a feed.
type Offer struct {
	// Sequence rises with each offer on a link.
	Sequence uint64
	// At is a reading of the sender's clock. The follower compares it only with earlier ones, to see how much later
	// than usual the offer has arrived.
	At time.Duration `cbor:",omitempty"`
	// Echo is the latest Probe, and EchoHeld how long the sender has had it.
	Echo, EchoHeld time.Duration `cbor:",omitempty"`
	Head           reflog.Mark
	Oldest         reflog.Position
	// Earlier is that of the sender's head. It shows a fork that lies behind any number of promotions.
	Earlier []reflog.Epoch `cbor:",omitempty"`
	// Subscription is the number of the subscription in force, and Sent is the last position sent under it.
	Subscription uint64          `cbor:",omitempty"`
	Sent         reflog.Position `cbor:",omitempty"`
	// Referral, if not zero, says that the subscription's records come from a sibling. CourierRetired says that it gets
	// no more of them, so the follower must subscribe again.
	Referral       Referral `cbor:",omitzero"`
	CourierRetired bool     `cbor:",omitempty"`
	Route          Route
}
