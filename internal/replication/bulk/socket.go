package bulk

import (
	"time"

	"golang.org/x/sys/unix"
)

// kernelQueue is how much longer the kernel's round trip is now than at its shortest, on the lane where that is least.
func (s *Server) kernelQueue() time.Duration {
	queue := time.Hour
	for _, lane := range s.lanes {
		_ = lane.Control(func(fd int) error { // a stream that is no socket bounds nothing
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil {
				queue = min(queue, time.Duration(int64(info.Rtt)-int64(info.Min_rtt))*time.Microsecond)
			}
			return err
		})
	}
	return max(queue, 0)
}
