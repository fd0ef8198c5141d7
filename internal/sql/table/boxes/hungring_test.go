package boxes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoSearchWaitsForAFileThatHangs(t *testing.T) {
	r := &ring{dir: t.TempDir(), size: 1 << 20}
	r.mu.Lock() // as a write that hangs does
	require.EqualValues(t, -1, r.write([]byte("first")))
	require.EqualValues(t, -1, r.write([]byte("second")))
	require.EqualValues(t, 1, r.overdue.Load())
	r.mu.Unlock()
	require.Eventually(t, func() bool { return r.overdue.Load() == 0 }, time.Minute, time.Millisecond)
}
