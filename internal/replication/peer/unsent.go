package peer

import "golang.org/x/sys/unix"

// LimitUnsent makes a send wait while so many bytes in the socket have yet to be sent.
func (c *Conn) LimitUnsent(bytes int) {
	// It fails only for a connection that has ended, which the next send finds out, or that is not a socket.
	_ = c.Control(func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	})
}
