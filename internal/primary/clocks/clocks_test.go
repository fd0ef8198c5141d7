package clocks

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// group is voters whose machines booted at different times.
type group struct {
	now   time.Time
	skews []time.Duration
	sets  []*Set
	// slew moves both clocks of every voter.
	slew time.Duration
}

func newGroup(voters int) *group {
	g := &group{now: time.Unix(1_800_000_000, 0), skews: make([]time.Duration, voters)}
	for i := range voters {
		boot := g.now.Add(-time.Duration(i+1) * time.Hour)
		g.sets = append(g.sets, New(fmt.Sprint("p", i), machine{g, i, boot}))
	}
	return g
}

// machine is the Source of one of a group's voters.
type machine struct {
	*group
	voter int
	boot  time.Time
}

func (m machine) Slewed() time.Duration { return m.slew }

func (m machine) Now() (time.Time, time.Duration) {
	return m.now.Add(m.skews[m.voter] + m.slew), m.now.Sub(m.boot) + m.slew
}

func (g *group) pass(d time.Duration) { g.now = g.now.Add(d) }

func (g *group) exchange(asker, teller int, there, back time.Duration) {
	question := g.sets[asker].Ask()
	g.pass(there)
	answer := g.sets[teller].Answer(question)
	g.pass(back)
	g.sets[asker].Note(g.sets[teller].self, answer)
}

func (g *group) exchangeAll(oneWay time.Duration) {
	for asker := range g.sets {
		for teller := range g.sets {
			if asker != teller {
				g.exchange(asker, teller, oneWay, oneWay)
			}
		}
	}
}

func TestNoOneWrongClockMovesTheTime(t *testing.T) {
	const oneWay = 5 * time.Millisecond
	for seed := range uint64(100) {
		random, voters := rand.New(rand.NewPCG(seed, 0)), 3+int(seed%3)
		g, wrong := newGroup(voters), random.IntN(voters)
		g.exchangeAll(oneWay)
		for range 50 {
			g.skews[wrong] = time.Duration(random.Int64N(int64(time.Hour))-int64(time.Hour)/2) >> random.IntN(16)
			if asker, teller := random.IntN(voters), random.IntN(voters); asker != teller {
				g.exchange(asker, teller, time.Duration(random.IntN(300))*time.Millisecond, oneWay)
			}
			for _, set := range g.sets {
				reading := set.Read()
				require.Equal(t, reading.Earliest, reading.Latest, seed)
				require.WithinDuration(t, g.now, reading.Earliest, 3*oneWay, seed)
			}
		}
	}
}

func TestOnlyTheWrongClockIsNamed(t *testing.T) {
	g := newGroup(3)
	g.skews[1] = -40 * time.Second
	g.exchangeAll(time.Millisecond)
	require.NoError(t, g.sets[0].Skew())
	require.ErrorContains(t, g.sets[1].Skew(), "the clock of p1 is 40s behind those of the other primaries")
	require.Equal(t, Reading{Earliest: g.now, Latest: g.now}, g.sets[2].Read())
}

func TestAnAnswerThatWaitedInAQueueChangesNothing(t *testing.T) {
	g := newGroup(3)
	g.exchangeAll(time.Millisecond)
	g.skews[0] = -time.Second
	g.exchange(0, 1, time.Millisecond, 3*time.Second)
	g.exchange(0, 2, time.Millisecond, 3*time.Second)
	require.WithinDuration(t, g.now, g.sets[0].Read().Earliest, 5*time.Millisecond)
}

func TestTwoClocksThatDisagreeLeaveTheTimeOpen(t *testing.T) {
	g := newGroup(3)
	g.exchangeAll(0)
	g.skews[0] = time.Hour
	require.WithinDuration(t, g.now, g.sets[0].Read().Latest, time.Millisecond, "a silent voter still counts")
	g.pass(memory + time.Second)
	g.exchange(0, 1, 0, 0)
	reading := g.sets[0].Read()
	require.WithinDuration(t, g.now, reading.Earliest, time.Millisecond)
	require.Equal(t, g.now.Add(time.Hour), reading.Latest)
	require.ErrorContains(t, g.sets[0].Skew(), "no majority")
}

func TestALoneClockIsDoubtedForAWhileAfterAJump(t *testing.T) {
	g := newGroup(1)
	g.skews[0] = time.Hour
	require.Equal(t, Reading{Earliest: g.now, Latest: g.now.Add(time.Hour), Unconfirmed: true}, g.sets[0].Read())
	require.ErrorContains(t, g.sets[0].Skew(), "1h0m0s ahead of where it would be without its jump")
	g.skews[0] = 0
	require.Equal(t, Reading{Earliest: g.now, Latest: g.now, Unconfirmed: true}, g.sets[0].Read())
	g.pass(2 * probation)
	g.skews[0] = -time.Hour
	require.Equal(t, Reading{Earliest: g.now.Add(-time.Hour), Latest: g.now, Unconfirmed: true}, g.sets[0].Read())
	g.pass(probation + time.Second)
	require.Equal(t, Reading{Earliest: g.now.Add(-time.Hour), Latest: g.now.Add(-time.Hour), Unconfirmed: true}, g.sets[0].Read())
}
