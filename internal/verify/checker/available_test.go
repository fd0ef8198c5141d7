package checker_test

import (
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
		h.Availability = &Availability{Voters: c.voters, Grace: 5 * time.Second}
		s.read("refused", "r1", 100, Read{Branch: "b", Count: 1, Outcome: Refused})
		events := s.events()
		for _, o := range c.outages {
			from, until := Time(o.from)*time.Second, Time(o.until)*time.Second
			events = append(events, Event{Node: o.node, Call: from, Return: until, Outage: &Outage{}})
		}
		require.Equal(t, c.violations, Judge(h, slices.Values(events)).Verdicts[Available].Violations, name)
	}
}

func TestASessionsOwnBoundOnStalenessIsJudged(t *testing.T) {
	s := lawful()
	s["lagging"].Read.MaxStaleness = time.Second
	require.Equal(t, 1, Judge(header, slices.Values(s.events())).Verdicts[BoundedStaleness].Violations)
}
