package lag_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/lag"
)

const ms = time.Millisecond

// link has a primary, whose clock is ahead of its follower's.
type link struct {
	ahead    time.Duration
	follower lag.Meter
}

func (l *link) logTime() time.Time { return time.Now().Add(l.ahead) }

func (l *link) ask(up, held, down time.Duration) {
	var primary lag.Clock
	time.Sleep(up + held)
	primary.Note(lag.Reading{Time: l.logTime()})
	told := primary.Tell(held)
	time.Sleep(down)
	l.follower.Clock.Hear(told, up+held+down)
}

// measure sends one entry, after a rest in which earlier ones are forgotten.
func (l *link) measure(delay time.Duration) float64 {
	time.Sleep(7 * time.Second)
	dated := l.logTime()
	time.Sleep(delay)
	l.follower.Observe(dated)
	return float64(l.follower.Recent().Worst) / float64(ms)
}

func TestNoDifferenceOfWallClocksFalsifiesTheLag(t *testing.T) {
	for _, ahead := range []time.Duration{0, 30 * ms, -30 * ms, 48 * time.Hour, -10 * 365 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			l := &link{ahead: ahead}
			l.follower.Observe(l.logTime())
			require.Nil(t, l.follower.Recent())
			l.ask(40*ms, 300*ms, 40*ms)
			assert.InDelta(t, 45, l.measure(45*ms), 0.01, ahead)
			assert.EqualValues(t, 1, l.follower.Summary().Count)
			assert.InDelta(t, 0.045, l.follower.Summary().Sum, 1e-5)

			l.ahead -= time.Minute // the primaries' clocks are set
			l.ask(50*ms, 0, 50*ms)
			assert.InDelta(t, 45, l.measure(45*ms), 0.01, ahead)
		})
	}
}

func TestAQueueInOneDirectionIsNotTakenForADifferenceOfClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &link{ahead: time.Hour}
		l.ask(ms, 0, ms)
		for began := time.Now(); time.Since(began) < time.Hour; {
			l.ask(ms, 0, 400*ms)
			require.InDelta(t, 406, l.measure(406*ms), 0.01)
		}
	})
}

func TestTheErrorStaysWithinTheDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, l := rand.New(rand.NewPCG(1, 2)), &link{}
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		for range 2000 {
			l.ahead += 200 * time.Microsecond // a drift of 30 parts in a million
			l.ask(10*ms+upTo(50*ms), upTo(time.Second), 30*ms+upTo(200*ms))
			measured := l.measure(time.Second)
			require.InDelta(t, 1000, measured, float64(l.follower.Recent().Doubt)/float64(ms)+0.01)
		}
	})
}

func TestAnAnswerThatCannotBeTrueIsIgnored(t *testing.T) {
	for _, told := range []lag.Telling{{}, {UnixMicro: 1, Held: 2 * ms}, {UnixMicro: 1, Held: -1}, {UnixMicro: 1, Doubt: -1}} {
		var clock lag.Clock
		clock.Hear(told, ms)
		_, isKnown := clock.Now()
		assert.False(t, isKnown, told)
	}
}

func TestTheFigureCoversTheLastSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m lag.Meter
		m.Clock.Note(lag.Reading{Time: time.Now()})
		m.Observe(time.Now().Add(-90 * ms))
		time.Sleep(4 * time.Second)
		m.Observe(time.Now().Add(-10 * ms))
		assert.Equal(t, []time.Duration{50 * ms, 90 * ms}, []time.Duration{m.Recent().Mean, m.Recent().Worst})
		time.Sleep(2 * time.Second)
		assert.Equal(t, []time.Duration{10 * ms, 90 * ms}, []time.Duration{m.Recent().Worst, m.Recent().Earlier})
		time.Sleep(4 * time.Second)
		assert.True(t, m.Recent().IsIdle())
	})
}

func BenchmarkObserve(b *testing.B) {
	var m lag.Meter
	dated := time.Now().Round(0)
	m.Clock.Note(lag.Reading{Time: dated})
	b.ReportAllocs()
	for b.Loop() {
		m.Observe(dated)
	}
}
