package repo

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestALockIsForgottenOnceItsNodeFallsSilent(t *testing.T) {
	var board LockBoard
	start := time.Now()
	post := func(note LockNote, after time.Duration) LockNews {
		news, err := board.Post(note, start.Add(after))
		require.NoError(t, err)
		return news
	}
	lock, ask := LockNote{Server: "here", ID: "lock", Position: 7, Held: true}, LockNote{Server: "there", ID: "ask"}
	post(lock, 0)
	lock.Follows = true
	assert.False(t, post(lock, LockLease).Missed)
	assert.Equal(t, []reflog.Position{7}, post(ask, 2*LockLease).Elsewhere)
	assert.Empty(t, post(ask, 2*LockLease+1).Elsewhere)
	for range 2 { // an answer may be lost
		assert.True(t, post(lock, 3*LockLease).Missed)
	}
	board = LockBoard{}
	post(LockNote{Server: lock.Server, ID: "near"}, 0)
	assert.False(t, post(lock, LockLease).Missed, "nobody elsewhere has asked the new leader")
}

func TestAFullLockBoardTakesOnlyRenewals(t *testing.T) {
	var board LockBoard
	now := time.Now()
	hold := func(id int) error {
		_, err := board.Post(LockNote{ID: strconv.Itoa(id), Held: true}, now)
		return err
	}
	for id := range maxPostedLocks {
		require.NoError(t, hold(id))
	}
	assert.ErrorIs(t, hold(maxPostedLocks), errBoardFull)
	assert.NoError(t, hold(0))
}
