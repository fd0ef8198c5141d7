package owndelay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

func TestOnlyALastingDelayCounts(t *testing.T) {
	var m Meter
	var now time.Duration
	wait := func(times int, each time.Duration) time.Duration {
		for range times {
			now += each + 10*ms
			m.Note(now, each)
		}
		return m.Delay()
	}
	require.Zero(t, wait(100, 0))
	require.Zero(t, wait(1, time.Hour), "one stall, or a leap of the clock")
	require.Zero(t, wait(100, 0))
	require.Zero(t, wait(2, 90*ms))
	require.Equal(t, 90*ms, wait(1, 90*ms))
	require.Equal(t, 90*ms, wait(100, 90*ms))
	require.Equal(t, 90*ms, wait(10, 0), "one calm span")
	require.Zero(t, wait(20, 0))
}

func TestQuickWorkDoesNotHideTheWaits(t *testing.T) {
	var m Meter
	for now := span; now < time.Second; now += span {
		m.Note(now, 96*ms)
		for i := range 1000 {
			m.Note(now+time.Duration(i)*time.Microsecond, 0)
		}
	}
	require.Equal(t, 96*ms, m.Delay())
}

func TestWatchSeesAClockThatMovesInLeaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var sound, starved Meter
		go sound.Watch(t.Context(), func() time.Duration { return time.Since(began) }, 10*ms)
		go starved.Watch(t.Context(), func() time.Duration { return time.Since(began).Truncate(200 * ms) }, 10*ms)
		time.Sleep(time.Second)
		require.Zero(t, sound.Delay())
		require.Equal(t, 190*ms, starved.Delay())
	})
}
