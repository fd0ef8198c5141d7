package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAbstentionEndsEarlyOnlyIfTheHarmHadAnotherCause(t *testing.T) {
	const grown = 32 * time.Second
	for name, c := range map[string]struct{ harmLasts, endsAt time.Duration }{
		"the harm ends with the thing": {harmLasts: time.Second, endsAt: grown},
		"it goes on for a while":       {harmLasts: 10 * time.Second, endsAt: 10*time.Second + steadyFor},
		"it never ends":                {harmLasts: time.Hour, endsAt: grown},
	} {
		t.Run(name, func(t *testing.T) {
			var a abstention
			for range 4 {
				a.begin(0)
			}
			var now time.Duration
			for ; a.holds(now); a.watch(now, now <= c.harmLasts) {
				now += TickInterval
			}
			require.Equal(t, c.endsAt, now)
		})
	}
}
