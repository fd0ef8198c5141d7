package datagram

import (
	"encoding/binary"
	"errors"
	"iter"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	// socketBuffer is asked for, and Linux grants as much of it as net.core.rmem_max allows.
	socketBuffer = 8 << 20
	// Linux takes a train of up to maxTrain bytes in maxCars datagrams.
	maxTrain, maxCars = 65_000, 64
	// trainsPerRead is the most that one system call receives.
	trainsPerRead = 16
	// notesPerTrain has room for the control messages that give a train's size, time and destination.
	notesPerTrain = 128
)

// A train is datagrams back to back, which pass through the kernel as one. All but the last have the same size.
type train struct {
	bytes []byte
	size  int
}

func (t train) datagrams() iter.Seq[[]byte] { return slices.Chunk(t.bytes, max(t.size, 1)) }

// takes reports whether a datagram of this size may be added.
func (t train) takes(size int) bool {
	return size <= t.size && len(t.bytes)%t.size == 0 && len(t.bytes)+size <= min(maxTrain, maxCars*t.size)
}

// socket is UDP, or a simulation of it.
type socket interface {
	// receive waits for some trains, and lends each to take with the time at which it reached this machine.
	// What is sent to from leaves by the address that the train came to.
	receive(take func(t train, from net.Addr, arrival time.Time)) error
	// send loses what the kernel refuses.
	send(to net.Addr, trains ...train)
	LocalAddr() net.Addr
	Close() error
}

// wayBack is a peer, with the address of this machine that it has called. A socket that listens on all of them would
// answer from the one that its routes prefer, which the peer's firewall does not expect.
type wayBack struct {
	net.Addr
	called netip.Addr
}

func (w wayBack) String() string { return w.Addr.String() + " at " + w.called.String() }

// sourceNote is the control message that sets the source. It names no interface, so the routes still choose that.
func (w wayBack) sourceNote() []byte {
	if called := w.called.Unmap(); called.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: called.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: w.called.As16()})
}

type udpSocket struct {
	*ipv4.PacketConn
	// sendsTrains is false if the kernel or the device cannot divide a train.
	sendsTrains atomic.Bool

	// Only receive uses the rest.
	inbox  []ipv4.Message
	stamps stamps
}

func listenUDP(address string) (*udpSocket, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return newUDPSocket(conn.(*net.UDPConn))
}

// newUDPSocket closes udp if it fails.
func newUDPSocket(udp *net.UDPConn) (*udpSocket, error) {
	s := &udpSocket{PacketConn: ipv4.NewPacketConn(udp)}
	raw, err := udp.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			// A kernel that lacks these gives single datagrams, without their times.
			_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
			s.sendsTrains.Store(unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil)
			// An IPv6 socket reports the destinations of IPv4 too.
			if udp.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() &&
				unix.SetsockoptInt(int(fd), unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1) != nil {
				_ = unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_PKTINFO, 1)
			}
		})
	}
	if err := errors.Join(err, udp.SetReadBuffer(socketBuffer), udp.SetWriteBuffer(socketBuffer)); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	return s, nil
}

func (s *udpSocket) receive(take func(train, net.Addr, time.Time)) error {
	for len(s.inbox) < trainsPerRead {
		s.inbox = append(s.inbox, ipv4.Message{Buffers: [][]byte{make([]byte, 64<<10)}, OOB: make([]byte, notesPerTrain)})
	}
	count, err := s.ReadBatch(s.inbox, 0)
	if err != nil {
		return err
	}
	now := time.Now()
	s.stamps.advance(now, now.UnixNano())
	for _, m := range s.inbox[:count] {
		t, from, arrival := train{m.Buffers[0][:m.N], m.N}, m.Addr, now
		for notes := m.OOB[:m.NN]; len(notes) >= unix.SizeofCmsghdr; {
			header, note, rest, _ := unix.ParseOneSocketControlMessage(notes) // after an error all three are empty
			switch notes = rest; {
			case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(note) == 4:
				t.size = int(binary.NativeEndian.Uint32(note))
			case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(note) == 16:
				arrival = s.stamps.read(int64(binary.NativeEndian.Uint64(note)*1e9 + binary.NativeEndian.Uint64(note[8:])))
			case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_PKTINFO && len(note) == unix.SizeofInet6Pktinfo:
				from = wayBack{m.Addr, netip.AddrFrom16([16]byte(note))}
			case header.Level == unix.SOL_IP && header.Type == unix.IP_PKTINFO && len(note) == unix.SizeofInet4Pktinfo:
				from = wayBack{m.Addr, netip.AddrFrom4([4]byte(note[8:]))}
			}
		}
		take(t, from, arrival)
	}
	return nil
}

func (s *udpSocket) send(to net.Addr, trains ...train) {
	var source []byte
	if back, ok := to.(wayBack); ok {
		to, source = back.Addr, back.sourceNote()
	}
	messages := make([]ipv4.Message, 0, len(trains))
	for _, t := range trains {
		if len(t.bytes) > t.size && s.sendsTrains.Load() {
			messages = append(messages, ipv4.Message{Buffers: [][]byte{t.bytes}, OOB: withSegmentNote(source, t.size), Addr: to})
			continue
		}
		for datagram := range t.datagrams() {
			messages = append(messages, ipv4.Message{Buffers: [][]byte{datagram}, OOB: source, Addr: to})
		}
	}
	for len(messages) > 0 {
		sent, err := s.WriteBatch(messages, 0)
		if len(messages[0].OOB) > len(source) && s.refusesTrains(err, to, source) {
			s.sendsTrains.Store(false)
		}
		messages = messages[max(sent, 1):]
	}
}

// refusesTrains reports whether a train failed since the device computes no checksums, or its packets are too short.
// A source that has left the machine gives EINVAL too, but then an empty datagram, which the peer ignores, fails as well.
func (s *udpSocket) refusesTrains(err error, to net.Addr, source []byte) bool {
	if errors.Is(err, unix.EINVAL) {
		_, err = s.WriteBatch([]ipv4.Message{{Buffers: [][]byte{{}}, OOB: source, Addr: to}}, 0)
		return err == nil
	}
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EMSGSIZE)
}

// withSegmentNote gives a copy of some control messages, and the one that has the kernel divide a train.
func withSegmentNote(notes []byte, size int) []byte {
	header := unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	notes = append(make([]byte, 0, len(notes)+unix.CmsgLen(2)), notes...)
	notes, _ = binary.Append(notes, binary.NativeEndian, header) // its size is fixed
	return binary.NativeEndian.AppendUint16(notes, uint16(size))
}

// stamps turns the kernel's times of arrival, which are on the wall clock, into times on the monotonic one. They keep a
// process that gets to its socket late from taking that for a slow link.
type stamps struct {
	// now and wall are the two clocks at the latest read, and latest is the last time that was given out.
	now, latest time.Time
	wall        int64
}

func (s *stamps) advance(now time.Time, wall int64) {
	if wasSet := (now.Sub(s.now) - time.Duration(wall-s.wall)).Abs() > grain; wasSet {
		s.latest = now
	}
	s.now, s.wall = now, wall
}

// read never goes back, or beyond the present.
func (s *stamps) read(stamp int64) time.Time {
	if at := s.now.Add(time.Duration(min(stamp-s.wall, 0))); at.After(s.latest) {
		s.latest = at
	}
	return s.latest
}
