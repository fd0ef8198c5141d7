package drive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// On a slow link several changes are on their way at once. A read of the last would double the lag of the first.
func TestOneReadProvesOnlyChangesThatMayHaveArrived(t *testing.T) {
	const confirmed, gap = 4, 10 * time.Millisecond
	r := NewRun(Target{}, &workload.Plan{Changes: make([]workload.Change, confirmed+1)}, Load{})
	for i := range confirmed {
		r.changes[i].confirmedAt, r.confirmations[i].change = time.Duration(i)*gap, i
		close(r.confirmations[i].ready)
	}
	require.Len(t, r.waiting(0, -gap), 1, "the first is read in any case")
	require.Len(t, r.waiting(0, gap), 2)
	require.Len(t, r.waiting(0, time.Hour), confirmed)
}
