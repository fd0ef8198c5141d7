package primary

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestALeadersEarlyViewCountsOnlyWithAllThatWasConfirmed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	main := others[0].create("main", small)
	for confirmed := 0; confirmed < 50; {
		others[0].edit(main, 1)
		early := leader.Sequencer().Early()
		if early == nil {
			continue
		}
		if latest, _ := early.Confirm(t.Context()); latest {
			confirmed++
			require.GreaterOrEqual(t, early.Head().Position, others[0].store.Head().Position)
		}
		early.Release()
	}

	for _, other := range others {
		other.stop()
	}
	if early := leader.Sequencer().Early(); early != nil {
		defer early.Release()
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := early.Confirm(ctx)
		require.ErrorIs(t, err, repo.ErrStale)
	}
}
