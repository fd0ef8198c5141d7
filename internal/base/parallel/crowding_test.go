package parallel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingRestsMakeAHelperNeedMoreWork(t *testing.T) {
	const quiet = 10
	for _, hands := range []int{4, 6, 32} {
		var c crowding
		now := time.Hour
		rest := func(count int, lasting time.Duration) {
			for end := now + lasting; now < end; now += restFor {
				for range count {
					c.addRest(now, hands)
				}
			}
		}
		for range 20 {
			rest(hands, restFor) // as after one big commit
			require.Equal(t, quiet, c.grain(now-restFor, quiet))
			now += time.Second / 2
		}
		rest(hands/4, time.Minute)
		require.Equal(t, quiet, c.grain(now, quiet))
		rest(hands, time.Second/2)
		require.Equal(t, crowdedGrain*quiet, c.grain(now, quiet))
		rest(hands, time.Minute)
		require.Equal(t, crowdedGrain*quiet, c.grain(now+time.Second, quiet))
		require.Equal(t, quiet, c.grain(now+mostDebt, quiet))
	}
}
