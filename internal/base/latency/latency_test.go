package latency_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/base/latency"
)

func TestABucketHasAllThatIsAtMostItsBound(t *testing.T) {
	var h latency.Histogram
	for _, d := range []time.Duration{-time.Second, time.Millisecond, time.Millisecond + time.Microsecond, time.Hour} {
		h.Observe(d)
	}
	s := h.Summary()
	assert.EqualValues(t, 4, s.Count)
	assert.InDelta(t, 3600.002001, s.Sum, 1e-7)
	for bound, want := range map[float64]uint64{0.0001: 1, 0.001: 2, 0.0025: 3, 300: 3} {
		assert.Equal(t, want, s.AtMost[bound], bound)
	}
}
