package roster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// outrun has a bot write commits of one size as fast as it may, for two minutes, to relays that take so many bytes a
// second each. It returns the bot's rate and the worst lag of the last relay in the second minute, and the longest pause
// of a one-row change.
func outrun(size int64, rates ...float64) (written float64, lag, smallPause time.Duration) {
	const step, botRate, row = 10 * time.Millisecond, 10e6, 1500
	type write struct {
		at  time.Duration
		sum float64
	}
	var brake roster.Brake
	var taken reflog.Position
	var botDue time.Duration
	tracker, log := roster.NewTracker(0), []write{{}}
	received, stored := make([]float64, len(rates)), make([]reflog.Position, len(rates))
	commit := func(now time.Duration, size int64) time.Duration {
		log = append(log, write{now, log[len(log)-1].sum + float64(size)})
		return brake.Pause(time.Unix(0, int64(now)), reflog.Position(len(log)-1), size, taken)
	}
	for now := step; now <= 2*time.Minute; now += step {
		for botDue <= now {
			botDue += commit(now, size) + time.Duration(float64(size)/botRate*float64(time.Second))
			if now > time.Minute {
				written += float64(size) / 60
			}
		}
		for i, rate := range rates {
			received[i] = min(received[i]+rate*step.Seconds(), log[len(log)-1].sum)
			for int(stored[i])+1 < len(log) && log[stored[i]+1].sum <= received[i] {
				stored[i]++
			}
			if now%protocol.ReportInterval == 0 {
				tracker.Observe(&roster.Roster{}, protocol.Report{
					Process: protocol.Process{Name: fmt.Sprint("relay", i), Start: 1}, Counter: uint64(now), Stored: stored[i],
					Status: status.Node{Self: status.Self{Role: status.Relay}, State: status.Ready},
				}, now)
			}
		}
		if next := int(stored[len(rates)-1]) + 1; next < len(log) && now > time.Minute {
			lag = max(lag, now-log[next].at)
		}
		if now%(time.Second/2) == 0 {
			taken, smallPause = tracker.Taken(now), max(smallPause, commit(now, row))
		}
	}
	return written, lag, smallPause
}

func TestAWriterThatOutrunsTheRelaysIsSlowedToTheirRate(t *testing.T) {
	for _, size := range []int64{8_000, 100_000, 1_000_000} {
		written, lag, smallPause := outrun(size, 100e6, 2.5e6, 2.5e6)
		require.InEpsilon(t, 2.5e6, written, 0.25, size)
		require.Less(t, lag, 6*time.Second, size)
		require.Less(t, smallPause, 50*time.Millisecond, size)
	}
}

func TestNoOneRelayStopsAWriter(t *testing.T) {
	for name, c := range map[string]struct {
		rates []float64
		least float64
	}{
		"one of two is slow":     {[]float64{100e6, 1e5}, 9.9e6},
		"one of three is slow":   {[]float64{100e6, 100e6, 1e5}, 9.9e6},
		"the only one is stuck":  {[]float64{0}, 9.9e6},
		"the only one trickles":  {[]float64{5e4}, 9e4},
		"one stuck and one slow": {[]float64{0, 1e5}, 9.9e6},
	} {
		written, _, _ := outrun(100_000, c.rates...)
		require.GreaterOrEqual(t, written, c.least, name)
	}
}

func TestRelaysThatKeepUpSlowNobody(t *testing.T) {
	written, _, smallPause := outrun(1_000_000, 11e6)
	require.Greater(t, written, 9.9e6)
	require.Zero(t, smallPause)
}
