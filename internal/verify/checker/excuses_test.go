package checker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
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

func TestARefusedWriteNeedsAnExcuse(t *testing.T) {
	s, h := lawful(), header
	h.Voters, h.HasOutages = []string{"p1"}, true
	s.write("refused", 100, Write{Op: Delete, Branch: "c", Outcome: Refused, Error: "Error 1297"})
	violations := Judge(h, slices.Values(s.events())).Violations()
	knownbug.Open(t, "q56-checker-has-blind-spots", func(t require.TestingT) { require.NotZero(t, violations) })
}
