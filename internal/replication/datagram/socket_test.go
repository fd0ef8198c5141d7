package datagram

import (
	"bytes"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

// callAt sends a datagram between two addresses of this machine. It gives the caller, and the way back as s sees it.
func callAt(t *testing.T, s *udpSocket, from, to string) (caller *net.UDPConn, back net.Addr) {
	caller, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(from)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = caller.Close() })
	require.NoError(t, caller.SetDeadline(time.Now().Add(time.Minute)))
	_, err = caller.WriteTo([]byte("call"), &net.UDPAddr{IP: net.ParseIP(to), Port: s.LocalAddr().(*net.UDPAddr).Port})
	require.NoError(t, err)
	require.NoError(t, s.receive(func(_ train, from net.Addr, _ time.Time) { back = from }))
	return caller, back
}

func requireAnswersFrom(t *testing.T, s *udpSocket, from, called string) {
	caller, back := callAt(t, s, from, called)
	s.send(back, train{[]byte("onetwo"), 3}, train{[]byte("alone"), 5})
	for _, want := range []string{"one", "two", "alone"} {
		buffer := make([]byte, 100)
		n, source, err := caller.ReadFromUDPAddrPort(buffer)
		require.NoError(t, err)
		require.Equal(t, want, string(buffer[:n]))
		require.Equal(t, netip.MustParseAddr(called), source.Addr())
	}
}

func listenEverywhere(t *testing.T, network string) *udpSocket {
	udp, err := net.ListenUDP(network, nil)
	require.NoError(t, err)
	s, err := newUDPSocket(udp)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	require.NoError(t, s.SetDeadline(time.Now().Add(time.Minute)))
	return s
}

func TestAnswersComeFromTheAddressThatWasCalled(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} { // the second is all that a machine without IPv6 has
		s := listenEverywhere(t, network)
		requireAnswersFrom(t, s, "127.0.0.1", "127.0.0.2")
		requireAnswersFrom(t, s, "127.0.0.1", "127.0.0.3")
		s.sendsTrains.Store(false)
		requireAnswersFrom(t, s, "127.0.0.1", "127.0.0.2")
	}
}

func TestAFloatingIPv6AddressAnswersAndLeavesTrainsOn(t *testing.T) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("a network of its own needs root: ", err)
	}
	if output, err := exec.Command("sh", "-ec", "ip link set lo up; ip address add fd00::2 dev lo nodad").CombinedOutput(); err != nil {
		t.Skipf("cannot add an IPv6 address: %v: %s", err, output)
	}
	s := listenEverywhere(t, "udp")
	sentTrains := s.sendsTrains.Load()
	requireAnswersFrom(t, s, "::1", "fd00::2")

	_, back := callAt(t, s, "::1", "fd00::2")
	require.NoError(t, exec.Command("ip", "address", "delete", "fd00::2/128", "dev", "lo").Run())
	s.send(back, train{[]byte("onetwo"), 3})
	require.Equal(t, sentTrains, s.sendsTrains.Load())
}

func TestTrainsEndWhereTheKernelRefusesThem(t *testing.T) {
	udp, err := net.ListenUDP("udp4", nil)
	require.NoError(t, err)
	s, err := newUDPSocket(udp)
	require.NoError(t, err)
	defer s.Close()
	raw, err := udp.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { // without checksums, a train gets EINVAL
		require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1))
	}))
	_, back := callAt(t, s, "127.0.0.1", "127.0.0.2")
	s.send(back, train{[]byte("onetwo"), 3})
	require.False(t, s.sendsTrains.Load())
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
