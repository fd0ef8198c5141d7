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
	assert.True(t, post(lock, lockLease).Known)
	assert.Equal(t, []reflog.Position{7}, post(ask, 2*lockLease).Elsewhere)
	assert.Empty(t, post(ask, 2*lockLease+1).Elsewhere)
	assert.False(t, post(lock, 3*lockLease).Known)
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
