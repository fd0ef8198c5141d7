// Package rawio makes system calls that cannot block without telling Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs until the process is idle.
// A process that handles one small request at a time pays for that on each, with about three context switches.
// One ordinary call on a request's path is enough to bring them back.
package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// small is the most that is moved in one raw call, during which the thread cannot be preempted.
// More takes the ordinary path.
const small = 64 << 10

type conn struct {
	*net.TCPConn
	raw syscall.RawConn
}

// Wrap returns c with cheaper reads and writes, or c itself if it is not TCP. Deadlines and Close work as before.
func Wrap(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &conn{tcp, raw}
		}
	}
	return c
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) == 0 || len(p) > small {
		return c.TCPConn.Read(p)
	}
	t := transfer{call: syscall.SYS_READ, buffer: p}
	if err := t.result("read", c.raw.Read(t.try)); err != nil {
		return 0, err
	}
	if t.moved == 0 {
		return 0, io.EOF
	}
	return t.moved, nil
}

func (c *conn) Write(p []byte) (int, error) {
	if len(p) == 0 || len(p) > small {
		return c.TCPConn.Write(p)
	}
	t := transfer{call: syscall.SYS_WRITE, buffer: p}
	if err := t.result("write", c.raw.Write(t.try)); err != nil || t.moved == len(p) {
		return t.moved, err
	}
	rest, err := c.TCPConn.Write(p[t.moved:])
	return t.moved + rest, err
}

// transfer is one read or write of a buffer that is not empty.
type transfer struct {
	call   uintptr
	buffer []byte
	moved  int
	errno  syscall.Errno
}

// try returns false to wait until the socket is ready.
func (t *transfer) try(fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		t.errno = errno
		if errno == 0 {
			t.moved = int(n)
		}
		if errno != syscall.EINTR {
			return errno != syscall.EAGAIN
		}
	}
}

// result gives the errors of package net: that of the wait, if any, or else that of the call.
func (t *transfer) result(op string, waited error) error {
	if waited != nil || t.errno == 0 {
		return waited
	}
	return &net.OpError{Op: op, Net: "tcp", Err: os.NewSyscallError(op, t.errno)}
}
