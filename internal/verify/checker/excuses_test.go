package checker_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/relaychain/relaychain/internal/verify/checker"
)

func TestEachKindOfOutageExcusesOnlyItsOwn(t *testing.T) {
	during := func(node string, o Outage) Event {
		return Event{Node: node, Call: 90 * time.Second, Return: 110 * time.Second, Outage: &o}
	}
	for name, c := range map[string]struct {
		outages       []Event
		reads, writes int
	}{
		"none":                        {nil, 1, 3},
		"another voter's":             {[]Event{during("p2", Outage{})}, 1, 3},
		"its own":                     {[]Event{during("p1", Outage{})}, 0, 0},
		"some of its links":           {[]Event{during("p1", Outage{Partial: true})}, 1, 3},
		"those, and another voter's":  {[]Event{during("p1", Outage{Partial: true}), during("p2", Outage{})}, 0, 0},
		"of writes":                   {[]Event{during("p3", Outage{OnlyWrites: true})}, 1, 0},
		"it has left, long before":    {[]Event{{Node: "p1", Outage: &Outage{ForGood: true}}}, 0, 0},
		"it was struck, long before ": {[]Event{{Node: "p1", Outage: &Outage{}}}, 1, 3},
	} {
		s, h := story{}, header
		h.Voters, h.HasOutages = []string{"p1", "p2", "p3"}, true
		s.read("read", "p1", 100, Read{Branch: "b", Count: 1, Outcome: Refused})
		s.add("refused", "p1", 100, Event{Write: &Write{Op: Delete, Outcome: Refused}})
		s.add("unknown", "p1", 100, Event{Write: &Write{Op: Delete, Outcome: Unknown}})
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

func TestAFaultIsPlacedByTheClockThatTimedIt(t *testing.T) {
	record := filepath.Join(t.TempDir(), "record.gz")
	clocks := map[string]Clock{"r1": {Ahead: 24 * time.Hour, Margin: time.Millisecond}}
	recorder, err := NewRecorder(record, Header{Voters: []string{"p1"}, Clocks: clocks})
	require.NoError(t, err)
	recorder.Add(Event{Node: "r1", Read: &Read{Outcome: Refused}})
	require.NoError(t, recorder.Close())
	there := time.Now().Add(24 * time.Hour)
	judge := func(clock string) (*Report, error) {
		return JudgeFile(record, []Strike{{Node: "r1", From: there.Add(-time.Hour), Until: there, Clock: clock}})
	}

	report, err := judge("")
	require.NoError(t, err)
	require.Equal(t, 1, report.Verdicts[Available].Violations)
	report, err = judge("r1")
	require.NoError(t, err)
	require.Nil(t, report.Verdicts[Available])
	_, err = judge("r2")
	require.ErrorContains(t, err, "not measured")
}

func TestAFaultIsWidenedByTheDriftOfItsClock(t *testing.T) {
	for measuredAt, excused := range map[int]bool{50: true, 120: true, 200: false} {
		s, h := story{}, header
		h.Voters, h.HasOutages, h.Clocks = []string{"p1"}, true, map[string]Clock{"r1": {}}
		s.read("read", "r1", 100, Read{Branch: "b", Count: 1, Outcome: Refused})
		s.add("kill", "r1", 101, Event{Outage: &Outage{Clock: "r1"}})
		s.add("drifted", "r1", measuredAt, Event{Clock: &Clock{Ahead: time.Second}})
		s.add("right again", "r1", 150, Event{Clock: &Clock{}})
		verdict := Judge(h, slices.Values(s.events())).Verdicts[Available]
		require.Equal(t, excused, verdict == nil, "measured at %d s", measuredAt)
	}
}
