package datagram

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrainsArriveAsTheirDatagrams(t *testing.T) {
	for _, whole := range []bool{true, false} {
		s, err := listenUDP("127.0.0.1:0")
		require.NoError(t, err)
		defer s.Close()
		require.NoError(t, s.SetDeadline(time.Now().Add(time.Minute)))
		s.sendsTrains.CompareAndSwap(true, whole)
		first, second := train{bytes.Repeat([]byte("abcdefg"), 1000), 1300}, train{[]byte("alone"), 5}
		want := slices.AppendSeq(slices.Collect(first.datagrams()), second.datagrams())
		s.send(s.LocalAddr(), first, second)
		var got [][]byte
		for len(got) < len(want) {
			require.NoError(t, s.receive(func(t train, _ net.Addr, _ time.Time) {
				got = slices.AppendSeq(got, train{bytes.Clone(t.bytes), t.size}.datagrams())
			}))
		}
		require.Equal(t, want, got)
	}
}

func TestAClockThatIsSetMovesNoArrivalIntoThePast(t *testing.T) {
	var s stamps
	now, wall := time.Now(), int64(time.Hour)
	s.advance(now, wall)
	s.advance(now.Add(50*ms), wall+int64(50*ms))
	require.Equal(t, now.Add(20*ms), s.read(wall+int64(20*ms)))
	require.Equal(t, now.Add(50*ms), s.read(wall+int64(time.Minute)), "nor into the future")

	s.advance(now.Add(90*ms), 2*wall)
	require.Equal(t, now.Add(90*ms), s.read(wall+int64(80*ms)))
}
