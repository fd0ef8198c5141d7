package checker_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/relaychain/relaychain/internal/verify/checker"
)

func TestAReadAsOfATimeIsComparedWithTheLog(t *testing.T) {
	madeAt := func(p Position) time.Time { return time.Unix(1000+int64(p), 0) }
	const right, wrong, unjudged = "right", "wrong", "unjudged"
	for name, c := range map[string]struct {
		at     time.Time
		readAt Position
		token  Token
		want   string
	}{
		"the time of a commit":           {madeAt(12), 12, 101, right},
		"the instant before":             {madeAt(12).Add(-time.Microsecond), 12, 0, right},
		"a commit too late":              {madeAt(12).Add(-time.Microsecond), 12, 101, wrong},
		"a commit too early":             {madeAt(12), 12, 0, wrong},
		"a node that lags":               {madeAt(16), 15, 101, wrong},
		"a branch that was deleted then": {madeAt(13), 12, 101, wrong},
		"a namesake that came later":     {madeAt(11), 15, 101, wrong},
		"a time past the record":         {madeAt(30), 15, 101, unjudged},
	} {
		s := lawful()
		for p := Position(11); p <= 18; p++ {
			s[strconv.Itoa(int(p))].Delivery.Made = madeAt(p)
		}
		tokens := make([]Token, Cells)
		tokens[1] = c.token
		s.add("past", "r1", 30, Event{PastRead: &PastRead{Branch: "b", At: c.at, Position: c.readAt, Tokens: tokens}})
		s.add("refused", "r1", 31, Event{PastRead: &PastRead{Branch: "b", At: c.at, Error: "Error 1297"}})
		got := unjudged
		if v := Judge(header, slices.Values(s.events())).Verdicts[AsOf]; v != nil {
			got = []string{right, wrong}[v.Violations]
		}
		require.Equal(t, c.want, got, name)
	}
}
