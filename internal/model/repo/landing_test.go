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
func answerAfter(delay time.Duration) AskLanding {
	return func(ctx context.Context) (Landing, error) {
		asked := time.Now()
		parallel.Sleep(ctx, delay)
		return Landing{UnixMicro: asked.UnixMicro()}, ctx.Err()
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
			_, err := new(Landings).Await(t.Context(), Need{TakenBy: began}, func(ctx context.Context) (Landing, error) {
				if time.Since(began) < outage {
					return Landing{}, errors.New("no way to the leader")
				}
				return answerAfter(0)(ctx)
			})
			require.ErrorIs(t, err, want)
		}
	})
}

func TestANodeWhoseClockIsFastDoesNotTakeATimeForPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for ahead, want := range map[time.Duration]error{time.Second: nil, 40 * time.Second: ErrStale} {
			var landings Landings
			primaries := func(context.Context) (Landing, error) {
				return Landing{UnixMicro: time.Now().Add(-ahead).UnixMicro()}, nil
			}
			require.NoError(t, landings.Ask(t.Context(), primaries))
			when := time.Now()
			_, err := landings.Await(t.Context(), Need{TakenBy: when}, primaries)
			require.ErrorIs(t, err, want)
			require.Equal(t, want == nil, time.Since(when) >= ahead)
		}
	})
}

func TestALatestReadAsksThroughTwoElectionsInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		elected := time.Now().Add(8 * time.Second)
		require.NoError(t, new(Landings).Ask(t.Context(), func(context.Context) (Landing, error) {
			if time.Now().Before(elected) {
				return Landing{}, errors.New("there is no way to the leader")
			}
			return Landing{}, nil
		}))
	})
}

func TestTheAnswerOfAFastClockServesNoLaterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var landings Landings
		require.NoError(t, landings.Ask(t.Context(), func(context.Context) (Landing, error) {
			return Landing{UnixMicro: time.Now().Add(time.Hour).UnixMicro()}, nil
		}))
		time.Sleep(time.Minute)
		_, err := landings.Await(t.Context(), Need{TakenBy: time.Now()}, answerAfter(time.Hour))
		require.ErrorIs(t, err, ErrStale)
		time.Sleep(questionLife)
	})
}
