package primary

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEarlyViewOutlastsAWaitThatIsCalledOff(t *testing.T) {
	t.Parallel()
	n := newRig(t, 1, nil).nodes[0]
	n.create("main", small)
	view := &earlyView{View: n.store.View(), seat: n.seat, round: &round{done: make(chan struct{})}}
	defer view.Release()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := view.Confirm(ended)
	require.ErrorIs(t, err, context.Canceled)

	view.round.position = view.Head().Position
	close(view.round.done)
	latest, err := view.Confirm(t.Context())
	require.NoError(t, err)
	require.True(t, latest)
}
