package repo

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Uplinked is a follower that can be set to take writes. Its NewStage then succeeds.
type Uplinked interface{ Uplink() Uplink }

// Uplink is such a follower's way to the voters.
type Uplink interface {
	Progress
	// Accepting reports whether the follower takes writes now.
	Accepting() bool
	// NewVisit costs nothing until the first errand. The voter checks the password at each.
	NewVisit(user, password string) Visit
	// Settle returns once each write that this process has given up, or that an earlier one has sent, is applied here or
	// never will be. It asks nobody if there can be none.
	Settle(ctx context.Context) error
}

// Visit is one session's dealings with the voters. It is safe for concurrent use.
type Visit interface {
	// Ask has a voter do an errand. The voter's own error matches what it did there. A write may also fail with an
	// *UnansweredError, and is then given up.
	Ask(ctx context.Context, e Errand) (Reply, error)
	// End lets go of what the voter keeps for the session, if anything.
	End(Subject)
}

// Subject is what an errand is about.
type Subject uint8

const (
	// Changes is for any voter, which may keep turns for the session.
	Changes Subject = iota
	// Locks is for the voter that keeps the named locks.
	Locks
	// Shipped is no errand's. A voter may keep the cargo of a big write, so that the next with the same stage brings only
	// what is new.
	Shipped
)

// Errand is what a follower asks of a voter for one of its sessions. The voter first applies all that the follower has.
type Errand struct {
	Subject Subject
	Body    []byte
	// Cargo is nil unless the errand is a write.
	Cargo *Cargo
	// Locked says that the session holds named locks. If the voter no longer keeps them, Ask fails with
	// reflog.ErrVoidLocks.
	Locked bool
}

// Cargo is the chunks that go with a write: those of the stage that the moves need.
type Cargo struct {
	Stage Stage
	Moves []reflog.Update
	// Old has what the moves' old targets reach.
	Old chunk.Getter
}

// Reply is the voter's answer to an Errand.
type Reply struct {
	Body []byte
	// Position is what the voter had applied afterwards. It is set beside the voter's own error too.
	Position reflog.Position
	// Lost is nil unless the voter now keeps something of the errand's subject, and is closed once it may not.
	Lost <-chan struct{}
}

// CodedError has the number and the SQLSTATE that a voter would give its own client for an error.
type CodedError struct {
	Number int
	State  string
	Cause  error `cbor:"-"`
}

func (e *CodedError) Error() string { return e.Cause.Error() }

func (e *CodedError) Unwrap() error { return e.Cause }
