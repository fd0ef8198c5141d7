package checker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/relaychain/relaychain/internal/verify/checker"
)

func TestDamageExcusesOneSpellOfFailedReads(t *testing.T) {
	for name, c := range map[string]struct {
		flips, failures []int // seconds
		violations      int
	}{
		"no damage":                 {nil, []int{100}, 1},
		"met long after":            {[]int{40}, []int{100, 105}, 0},
		"never mended":              {[]int{40}, []int{100, 120, 140}, 2},
		"two spells for two faults": {[]int{40, 41}, []int{100, 120}, 0},
		"again, without a source":   {[]int{40}, []int{100, 200}, 0},
	} {
		s, h := lawful(), header
		h.Voters = []string{"p1"}
		for _, second := range c.flips {
			s.add(fmt.Sprint("flip ", second), "r1", second, Event{Fault: &Fault{DamagesDisk: true}})
		}
		for _, second := range c.failures {
			s.read(fmt.Sprint("failure ", second), "r1", second, Read{Branch: "c", Count: 1, Outcome: Broken})
		}
		events := append(s.events(),
			Event{Node: "p1", Call: 195 * time.Second, Return: 205 * time.Second, Outage: &Outage{}})
		require.Equal(t, c.violations, Judge(h, slices.Values(events)).Verdicts[WholeData].Violations, name)
	}
}

func TestAnOutageExcusesOnlyWhatItCanCause(t *testing.T) {
	during := func(node string, reach Reach) Event {
		return Event{Node: node, Call: 90 * time.Second, Return: 110 * time.Second, Outage: &Outage{Reach: reach}}
	}
	for name, c := range map[string]struct {
		outages       []Event
		reads, writes int
	}{
		"none":                       {nil, 1, 3},
		"another voter's":            {[]Event{during("p2", WholeNode)}, 1, 3},
		"both other voters'":         {[]Event{during("p2", WholeNode), during("p3", WholeNode)}, 0, 0},
		"its own":                    {[]Event{during("p1", WholeNode)}, 0, 0},
		"some of its links":          {[]Event{during("p1", SomeLinks)}, 1, 3},
		"those, and another voter's": {[]Event{during("p1", SomeLinks), during("p2", WholeNode)}, 0, 0},
		"it is full":                 {[]Event{during("p1", NoRoom)}, 0, 0},
		"another is full":            {[]Event{during("p2", NoRoom)}, 1, 3},
		"both others are full":       {[]Event{during("p2", NoRoom), during("p3", NoRoom)}, 1, 0},
		"one is full, and one down":  {[]Event{during("p2", NoRoom), during("p3", WholeNode)}, 0, 0},
		"it has left, long before":   {[]Event{{Node: "p1", Outage: &Outage{ForGood: true}}}, 0, 0},
		"it was struck, long before": {[]Event{{Node: "p1", Outage: &Outage{}}}, 1, 3},
	} {
		s, h := story{}, header
		h.Voters, h.HasOutages = []string{"p1", "p2", "p3"}, true
		s.read("read", "p1", 100, Read{Branch: "b", Count: 1, Outcome: Refused})
		s.add("refused", "p1", 100, Event{Write: &Write{Op: Delete, Outcome: Refused}})
		s.add("unanswered", "p1", 100, Event{Write: &Write{Op: Delete, Outcome: Unknown}})
		s.add("failed", "p1", 100, Event{Attempt: &Attempt{Failure: "Error 1297"}})
		s.add("clash", "p1", 100, Event{Write: &Write{Op: Commit, Outcome: Refused, Declined: true}})
		s.add("confirmed", "p1", 100, Event{Attempt: &Attempt{}})
		verdicts := Judge(h, slices.Values(append(s.events(), c.outages...))).Verdicts
		for promise, want := range map[Promise]int{Available: c.reads, Writable: c.writes} {
			if want == 0 {
				require.Nil(t, verdicts[promise], name)
			} else {
				require.Equal(t, want, verdicts[promise].Violations, name)
			}
		}
	}
}

func TestNoFollowerAnswersWithLessThanWasWaitedFor(t *testing.T) {
	for second, violations := range map[int]int{99: 1, 101: 0} {
		s := lawful()
		s.add("wait", "p1", second, Event{Waited: header.Start + 1})
		s.read("read", "r9", 100, Read{Branch: RootBranch, Count: 1, Outcome: OK, Position: header.Start,
			Hash: header.Root, Tokens: []Token{0}, MaxStaleness: time.Hour})
		got := 0
		if verdict := Judge(header, slices.Values(s.events())).Verdicts[Wait]; verdict != nil {
			got = verdict.Violations
		}
		require.Equal(t, violations, got, "wait at %d s", second)
	}
}

func TestOnlyTheTableMayBeAheadOfTheFeedsWhenTheVotersAreLost(t *testing.T) {
	for _, c := range []struct {
		fromTable, lost bool
		violations      int
	}{{true, true, 0}, {true, false, 1}, {false, true, 1}} {
		s := lawful()
		s.add("ahead", "r1", 100, Event{Delivery: &Delivery{After: 900, Position: 901, FromTable: c.fromTable}})
		s.add("loss", "p1", 101, Event{Fault: &Fault{EndsHistory: c.lost}})
		require.Equal(t, c.violations, Judge(header, slices.Values(s.events())).Verdicts[Conclusive].Violations, c)
	}
}

func TestAFeedsGapIsSeenAlthoughTheTableHadTheNextEntryFirst(t *testing.T) {
	s := lawful()
	s.add("table ahead", "r1", 100, Event{Delivery: &Delivery{After: 19, Position: 20, FromTable: true}})
	s.entry("feed ahead", 101, 20)
	s.add("loss", "p1", 102, Event{Fault: &Fault{EndsHistory: true}})
	require.Equal(t, []Promise{Conclusive}, violated(Judge(header, slices.Values(s.events()))))
}
