package transfer

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/store"
)

func TestAClosedSpoolIsNoFaultOfTheDisk(t *testing.T) {
	assert.False(t, IsOwnFault(fmt.Errorf("read a part: %w", store.ErrClosed)))
	assert.True(t, IsOwnFault(fmt.Errorf("write a part: %w", syscall.ENOSPC)))
}
