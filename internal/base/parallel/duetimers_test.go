package parallel

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Other tests do this by chance. Under the race detector it needs the edits of test/harness.
func TestTimersThatAreDueFireOnManyThreadsOfABubble(t *testing.T) {
	const setters, each = 8, 2000
	synctest.Test(t, func(t *testing.T) {
		var fired atomic.Int64
		var all sync.WaitGroup
		for range setters {
			all.Go(func() {
				for range each {
					done := make(chan struct{})
					time.AfterFunc(0, func() { fired.Add(1); close(done) })
					<-done
				}
			})
		}
		all.Wait()
		require.EqualValues(t, setters*each, fired.Load())
	})
}
