package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestAChangeOfKeepDoesNotWaitForACollection(t *testing.T) {
	t.Parallel()
	applied, collected := make(chan reflog.Selection, 3), make(chan struct{})
	k := newKeeper(func(_ context.Context, keeps reflog.Selection) error {
		applied <- keeps
		if keeps.Partial {
			<-collected
		}
		return nil
	}, func(err error) { assert.NoError(t, err) })
	all, none := reflog.Selection{}, reflog.Selection{Partial: true}
	require.NoError(t, k.want(all))
	require.Equal(t, all, <-applied)
	go k.run(t.Context())
	require.NoError(t, k.want(none))
	require.Equal(t, none, <-applied)
	require.NoError(t, k.want(all))
	close(collected)
	require.Equal(t, all, <-applied, "the last change wins")
}
