package engine

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestALockIsNotAbandonedWhileANewStatementCanFindIt(t *testing.T) {
	holder, watch := &Session{engine: new(Engine)}, new(lockWatch)
	holder.setLockWatch(watch)
	watches := &holder.engine.lockWatches
	watches.mu.Lock()
	var leaving sync.WaitGroup
	leaving.Go(func() { holder.setLockWatch(nil) })
	assert.Never(t, watch.abandoned.Load, 50*time.Millisecond, time.Millisecond)
	watches.mu.Unlock()
	leaving.Wait()
	assert.True(t, watch.abandoned.Load())
	assert.Empty(t, watches.all())
}
