package repo

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Progress is how far a node has applied the log.
type Progress interface {
	// Applied opens a view of what this node has applied, once that includes a position. It asks no other node, so
	// the view may lack confirmed changes.
	Applied(ctx context.Context, atLeast reflog.Position) (View, error)
	// Await returns once this node has applied a position, however long that takes.
	Await(context.Context, reflog.Position) error
}

// Sequencer is what a voter offers to writers beyond Node.Submit. Chains, contests and questions are only for speed and
// fairness: the log's compare-and-swap is what keeps a ref right.
type Sequencer interface {
	Progress
	// Early opens such a view, and starts to find out whether it is the latest. It returns nil if that is unlikely.
	Early(context.Context, EarlyScope) EarlyView
	// Chain prepares a proposal that moves one ref to a descendant of its old target. That target may be the one of
	// earlier, which is still under way; else earlier is nil. The caller must call Submit.
	Chain(p *reflog.Proposal, stage Stage, earlier Link) Link

	// Contest tells all voters that several of them write a ref. Contested is then true for a few seconds.
	Contest(ref reflog.Ref)
	Contested(ref reflog.Ref) bool
	// HoldDeletes asks all voters to put off the writes that delete a ref, so that a creation with NoTombstoneSince can land.
	// They do so for that long, or at most for a few seconds.
	HoldDeletes(length time.Duration)
	// Leading reports whether this voter leads, and so has nobody to ask.
	Leading() bool
	// AskLeader has the leader answer a question. The chunks that moves need go along from stage, which may be nil.
	// It fails with ErrNotAsked, or else with an *UnansweredError.
	AskLeader(ctx context.Context, q Question, stage Stage, moves ...reflog.Update) (Answer, error)
	// Serve sets what answers the questions of other voters.
	Serve(Answerer)

	// NewTicket is for a write that the leader is to make for this voter. It fails with ErrUnavailable.
	NewTicket(ctx context.Context) (reflog.Ticket, error)
	// Abandon gives up such a write, whose outcome is unknown. Node.Submit does so by itself.
	Abandon(reflog.Ticket)
	// Fence returns once each write that was given up before is applied here, or never will be. It costs a write.
	Fence(ctx context.Context) error
	// Tenure rises whenever another voter becomes the one for which Node.Coordinates succeeds. It is not zero after a
	// read of the latest position.
	Tenure() uint64
}

// EarlyScope says what an EarlyView is for.
type EarlyScope int

const (
	// ForStatement is for a write that can be run again if the view was behind.
	ForStatement EarlyScope = iota
	// ForTransaction is for a client's transaction, which then fails.
	ForTransaction
)

// EarlyView is a view that a writer may work on while the voter hears from a majority.
type EarlyView interface {
	View
	// Confirm waits for that, and reports whether the view has all that was confirmed before it was opened. It fails
	// with ErrStale, as Node.Read would have.
	Confirm(ctx context.Context) (latest bool, err error)
	// Premise, unless it is zero, lets a write be proposed without Confirm. If it lands, the view was the latest at some moment
	// since it was opened. It may fail with reflog.ErrFalsePremise. After Confirm it is zero.
	Premise() reflog.Premise
}

// Link is one proposal of a chain. As a Getter it has the new chunks of the links up to it that have yet to land.
type Link interface {
	chunk.Getter
	// Submit is Node.Submit. It puts the proposal in the log behind the earlier one, without waiting for its outcome.
	Submit(ctx context.Context) (reflog.Position, error)
}

// Question is what one voter asks of the leader.
type Question struct {
	// Position is one that the leader must have applied before it answers.
	Position reflog.Position
	Body     []byte
}

// Answer is the leader's reply to a Question.
type Answer struct {
	Body []byte
	// End must be called, and lets go of what the answerer has kept. Lost is closed if the leader may have done so
	// by itself.
	End  func()
	Lost <-chan struct{}
}

// Answerer answers a question on the leader. The stage has the chunks that came along, and can be submitted only in a
// Link. If release is not nil, it is called when the asker ends the answer or is gone.
type Answerer func(ctx context.Context, q Question, stage Stage) (body []byte, release func())

// ErrNotAsked means that the leader has not acted on a question: this voter leads, or knows of no leader that it can
// reach, or the chunks are too many.
var ErrNotAsked = errors.New("the leader was not asked")

// UnansweredError means that a voter may have acted on a question or an errand, or may yet do so.
type UnansweredError struct{ Cause error }

func (e *UnansweredError) Error() string {
	return "the primary that was asked did not answer: " + e.Cause.Error()
}
