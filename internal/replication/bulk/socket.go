package bulk

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

// limitUnsent makes a write wait while so many bytes in the lane's socket have yet to be sent.
func limitUnsent(lane *peer.Conn, bytes int) {
	// It fails only for a lane that has ended, which the next write finds out.
	_ = lane.Control(func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	})
}

// read sums up the lanes. It fails if they have ended, or are not sockets.
func read(conns *[lanes]*peer.Conn) (reading, error) {
	r := reading{at: time.Now(), trip: time.Hour}
	for i, lane := range conns {
		var info *unix.TCPInfo
		err := lane.Control(func(fd int) (err error) {
			info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		})
		if err != nil {
			return r, err
		}
		r.trip = min(r.trip, time.Duration(max(info.Rtt, 1))*time.Microsecond)
		r.delivered += info.Bytes_acked + uint64(info.Sacked)*uint64(info.Snd_mss)
		r.unsent[i] = int(info.Notsent_bytes)
		r.resent += info.Total_retrans
		r.backlog = r.backlog || info.Notsent_bytes > 0
	}
	return r, nil
}
