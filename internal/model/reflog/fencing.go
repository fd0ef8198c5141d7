package reflog

import "errors"

// Fencing lets the primary group refuse a write that is still under way when its writer has been given up.
type Fencing struct {
	// Ticket is zero for a write that its own voter submits, which then takes one.
	Ticket Ticket
	// Tenure, unless it is zero, is the one in which the writer holds named locks.
	Tenure uint64
	// Premise is zero if the writer knows that what it read was current.
	Premise Premise `cbor:",omitzero"`
	// Origin is zero unless the writer's connection is at a follower. It is then that follower's ticket.
	Origin Ticket `cbor:",omitzero"`
}

// Premise is a condition, known only to the voters, under which a write's landing shows that what it read was current.
type Premise struct {
	Term, After uint64
	// Round, unless it is zero, is a check of the writer's own voter that should pass before the write is proposed.
	Round uint64 `cbor:"-"`
}

// NeedsQuiet reports whether any other write that comes first makes the premise false.
func (p Premise) NeedsQuiet() bool { return p.After != 0 }

// Ticket names one attempt at a write.
type Ticket struct {
	// Voter has the writer's connection, and Run names its process. In an Origin it is a follower.
	Voter string
	Run   uint64
	// Number rises with each ticket of a run, from 1.
	Number uint64
}

// Reasons for which the primary refuses a write by its Fencing.
var (
	ErrVoidTicket   = errors.New("the write's voter has given it up, or has been started again")
	ErrVoidOrigin   = errors.New("the node that sent the write has given it up, or has been started again")
	ErrFalsePremise = errors.New("the write may rest on a state that was not current")
	ErrVoidLocks    = errors.New("another node may have given out the writer's named locks, which are void")
)
