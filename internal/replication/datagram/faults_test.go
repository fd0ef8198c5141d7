package datagram

import (
	"io"
	"math"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPanicEndsOnlyItsOwnPath(t *testing.T) {
	for name, spoil := range map[string]func(*stream){
		"in the sender": func(s *stream) {
			s.out.sender.mu.Lock()
			defer s.out.sender.mu.Unlock()
			s.out.sender.seal.gcm = nil
		},
		"in the receiver": func(s *stream) {
			s.in.receiver.mu.Lock()
			defer s.in.receiver.mu.Unlock()
			s.in.receiver.seal.gcm = nil
		},
	} {
		for _, idle := range []time.Duration{0, time.Minute} { // so that a packet meets it first, or an ack
			t.Run(name, func(t *testing.T) {
				simulate(t, wide, func(t *testing.T, p *pair) {
					s := p.open(1 << 20)
					spoil(s)
					time.Sleep(idle)
					_, _ = s.out.Write(make([]byte, 10_000))
					require.NoError(t, s.in.SetReadDeadline(time.Now().Add(time.Minute)))
					_, err := io.ReadFull(s.in, make([]byte, 10_000))
					require.Error(t, err)
					_ = s.in.Close()

					next := p.open(1 << 20)
					next.send(100_000)
					require.Equal(t, ByDatagrams, next.in.Way())
				})
			})
		}
	}
}

// failingPort fails so many reads.
type failingPort struct {
	*port
	left atomic.Int64
}

func (p *failingPort) receive(take func(train, net.Addr, time.Time)) error {
	if p.left.Add(-1) >= 0 {
		return syscall.ENOMEM
	}
	return p.port.receive(take)
}

func TestASocketThatKeepsFailingIsNotReadInATightLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &failingPort{port: network{}.add(nil)}
		socket.left.Store(1000)
		e := newEndpoint(socket, Near)
		defer e.Close()
		e.startReading()
		time.Sleep(time.Second)
		require.Greater(t, socket.left.Swap(0), int64(900))
	})
}

func TestAStreamThatEndsWithAHoleDoesNotEndCleanly(t *testing.T) {
	simulate(t, wide, func(t *testing.T, p *pair) {
		s := p.open(1 << 20)
		for _, isLost := range []bool{true, false} {
			p.down.block(isLost)
			_, err := s.out.Write([]byte("a message"))
			require.NoError(t, err)
			time.Sleep(10 * ms)
		}
		time.Sleep(wide.delay)
		require.NoError(t, s.out.Close())
		require.NoError(t, s.in.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := io.ReadAll(s.in)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}

func TestNoAckClaimsMoreThanWasSent(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, p := rand.New(rand.NewPCG(seed, 0)), newPair(t, wide, seed)
			s := p.open(1 << 20)
			s.send(50e3)
			r := s.in.receiver
			r.mu.Lock()
			*[]*uint64{&r.ack.bytes, &r.ack.packets, &r.ack.overtaken}[seed%3] += math.MaxUint64 >> (1 + random.IntN(30))
			r.mu.Unlock()
			s.send(500e3)

			sender := s.out.sender
			sender.mu.Lock()
			defer sender.mu.Unlock()
			require.LessOrEqual(t, sender.gauge.last.bytes, sender.ledger.last.total, "seed %d", seed)
			require.LessOrEqual(t, max(sender.gauge.last.packets, sender.gauge.last.overtaken), sender.ledger.last.number)
			require.Less(t, sender.gauge.capacity, 2*wide.rate, "seed %d", seed)
		})
	}
}
