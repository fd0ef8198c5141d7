package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/lag"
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
	// then asks for the entries after a position, or for none if it is nil. SmallOnly asks only for small entries, and
	// InlineOnly for those of any length that have no shipment.
	Subscription uint64           `cbor:",omitempty"`
	Subscribe    *reflog.Position `cbor:",omitempty"`
	SmallOnly    bool             `cbor:",omitempty"`
	InlineOnly   bool             `cbor:",omitempty"`
	// ShippedToo adds to the small ones the entries whose chunks are in shipments. This upstream can be asked for them.
	ShippedToo bool     `cbor:",omitempty"`
	Sharing    *Sharing `cbor:",omitempty"`
	// Narrow says that the follower's line is likely to be full, so that entries should go first from the start.
	Narrow bool `cbor:",omitempty"`

	Ask     *Ask     `cbor:",omitempty"`
	Reports []Report `cbor:",omitempty"`
	Receipt *Receipt `cbor:",omitempty"`
	// Obeys is the edition of the follower's rules. It answers an offer that lists forgotten names, or leaves out rules
	// that the follower lacks.
	Obeys *Edition `cbor:",omitempty"`
	// Probe is a reading of the follower's clock. The upstream echoes it in an Offer, which measures the round trip.
	Probe time.Duration `cbor:",omitempty"`
	// Far goes with a Probe, and says that the link leads into another region, or is an unused standby. Offers then come
	// only as heartbeats.
	Far bool `cbor:",omitempty"`
}

// Ask requests a proof. It comes back unchanged in the answer.
type Ask struct {
	// ID rises with each ask of a process.
	ID uint64 `cbor:"1,keyasint"`
	// At and Shown are the asker's clock and position when it asked.
	At        time.Duration   `cbor:"2,keyasint"`
	Shown     reflog.Position `cbor:"3,keyasint"`
	Challenge Challenge       `cbor:"4,keyasint"`
}

// Proof answers an Ask with a head that the leader had after the ask was made.
type Proof struct {
	Ask  Ask         `cbor:"1,keyasint"`
	Head reflog.Mark `cbor:"2,keyasint"`
	// Pending says that Head may lack a write that the leader had taken by then, and was still saving.
	Pending bool `cbor:"3,keyasint,omitempty"`
	// Path leads from the Challenge of Ask to the one that a primary was given. Signature is that primary's, over Claim.
	Path      []Challenge `cbor:"4,keyasint,omitempty"`
	Signature []byte      `cbor:"5,keyasint"`
	Stamp     Stamp       `cbor:"6,keyasint,omitzero"`
	// Time serves only to measure lag, and is not signed.
	Time lag.Telling `cbor:"7,keyasint,omitzero"`
}

// Stamp is a reading of the boot clock of a lone voter's process. Followers repeat it, which dates their reports.
type Stamp struct {
	Run    uint64
	Uptime time.Duration
}

// Offer is an upstream's heartbeat. It is all that a follower hears from an upstream that is not a feed.
type Offer struct {
	// Sequence rises with each offer on a link.
	Sequence uint64 `cbor:"1,keyasint"`
	// At is a reading of the sender's clock. The follower compares it only with earlier ones, to see how much later
	// than usual the offer has arrived.
	At time.Duration `cbor:"2,keyasint,omitempty"`
	// Echo is the latest Probe, and EchoHeld how long the sender has had it.
	Echo     time.Duration   `cbor:"3,keyasint,omitempty"`
	EchoHeld time.Duration   `cbor:"4,keyasint,omitempty"`
	Head     reflog.Mark     `cbor:"5,keyasint"`
	Oldest   reflog.Position `cbor:"6,keyasint"`
	// Earlier is that of the sender's head. It shows a fork that lies behind any number of promotions.
	Earlier []reflog.Epoch `cbor:"7,keyasint,omitempty"`
	// Subscription is the number of the subscription in force, and Sent is the last position sent under it.
	Subscription uint64          `cbor:"8,keyasint,omitempty"`
	Sent         reflog.Position `cbor:"9,keyasint,omitempty"`
	// Referral, if not zero, says that the subscription's records come from a sibling. CourierRetired says that it gets
	// no more of them, so the follower must subscribe again.
	Referral       Referral `cbor:"10,keyasint,omitzero"`
	CourierRetired bool     `cbor:"11,keyasint,omitempty"`
	Route          Route    `cbor:"12,keyasint"`
	// CourierHas is the last position that the courier has reported.
	CourierHas reflog.Position `cbor:"13,keyasint,omitempty"`
	// MAC is that of Head, once there has been a promotion. It lets a follower of a rival epoch show Head to its primaries.
	MAC reflog.MAC `cbor:"14,keyasint,omitempty"`
	// Abridged says that the route has only the edition of its rules, since the follower has said that it has them.
	Abridged bool `cbor:"15,keyasint,omitempty"`
}
