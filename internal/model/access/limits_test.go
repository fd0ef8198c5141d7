package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLimitsChangeOneAtATimeAndEndWithTheirUser(t *testing.T) {
	g, hash := newGroup(t), hashOf(t, "secret")
	limit := func(user string, n NewLimits) error { return g.edit(Edit{Action: Limit, User: user, NewLimits: n}) }
	for _, user := range []string{"bot", "bot2"} {
		require.NoError(t, g.edit(Edit{Action: AddUser, User: user, Hash: hash}))
		require.NoError(t, limit(user, NewLimits{Connections: new(5), Timeout: new(time.Minute)}))
	}
	require.NoError(t, limit("bot", NewLimits{Running: new(2), Timeout: new(time.Duration(0))}))
	require.NoError(t, g.edit(Edit{Action: SetPassword, User: "bot", Hash: hashOf(t, "other")}))
	other := Limits{Connections: 5, Timeout: time.Minute}
	assert.Equal(t, map[string]Limits{"bot": {Connections: 5, Running: 2}, "bot2": other}, g.policy().Limits())

	assert.ErrorContains(t, limit("nobody", NewLimits{Running: new(1)}), "no user")
	for _, wrong := range []NewLimits{{}, {Running: new(-1)}, {Connections: new(1 << 40)}, {Timeout: new(-time.Hour)}} {
		assert.Error(t, limit("bot", wrong))
	}

	require.NoError(t, g.edit(Edit{Action: RemoveUser, User: "bot"}))
	require.NoError(t, g.edit(Edit{Action: AddUser, User: "bot", Hash: hashOf(t, "third")}))
	assert.Equal(t, map[string]Limits{"bot2": other}, g.policy().Limits())
}

func TestTheLastConnectionIsForAnAdminWhoDoesNotFillTheNode(t *testing.T) {
	var usage Usage
	connect := func(name string, role Role) error {
		_, err := usage.Connect(Holding(name, role), 3)
		return err
	}
	for range 3 {
		require.NoError(t, connect("pool", Admin))
	}
	assert.ErrorIs(t, connect("pool", Admin), ErrFull)
	assert.ErrorIs(t, connect("writer", ReadWrite), ErrFull)
	assert.NoError(t, connect("root", Admin))
	assert.ErrorIs(t, connect("root", Admin), ErrFull)
	sql, _ := usage.Shares()
	assert.Equal(t, Share{Total: 4, User: "pool", Count: 3}, sql)
}

func TestAStatementWaitsAMomentForOneOfItsUsersToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var usage Usage
		rights := &Rights{Limits: Limits{Running: 1}}
		release, err := usage.Run(t.Context(), rights)
		require.NoError(t, err)
		time.AfterFunc(runningPatience/2, release)
		_, err = usage.Run(t.Context(), rights)
		require.NoError(t, err)
		_, err = usage.Run(t.Context(), rights)
		assert.ErrorIs(t, err, ErrLimit)

		killed, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = usage.Run(killed, rights)
		assert.ErrorIs(t, err, context.Canceled)
	})
}
