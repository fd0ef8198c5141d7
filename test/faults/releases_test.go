package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
)

// The editor judges releases itself, so this shows that it can fail: a stranger changes one row behind its back.
func TestOneWrongRowInAReleaseIsNoticed(t *testing.T) {
	r := open(t, shape(nil, voters("p1")))
	r.churn(workload.Options{Releases: &workload.Releases{Pause: 100 * time.Millisecond}})
	_, err := change(r.ctx, r.sql(r.Node("p1"), r.run.LastingRelease()),
		"UPDATE places SET edition = 99 WHERE id = 5000")
	require.NoError(t, err)
	report, err := r.run.Finish(r.ctx)
	require.NoError(t, err)
	require.NotZero(t, report.Verdicts[checker.Releases].Violations, report.String())
}
