package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restart gives the first voter a new process, and if asked a new boot.
func (g *group) restart(saved Doubt, reboots bool) {
	g.pass(time.Minute)
	source, boot := g.sets[0].source, g.now.Add(-time.Second)
	if reboots {
		source = machine{g, 0, boot}
	}
	g.sets[0] = New("p0", source)
	g.sets[0].Resume(saved)
}

func doubtingGroup(skew time.Duration, isListed bool) *group {
	g := newGroup(1)
	g.skews[0] = skew
	g.restart(Doubt{}, false)
	g.report("relay", isListed, 0, 0, 0)
	return g
}

func TestADoubtOutlastsRestartsAndReboots(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour, time.Second, -time.Second} {
		g := doubtingGroup(skew, true)
		for _, reboots := range []bool{false, true, true, false} {
			g.restart(g.sets[0].Doubt(), reboots)
			g.sets[0].NoteFollower("relay", true, g.now, Stamp{}) // a first report has no stamp
			for _, silence := range []time.Duration{0, 2 * memory} {
				g.pass(silence)
				reading := g.sets[0].Read()
				require.WithinRange(t, g.now, reading.Earliest, reading.Latest, "%s off", skew)
			}
		}
	}
}

func TestAResumedDoubtEndsAsAnyOther(t *testing.T) {
	for name, end := range map[string]func(g *group){
		"the follower agrees":       func(g *group) { g.report("relay", true, g.skews[0], 0, 0) },
		"the follower is forgotten": func(g *group) { g.sets[0].ForgetFollowers(func(string) bool { return true }) },
		"the clock is set":          func(g *group) { g.skews[0] = 0 },
	} {
		for _, skew := range []time.Duration{time.Hour, -time.Hour} {
			g := doubtingGroup(skew, true)
			g.restart(g.sets[0].Doubt(), true)
			require.Error(t, g.sets[0].Skew(), name)
			end(g)
			g.pass(recountAfter)
			require.Zero(t, g.sets[0].Doubt(), name)
		}
	}
}

func TestTheResumedDoubtOfAJoinedReplicaEndsWithItsSilence(t *testing.T) {
	g := doubtingGroup(time.Hour, false)
	g.restart(g.sets[0].Doubt(), false)
	require.Error(t, g.sets[0].Skew())
	g.pass(2 * memory)
	require.NoError(t, g.sets[0].Skew())
}

func TestARightClockIsNotDoubtedAfterARestart(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		g := doubtingGroup(skew, true)
		saved := g.sets[0].Doubt()
		g.skews[0] = 0 // it is set while the voter is down
		g.restart(saved, skew == 0)
		require.NoError(t, g.sets[0].Skew())
	}
}

func TestAResumedDoubtOutvotesNoFollowerThatSpeaks(t *testing.T) {
	for _, before := range []time.Duration{time.Hour, -time.Hour, time.Second, -time.Second} {
		for _, after := range []time.Duration{time.Minute, -time.Minute} {
			g := doubtingGroup(before, true)
			g.report("silent-1", true, 0, 0, 0)
			g.report("silent-2", true, 0, 0, 0)
			saved := g.sets[0].Doubt()
			g.skews[0] = after
			g.restart(saved, false)
			g.report("relay", true, 0, 0, 0)
			reading := g.sets[0].Read()
			require.WithinRange(t, g.now, reading.Earliest, reading.Latest, "%s off, and then %s", before, after)
		}
	}
}

func TestANewFollowersReportWithoutAStampEndsNoResumedDoubt(t *testing.T) {
	g := doubtingGroup(time.Hour, true)
	g.restart(g.sets[0].Doubt(), false)
	g.sets[0].NoteFollower("new", true, g.now, Stamp{})
	require.Error(t, g.sets[0].Skew())
}
