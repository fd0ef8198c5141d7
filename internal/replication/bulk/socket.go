package bulk

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

func tune(lane *peer.Conn) {
	_ = lane.Control(func(fd int) error {
		if !noBBR {
			_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
		return nil
	})
	limit(lane, firstRate/lanes)
}

func limit(lane *peer.Conn, rate float64) {
	_ = lane.Control(func(fd int) error {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, int(min(max(rate*unsentTime, 16<<10), 1<<20)))
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(rate, 2e9)))
	})
}

func (s *Server) read() (r reading, err error) {
	r.trip = time.Hour
	for _, lane := range s.lanes {
		err := lane.Control(func(fd int) error {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil {
				r.trip = min(r.trip, time.Duration(max(info.Rtt, 1))*time.Microsecond)
				r.rate += float64(info.Delivery_rate)
				r.backlog = r.backlog || info.Notsent_bytes > 0
				r.busy = r.busy || r.backlog || info.Unacked > 0
			}
			return err
		})
		if err != nil {
			return r, err
		}
	}
	return r, nil
}

func (s *Server) pace() {
	p := pacer{rate: firstRate}
	began := time.Now()
	for {
		r, err := s.read()
		if err != nil {
			return
		}
		rate := p.limit(time.Now(), r)
		if debug && r.backlog {
			f, _ := os.OpenFile("/tmp/scratch/links/trace", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
			fmt.Fprintf(f, "%.2f trip %.0f base %.0f got %.1f est %.1f limit %.1f\n", time.Since(began).Seconds(), r.trip.Seconds()*1e3, p.base.Seconds()*1e3, r.rate/1e6, p.rate/1e6, rate/1e6)
			f.Close()
		}
		for _, lane := range s.lanes {
			limit(lane, rate/lanes)
		}
		if !r.busy {
			select {
			case <-s.sent:
			case <-s.life.Done():
				return
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
}
