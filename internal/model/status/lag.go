package status

import "time"

// Lag is how long entries took from the leader's stamp until a node showed them, in the last few seconds.
type Lag struct {
	// Entries counts those that were measured.
	Entries uint64        `json:"entries" cbor:"1,keyasint,omitempty"`
	Mean    time.Duration `json:"mean_ns" cbor:"2,keyasint,omitempty"`
	Worst   time.Duration `json:"worst_ns" cbor:"3,keyasint,omitempty"`
	// Doubt is the most by which they can be wrong, if the way to the primaries and the way back differ in length.
	Doubt time.Duration `json:"doubt_ns" cbor:"4,keyasint,omitempty"`
	// AtLeast says that Worst is instead the age of an entry that the node still lacked. Only the leader sets it.
	AtLeast bool `json:"at_least,omitempty" cbor:"5,keyasint,omitempty"`
	// UnixMicro is when the node gave this account, on the clock that gives entries their times.
	UnixMicro int64 `json:"-" cbor:"6,keyasint,omitempty"`
	// Earlier is the worst of the seconds before, which older reports of the nodes below may still cover.
	Earlier time.Duration `json:"-" cbor:"7,keyasint,omitempty"`
}

// IsIdle reports whether there was no entry to measure.
func (l Lag) IsIdle() bool { return l.Entries == 0 && !l.AtLeast }

// Hop is the last step of an entry's way to a member.
type Hop struct {
	// From is the member's quickest feed, or for a voter the leader.
	From string `json:"from"`
	// Link is by how much the member's mean lag exceeds that of From, less the own delays of both.
	Link time.Duration `json:"link_ns"`
}

// ClusterLag sums up the lags of relays and replicas, silent ones included. The primaries stand in if there are none.
type ClusterLag struct {
	UnixMilli int64 `json:"unix_ms" cbor:"1,keyasint"`
	// Worst is that of Node, and Median the middle one of the nodes' means.
	Worst  time.Duration `json:"worst_ns" cbor:"2,keyasint,omitempty"`
	Median time.Duration `json:"median_ns" cbor:"3,keyasint,omitempty"`
	// AtLeast says that Worst is a lower bound.
	AtLeast bool `json:"at_least,omitempty" cbor:"4,keyasint,omitempty"`
	// Node is empty if no node had an entry to measure.
	Node string `json:"node,omitempty" cbor:"5,keyasint,omitempty"`
	// Cause is the node that adds most on the way to Node, or, if Via is set, to which the link from Via does.
	Cause string `json:"cause,omitempty" cbor:"6,keyasint,omitempty"`
	Via   string `json:"via,omitempty" cbor:"7,keyasint,omitempty"`
}
