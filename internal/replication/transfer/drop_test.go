package transfer

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// channelCarrier is a server's end of a session.
type channelCarrier struct{ in, out chan frame }

func (c channelCarrier) Send(kind peer.Kind, parts ...[]byte) error {
	c.out <- frame{kind, slices.Concat(parts...)}
	return nil
}

func (c channelCarrier) ReceiveInto([]byte) (peer.Kind, []byte, error) {
	if f, open := <-c.in; open {
		return f.kind, f.body, nil
	}
	return 0, nil, io.EOF
}

func (channelCarrier) Close() {}

func TestALoadThatIsCalledOffEndsAtEachSource(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		conn := channelCarrier{make(chan frame), make(chan frame, 16)}
		defer close(conn.in)
		go func() { _ = x.serve(t.Context(), conn, peer.Identity{Role: status.Replica}, background) }()
		synctest.Wait()
		above := x.session("source", bulkService).outbox
		for len(above) > 0 {
			<-above
		}
		conn.in <- frame{kindGet, get{id: 7, addrs: []chunk.Addr{{1}}}.encode()}
		synctest.Wait()
		require.Len(t, above, 1)
		passedOn, err := decodeGet((<-above).body)
		require.NoError(t, err)

		conn.in <- frame{kindDrop, appendNumbers(nil, 7)}
		synctest.Wait()
		require.Len(t, above, 1)
		require.Equal(t, frame{kindDrop, appendNumbers(nil, passedOn.id)}, <-above)
		require.Len(t, conn.out, 1)
		require.Equal(t, frame{kindDone, append(appendNumbers(nil, 7), context.Canceled.Error()...)}, <-conn.out)
	})
}

func TestALoadThatRanOutOfPatienceIsLeftToItsSource(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		source := x.session("other", bulkService)
		err := source.get(t.Context(), get{addrs: []chunk.Addr{{1}}}, patienceOf(time.Second), nil)
		require.ErrorIs(t, err, errOutage)
		require.Len(t, source.outbox, 1)
	})
}

func TestOnlyTheSilentSessionsOfASourceThatIsBackAreDialledAgain(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		silent, heard, other := x.session("source", bulkService), x.session("source", urgentService), x.session("other", urgentService)
		time.Sleep(2 * aliveInterval)
		heard.heard()
		x.Redial("source")
		require.ErrorIs(t, context.Cause(silent.life), errSilent)
		require.NoError(t, heard.life.Err())
		require.NoError(t, other.life.Err())
	})
}
