package repo

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// answerAfter is a leader that is far away, and has no write left to save.
func answerAfter(delay time.Duration) func(context.Context) (bool, error) {
	return func(ctx context.Context) (bool, error) {
		parallel.Sleep(ctx, delay)
		return false, ctx.Err()
	}
}

func TestADistantLeaderIsWaitedForAsLongAsAnyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		need, err := new(Landings).Await(t.Context(), Need{TakenBy: time.Now()}, answerAfter(9*time.Second))
		require.NoError(t, err)
		require.True(t, need.Latest)
	})
}

func TestAnAnswerThatComesTooLateForOneReadServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var landings Landings
		need, leader := Need{TakenBy: time.Now()}, answerAfter(25*time.Second)
		_, err := landings.Await(t.Context(), need, leader)
		require.ErrorIs(t, err, ErrStale)
		time.Sleep(20 * time.Second)
		_, err = landings.Await(t.Context(), need, leader)
		require.NoError(t, err)
	})
}

func TestALeaderThatIsOutOfReachIsAskedAgainForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for outage, want := range map[time.Duration]error{3 * time.Second: nil, time.Hour: ErrStale} {
			began := time.Now()
			_, err := new(Landings).Await(t.Context(), Need{TakenBy: began}, func(context.Context) (bool, error) {
				if time.Since(began) < outage {
					return false, errors.New("no way to the leader")
				}
				return false, nil
			})
			require.ErrorIs(t, err, want)
		}
	})
}
