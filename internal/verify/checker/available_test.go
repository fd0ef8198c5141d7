package checker_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/relaychain/relaychain/internal/verify/checker"
)

func TestARefusedReadNeedsAnExcuse(t *testing.T) {
	type outage struct {
		node        string
		from, until int // seconds
	}
	three, five := []string{"p1", "p2", "p3"}, []string{"p1", "p2", "p3", "p4", "p5"}
	for name, c := range map[string]struct {
		voters     []string
		outages    []outage
		violations int
	}{
		"no outage":                {three, nil, 1},
		"its own":                  {three, []outage{{"r1", 90, 110}}, 0},
		"its own, within grace":    {three, []outage{{"r1", 90, 96}}, 0},
		"its own, past grace":      {three, []outage{{"r1", 90, 94}}, 1},
		"its own, afterwards":      {three, []outage{{"r1", 101, 110}}, 1},
		"a relay's":                {three, []outage{{"relay", 90, 110}}, 1},
		"the clients'":             {three, []outage{{Clients, 100, 101}}, 0},
		"one voter's, twice":       {three, []outage{{"p1", 90, 110}, {"p1", 95, 105}}, 1},
		"two voters', in turn":     {three, []outage{{"p1", 90, 99}, {"p2", 100, 110}}, 1},
		"two of three voters'":     {three, []outage{{"p1", 90, 99}, {"p2", 98, 110}}, 0},
		"two of five voters'":      {five, []outage{{"p1", 90, 110}, {"p2", 90, 110}}, 1},
		"three of the five voters": {five, []outage{{"p1", 90, 110}, {"p2", 90, 110}, {"p3", 90, 110}}, 0},
	} {
		s, h := lawful(), header
		h.Voters, h.HasOutages = c.voters, true
		s.read("refused", "r1", 100, Read{Branch: "b", Count: 1, Outcome: Refused})
		events := s.events()
		for _, o := range c.outages {
			from, until := Time(o.from)*time.Second, Time(o.until)*time.Second
			events = append(events, Event{Node: o.node, Call: from, Return: until, Outage: &Outage{}})
		}
		require.Equal(t, c.violations, Judge(h, slices.Values(events)).Verdicts[Available].Violations, name)
	}
}

// unexcusedWrites are those of the lawful story, which has no outages of its own.
const unexcusedWrites = 3

func TestDamageExcusesOneRestartFromWhenItIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		flips, findings       []int // seconds
		unavailable, needless int
	}{
		"never found":           {[]int{99}, nil, 1, 0},
		"found much later":      {[]int{10}, []int{91}, 0, 0},
		"the restart is late":   {[]int{10}, []int{89}, 1, 0},
		"said twice":            {[]int{10}, []int{85, 94}, 1, 0},
		"found after the read":  {[]int{10}, []int{101}, 1, 0},
		"two restarts for one":  {[]int{10}, []int{20, 95}, 1, 1},
		"two restarts for two":  {[]int{10, 15}, []int{20, 95}, 0, 0},
		"killed in the restart": {[]int{10}, []int{49, 95}, 0, 0},
		"and one more after it": {[]int{10}, []int{49, 55, 95}, 1, 1},
		"a restart for nothing": {nil, []int{95}, 1, 1},
		"the same after a kill": {nil, []int{51}, 1, 1},
	} {
		s, h := lawful(), header
		h.Voters, h.HasOutages = []string{"p1"}, true
		s.read("refused", "r1", 100, Read{Branch: "b", Count: 1, Outcome: Refused})
		events := append(s.events(),
			Event{Node: "r1", Call: 50 * time.Second, Return: 51 * time.Second, Outage: &Outage{}})
		for i, second := range slices.Concat(c.flips, c.findings) {
			at, fault := Time(second)*time.Second, &Fault{DamagesDisk: i < len(c.flips), FindsDamage: i >= len(c.flips)}
			events = append(events, Event{Node: "r1", Call: at, Return: at, Fault: fault})
		}
		report := Judge(h, slices.Values(events))
		require.Equal(t, c.unavailable, report.Verdicts[Available].Violations, name)
		require.Equal(t, unexcusedWrites, report.Verdicts[Writable].Violations, name)
		require.Equal(t, c.unavailable+c.needless+unexcusedWrites, report.Violations(), name)
	}
}

func TestAFileOfFaultsExcusesRefusals(t *testing.T) {
	record, faults := filepath.Join(t.TempDir(), "record.gz"), filepath.Join(t.TempDir(), "faults.jsonl")
	recorder, err := NewRecorder(record, Header{Voters: []string{"p1"}})
	require.NoError(t, err)
	for _, node := range []string{"r1", "r2"} {
		recorder.Add(Event{Node: node, Read: &Read{Outcome: Refused}})
	}
	require.NoError(t, recorder.Close())
	read := func(line string) ([]Strike, error) {
		require.NoError(t, os.WriteFile(faults, []byte(line), 0o600))
		return ReadStrikes(faults)
	}
	_, err = read(`{"node": "r1", "from": "2020-01-01T00:00:00Z"}`)
	require.ErrorContains(t, err, "fault 1")
	const line = `{"node": "r1", "from": "2020-01-01T00:00:00Z", "until": "2200-01-01T00:00:00Z"}`
	strikes, err := read("\ufeff" + line + "\r\n")
	require.NoError(t, err)
	report, err := JudgeFile(record, strikes)
	require.NoError(t, err)
	require.Equal(t, 1, report.Verdicts[Available].Violations)
	require.Contains(t, report.Verdicts[Available].Examples[0], "r2")
}

func TestASessionsOwnBoundOnStalenessIsJudged(t *testing.T) {
	s := lawful()
	s["lagging"].Read.MaxStaleness = time.Second
	require.Equal(t, 1, Judge(header, slices.Values(s.events())).Verdicts[BoundedStaleness].Violations)
}

func TestAFailedHandoverNeedsAnExcuse(t *testing.T) {
	for name, c := range map[string]struct {
		struck            string
		until, violations int
	}{
		"the heir, within grace": {"p2", 96, 0},
		"the heir, past grace":   {"p2", 94, 1},
		"the voter that's asked": {"p1", 96, 0},
		"a third voter":          {"p3", 110, 0},
		"a third voter, before":  {"p3", 99, 1},
		"a relay":                {"relay", 110, 1},
	} {
		h := header
		h.Voters, h.HasOutages = []string{"p1", "p2", "p3"}, true
		events := append(lawful().events(),
			Event{Node: c.struck, Call: 90 * time.Second, Return: Time(c.until) * time.Second, Outage: &Outage{}},
			Event{Node: "p1", Call: 100 * time.Second, Return: 101 * time.Second, Handover: &Handover{Heir: "p2", Failure: "no"}})
		require.Equal(t, unexcusedWrites+c.violations, Judge(h, slices.Values(events)).Verdicts[Writable].Violations, name)
	}
}
