package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALinkDropsWhatQueuesBehindAStaleFrame(t *testing.T) {
	l := &link{queue: make(chan frame, linkQueue)}
	post := func(body string, posted time.Time) { l.queue <- frame{body: []byte(body), posted: posted} }
	next := func() string {
		f, err := l.next(t.Context())
		require.NoError(t, err)
		return string(f.body)
	}
	fresh, stale := time.Now().Add(time.Hour), time.Now().Add(-2*linkPatience)
	post("first", fresh)
	post("stale", stale)
	post("behind", fresh)
	require.Equal(t, "first", next())
	require.Equal(t, "stale", next(), "some frame must get through, however narrow the link")
	post("later", fresh)
	require.Equal(t, "later", next())
}
