package peer

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFewHandshakesMayBeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(&Credentials{}, slog.New(slog.DiscardHandler))
		const callers = maxSlowHandshakes + 10
		for range 2 { // the places come back
			began, ended := time.Now(), make(chan time.Duration)
			for range callers {
				_, silent := net.Pipe()
				go func() {
					_, _ = server.handshake(t.Context(), tls.Server(silent, &tls.Config{}))
					ended <- time.Since(began)
				}()
			}
			counts := map[time.Duration]int{}
			for range callers {
				counts[<-ended]++
			}
			require.Equal(t, map[time.Duration]int{handshakeTimeout: 10, slowestHandshake: maxSlowHandshakes}, counts)
		}
	})
}
