package bulk

import (
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

// unsentLimit bounds what waits in a lane's socket, so that a new frame or a change of plan soon takes effect.
const unsentLimit = 128 << 10

// tune asks for BBR, which does not take a random loss for congestion. A lane that is refused keeps what it has.
func tune(lane *peer.Conn) {
	_ = lane.Control(func(fd int) error {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit)
	})
}
