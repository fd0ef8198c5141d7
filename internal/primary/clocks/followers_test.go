package clocks

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// report has a follower tell the first voter the time.
func (g *group) report(name string, isListed bool, skew, down, up time.Duration) {
	stamp := g.sets[0].Stamp()
	g.pass(down)
	wall := g.now.Add(skew)
	g.pass(up)
	g.sets[0].NoteFollower(name, isListed, wall, stamp)
}

func TestALoneVotersReadingHasTheTrueTimeWhicheverClockIsWrong(t *testing.T) {
	const slowest = 100 * time.Millisecond
	for seed := range uint64(300) {
		random, g := rand.New(rand.NewPCG(seed, 0)), newGroup(1)
		skews := make([]time.Duration, 2+random.IntN(4))
		wrong := random.IntN(len(skews))
		skews[wrong] = time.Duration(random.Int64N(int64(48*time.Hour))-int64(24*time.Hour)) >> random.IntN(16)
		g.skews[0] = skews[0]
		g.sets[0] = New("p0", g.sets[0].source) // so that it never saw a jump
		for i, skew := range skews[1:] {        // a first report has no stamp
			g.sets[0].NoteFollower(fmt.Sprint("f", i), true, g.now.Add(skew), Stamp{})
			g.sets[0].Read()
		}
		for range 5 {
			for _, i := range random.Perm(len(skews) - 1) {
				delay := func() time.Duration { return time.Duration(random.Int64N(int64(slowest))) }
				g.report(fmt.Sprint("f", i), true, skews[1+i], delay(), delay())
				g.sets[0].Read()
			}
			reading, slack := g.sets[0].Read(), reflog.ClockTolerance+slowest
			require.WithinRange(t, g.now, reading.Earliest.Add(-slack), reading.Latest.Add(slack), "seed %d", seed)
			require.Equal(t, g.now.Add(skews[0]), reading.Time(), "seed %d: no follower moves the time", seed)
			if wrong != 0 && len(skews) > 2 {
				require.Equal(t, reading.Earliest, reading.Latest, "seed %d: the wrong follower is outvoted", seed)
			}
			require.Equal(t, reading.Earliest.Equal(reading.Latest), g.sets[0].Skew() == nil, "seed %d", seed)
		}
	}
}

func TestAClockThatIsSlewedAwayFromItsOnlyFollowersIsInDoubt(t *testing.T) {
	for _, step := range []time.Duration{80 * time.Millisecond, -80 * time.Millisecond} {
		g := newGroup(1)
		for range 60 {
			g.report("relay", true, 0, 0, 0)
			reading := g.sets[0].Read()
			require.WithinRange(t, g.now, reading.Earliest.Add(-reflog.ClockTolerance), reading.Latest.Add(reflog.ClockTolerance))
			g.pass(time.Second)
			g.slew += step
		}
	}
}

func TestFollowersThatCannotKnowBetterRaiseNoDoubt(t *testing.T) {
	for name, reports := range map[string]func(g *group){
		"the only one jumps": func(g *group) {
			g.report("relay", true, 0, 0, 0)
			g.sets[0].Read()
			g.report("relay", true, -time.Hour, 0, 0)
		},
		"joined ones beside a listed one": func(g *group) {
			g.report("web.1", false, time.Hour, 0, 0)
			g.report("web.2", false, time.Hour, 0, 0)
			g.report("relay", true, 0, 0, 0)
		},
		"a report is late":      func(g *group) { g.report("relay", true, 0, time.Minute, time.Minute) },
		"a report has no stamp": func(g *group) { g.sets[0].NoteFollower("relay", true, g.now.Add(-time.Hour), Stamp{}) },
	} {
		g := newGroup(1)
		reports(g)
		reading := g.sets[0].Read()
		require.Equal(t, Reading{Earliest: g.now, Latest: g.now, Unconfirmed: strings.HasPrefix(name, "a report")}, reading, name)
	}
}

func TestADoubtOutlastsItsFollowersUntilTheClockIsSet(t *testing.T) {
	g := newGroup(1)
	g.skews[0] = time.Hour
	g.sets[0] = New("p0", g.sets[0].source)
	g.report("relay", true, 0, 0, 0)
	require.Error(t, g.sets[0].Skew())
	g.pass(2 * memory)
	require.False(t, g.sets[0].Read().Earliest.After(g.now))

	g.skews[0] = 0
	g.sets[0].Read()
	g.pass(2 * probation)
	require.NoError(t, g.sets[0].Skew())
}

func TestADoubtEndsOnceTheJoinedReplicaThatRaisedItHasLeft(t *testing.T) {
	g := newGroup(1)
	g.report("web.1", false, -time.Hour, 0, 0)
	require.Error(t, g.sets[0].Skew())
	g.pass(24 * time.Hour)
	require.NoError(t, g.sets[0].Skew())
}

func TestADoubtEndsOnceAllWhoRaisedItAreForgotten(t *testing.T) {
	for _, silence := range []time.Duration{0, 2 * memory} {
		g := newGroup(1)
		g.report("a", true, -time.Hour, 0, 0)
		g.report("b", true, -time.Hour, 0, 0)
		require.Error(t, g.sets[0].Skew())
		g.pass(silence)
		for _, name := range []string{"a", "b"} {
			require.Error(t, g.sets[0].Skew())
			g.sets[0].ForgetFollowers(func(other string) bool { return other == name })
			g.pass(recountAfter)
		}
		require.NoError(t, g.sets[0].Skew())
	}
}
