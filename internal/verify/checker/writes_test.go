package checker_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	. "github.com/relaychain/relaychain/internal/verify/checker"
)

func TestAWriteThatChangesNothingGivesThePositionThatItRead(t *testing.T) {
	for name, c := range map[string]struct {
		second   int
		target   string
		position Position
		want     Promise
	}{
		"that of the branch's last change": {21, "three", 16, ""},
		"a later one":                      {21, "three", 17, ""},
		"one at another commit":            {21, "three", 15, ConfirmedIsSaved},
		"one past the log":                 {21, "three", 30, ConfirmedIsSaved},
		"one that was long overtaken":      {21, "two", 15, Latest},
	} {
		s := lawful()
		s.write("again", c.second, Write{Op: Force, Branch: "b", Target: c.target, Outcome: OK, Position: c.position})
		if got := violated(Judge(header, slices.Values(s.events()))); c.want == "" {
			require.Empty(t, got, name)
		} else {
			require.Contains(t, got, c.want, name)
		}
	}
}

func TestAForcedMoveExplainsOnlyItsOwnEntry(t *testing.T) {
	s := lawful()
	s.write("force", 30, Write{Op: Force, Branch: "c", Target: "one", Outcome: OK, Position: 20})
	s.entry("19", 31, 19, Change{"c", 18, Forced, "three", "one"})
	s.entry("20", 32, 20)
	require.Contains(t, violated(Judge(header, slices.Values(s.events()))), OnlyWhatWasSent)
	s["force"].Write.Position = 19
	require.Empty(t, violated(Judge(header, slices.Values(s.events()))))
}

// The record does not say whether a forced move changed anything, so the judge tries both.
func TestAConfirmedMoveThatTheLogLacksIsNeverTakenForOneThatChangedNothing(t *testing.T) {
	for _, op := range []Op{Force, Reset} {
		for _, target := range []string{"root", "one", "two"} { // where c, or b before it, has been
			for position := range Position(21) {
				s := lawful()
				s.write("lost", 30, Write{Op: op, Branch: "c", Target: target, Outcome: OK, Position: position})
				s.entry("19", 31, 19)
				require.NotEmpty(t, violated(Judge(header, slices.Values(s.events()))), "%+v", s["lost"].Write)
			}
		}
	}
}

func TestAForcedMoveExplainsOneEntryAtMost(t *testing.T) {
	for _, position := range []Position{0, 19, 21} {
		s := lawful()
		s.write("force", 30, Write{Op: Force, Branch: "c", Target: "one", Outcome: OK, Position: position})
		s.write("back", 31, Write{Op: Force, Branch: "c", Target: "three", Outcome: Unknown})
		s["force"].Return = s["back"].Return + 1
		s.entry("19", 32, 19, Change{"c", 18, Forced, "three", "one"})
		s.entry("20", 33, 20, Change{"c", 18, Forced, "one", "three"})
		s.entry("21", 34, 21, Change{"c", 18, Forced, "three", "one"})
		require.Contains(t, violated(Judge(header, slices.Values(s.events()))), OnlyWhatWasSent, position)
	}
}
