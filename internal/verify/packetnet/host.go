package packetnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "wan"
	mtu        = 1500
)

// HostOptions configure Network.Add.
type HostOptions struct {
	// Region is any name. The links between the hosts of one region are perfect.
	Region string
	// BytesPerSecond caps all that the host sends to others, and all that it receives. Zero means no cap.
	BytesPerSecond int64
	// Congestion is TCP's default congestion control, such as "reno". Empty means that of this machine.
	Congestion string
}

// Host is one network namespace with one address. It is safe for concurrent use.
type Host struct {
	options   HostOptions
	address   netip.Addr
	life      context.Context
	namespace *os.File
	device    *os.File
	// The network's lock guards out and in.
	out, in line
}

func newHost(life context.Context, address netip.Addr, options HostOptions) (*Host, error) {
	h := &Host{options: options, address: address, life: life}
	err := <-onOwnThread(h.create, func() {})
	context.AfterFunc(life, func() { _, _ = h.device.Close(), h.namespace.Close() })
	return h, err
}

// onOwnThread runs first and reports its result, and then runs last. The thread ends with them, so they may move it
// to another namespace.
func onOwnThread(first func() error, last func()) <-chan error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		result <- first()
		last()
	}()
	return result
}

func (h *Host) create() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("make a network namespace, which needs root or `unshare -r`: %w", err)
	}
	if h.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	if h.device, err = openTUN(); err != nil {
		return fmt.Errorf("make a TUN device with /dev/net/tun: %w", err)
	}
	// Linux lets loopback addresses cross a device only if it is told to.
	settings := map[string]string{"conf/" + deviceName + "/route_localnet": "1"}
	if h.options.Congestion != "" {
		settings["tcp_congestion_control"] = h.options.Congestion
	}
	for name, value := range settings {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return fmt.Errorf("set %s to %q: %w", name, value, err)
		}
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf(`link set lo up
		address flush dev lo
		link set %[1]s mtu %[2]d txqueuelen 20000 up
		address add %[3]s/8 dev %[1]s
	`, deviceName, mtu, h.address))
	if output, err := ip.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}

func openTUN() (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), deviceName), nil
}

// IP is the host's address.
func (h *Host) IP() string { return h.address.String() }

func (h *Host) inside(f func() error) func() error {
	return func() error {
		if err := unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter the host %s: %w", h.address, err)
		}
		return f()
	}
}

// Do runs f on the host. The sockets that f itself opens stay there, but goroutines that it starts are outside.
func (h *Host) Do(f func() error) error { return <-onOwnThread(h.inside(f), func() {}) }

// Start starts a process on the host. The thread that starts it lasts as long as the network, since Linux sends a
// child its Pdeathsig when that thread ends.
func (h *Host) Start(cmd *exec.Cmd) error {
	return <-onOwnThread(h.inside(cmd.Start), func() { <-h.life.Done() })
}

// Listen opens a free TCP port on the host.
func (h *Host) Listen() (listener net.Listener, err error) {
	err = h.Do(func() error {
		listener, err = net.Listen("tcp4", h.IP()+":0")
		return err
	})
	return listener, err
}

// DialContext connects from the host to a numeric address.
func (h *Host) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.Do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}
