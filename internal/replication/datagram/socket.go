package datagram

import (
	"encoding/binary"
	"errors"
	"iter"
	"net"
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
	receive(take func(t train, from net.Addr, arrival time.Time)) error
	// send loses what the kernel refuses.
	send(to net.Addr, trains ...train)
	LocalAddr() net.Addr
	Close() error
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
	udp := conn.(*net.UDPConn)
	s := &udpSocket{PacketConn: ipv4.NewPacketConn(udp)}
	raw, err := udp.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			// A kernel that lacks these gives single datagrams, without their times.
			_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
			s.sendsTrains.Store(unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil)
		})
	}
	if err := errors.Join(err, udp.SetReadBuffer(socketBuffer), udp.SetWriteBuffer(socketBuffer)); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	return s, nil
}

func (s *udpSocket) receive(take func(train, net.Addr, time.Time)) error {
	for len(s.inbox) < trainsPerRead {
		s.inbox = append(s.inbox, ipv4.Message{Buffers: [][]byte{make([]byte, 64<<10)}, OOB: make([]byte, 64)})
	}
	count, err := s.ReadBatch(s.inbox, 0)
	if err != nil {
		return err
	}
	now := time.Now()
	s.stamps.advance(now, now.UnixNano())
	for _, m := range s.inbox[:count] {
		t, arrival := train{m.Buffers[0][:m.N], m.N}, now
		for notes := m.OOB[:m.NN]; len(notes) >= unix.SizeofCmsghdr; {
			header, note, rest, _ := unix.ParseOneSocketControlMessage(notes) // after an error all three are empty
			switch notes = rest; {
			case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(note) == 4:
				t.size = int(binary.NativeEndian.Uint32(note))
			case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(note) == 16:
				arrival = s.stamps.read(int64(binary.NativeEndian.Uint64(note)*1e9 + binary.NativeEndian.Uint64(note[8:])))
			}
		}
		take(t, m.Addr, arrival)
	}
	return nil
}

func (s *udpSocket) send(to net.Addr, trains ...train) {
	messages := make([]ipv4.Message, 0, len(trains))
	for _, t := range trains {
		if len(t.bytes) > t.size && s.sendsTrains.Load() {
			messages = append(messages, ipv4.Message{Buffers: [][]byte{t.bytes}, OOB: segmentNote(t.size), Addr: to})
			continue
		}
		for datagram := range t.datagrams() {
			messages = append(messages, ipv4.Message{Buffers: [][]byte{datagram}, Addr: to})
		}
	}
	for len(messages) > 0 {
		sent, err := s.WriteBatch(messages, 0)
		if messages[0].OOB != nil && (errors.Is(err, unix.EIO) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EMSGSIZE)) {
			s.sendsTrains.Store(false) // the device computes no checksums, or its packets are too short
		}
		messages = messages[max(sent, 1):]
	}
}

// segmentNote is the control message that has the kernel divide a train.
func segmentNote(size int) []byte {
	header := unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	note, _ := binary.Append(nil, binary.NativeEndian, header) // its size is fixed
	return binary.NativeEndian.AppendUint16(note, uint16(size))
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
