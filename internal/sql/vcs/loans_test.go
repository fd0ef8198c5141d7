package vcs

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// lender plays the leader for a voter's loans, inside a synctest bubble.
type lender struct {
	loans loans
	// positions has that of each turn, or zero to give none.
	positions       chan reflog.Position
	asked, released atomic.Int32
}

// borrower is empty while it waits.
type borrower struct {
	position reflog.Position
	giveBack func()
	err      error
}

func withLender(t *testing.T, test func(*testing.T, *lender)) {
	synctest.Test(t, func(t *testing.T) { test(t, &lender{positions: make(chan reflog.Position)}) })
}

func (l *lender) ask() (heldTurn, bool) {
	l.asked.Add(1)
	position := <-l.positions
	return heldTurn{position: position, release: func() { l.released.Add(1) }}, position != 0
}

func (l *lender) borrow(ctx context.Context) *borrower {
	b := new(borrower)
	go func() { b.position, b.giveBack, b.err = l.loans.borrow(ctx, l.ask) }()
	synctest.Wait()
	return b
}

func (l *lender) answer(position reflog.Position) {
	l.positions <- position
	synctest.Wait()
}

func TestBorrowersShareATurnUntilTheLastGivesItBack(t *testing.T) {
	withLender(t, func(t *testing.T, l *lender) {
		borrowers := []*borrower{l.borrow(t.Context()), l.borrow(t.Context()), l.borrow(t.Context())}
		l.answer(7)
		require.EqualValues(t, 1, l.asked.Load())
		for _, b := range borrowers {
			require.EqualValues(t, 7, b.position)
			require.Zero(t, l.released.Load())
			b.giveBack()
		}
		require.EqualValues(t, 1, l.released.Load())
	})
}

func TestALateBorrowerDoesNotProlongALoan(t *testing.T) {
	withLender(t, func(t *testing.T, l *lender) {
		first := l.borrow(t.Context())
		l.answer(7)
		late := l.borrow(t.Context())
		first.giveBack()
		require.EqualValues(t, 1, l.released.Load())
		l.answer(8)
		require.EqualValues(t, 8, late.position)
		late.giveBack()
		require.EqualValues(t, 2, l.released.Load())
	})
}

func TestABorrowerThatGivesUpLeavesTheLoanToTheOthers(t *testing.T) {
	withLender(t, func(t *testing.T, l *lender) {
		ended, end := context.WithCancel(t.Context())
		end()
		patient, impatient := l.borrow(t.Context()), l.borrow(ended)
		require.ErrorIs(t, impatient.err, context.Canceled)
		impatient.giveBack()
		l.answer(7)
		require.EqualValues(t, 7, patient.position)
		require.Zero(t, l.released.Load())
		patient.giveBack()
		require.EqualValues(t, 1, l.released.Load())
	})
}

func TestATurnThatWasNotGivenIsNotReleased(t *testing.T) {
	withLender(t, func(t *testing.T, l *lender) {
		b := l.borrow(t.Context())
		l.answer(0)
		require.NoError(t, b.err)
		b.giveBack()
		require.Zero(t, l.released.Load())
	})
}
