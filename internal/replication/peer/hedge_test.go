package peer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMachineThatComesBackIsReachedByALaterAttempt(t *testing.T) {
	var attempts atomic.Int32
	want, _ := net.Pipe()
	abandoned := make(chan struct{}, 2)
	conn, err := dialHedged(t.Context(), time.Tick(time.Millisecond), func(ctx context.Context) (net.Conn, error) {
		switch n := attempts.Add(1); {
		case n == 3:
			return want, nil
		case n < 3:
			defer func() { abandoned <- struct{}{} }()
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	require.NoError(t, err)
	require.Same(t, want, conn)
	<-abandoned
	<-abandoned
}
