package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"

	"github.com/relaychain/relaychain/internal/node/config"
)

// Ports come from below the range that Linux gives to outgoing connections, so none is lost while its node is down.
// They are taken in blocks. A cluster listens on the first port of each of its blocks, which keeps other clusters out
// with no file to share, and ends with the process.
const (
	firstPort = 10240
	blockSize = 64
)

// portLimit is where the ports of outgoing connections begin. If that leaves no room, any port is as good as another.
func portLimit() int {
	limit := 0
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &limit); err != nil || limit < firstPort+64*blockSize {
		return 32768
	}
	return limit
}

type ports struct {
	guards map[int]net.Listener
	// next is the next port to try in the newest block, or a multiple of blockSize when that is used up.
	next int
}

func (p *ports) take() (config.Address, error) {
	a := config.DefaultAddress()
	for _, port := range []*int{&a.PeerPort, &a.SQLPort, &a.HTTPPort} {
		for *port = 0; *port == 0; p.next++ {
			if p.next%blockSize == 0 && !p.nextBlock() {
				return a, fmt.Errorf("no free ports are left between %d and %d", firstPort, portLimit())
			}
			if probe, err := net.Listen("tcp", a.Local(p.next)); err == nil && probe.Close() == nil {
				*port = p.next
			}
		}
	}
	return a, nil
}

func (p *ports) nextBlock() bool {
	for _, block := range rand.Perm((portLimit() - firstPort) / blockSize) {
		if first := firstPort + block*blockSize; p.guards[first] == nil && p.guard(first) {
			p.next = first + 1
			return true
		}
	}
	return false
}

// reclaim takes the blocks of an address that was given out in an earlier run.
func (p *ports) reclaim(a config.Address) bool {
	return p.guard(a.PeerPort) && p.guard(a.SQLPort) && p.guard(a.HTTPPort)
}

func (p *ports) guard(port int) bool {
	first := port - port%blockSize
	if p.guards[first] != nil {
		return true
	}
	listener, err := net.Listen("tcp", config.DefaultAddress().Local(first))
	if err != nil {
		return false
	}
	if p.guards == nil {
		p.guards = map[int]net.Listener{}
	}
	p.guards[first] = listener
	return true
}

func (p *ports) release() {
	for _, listener := range p.guards {
		_ = listener.Close()
	}
}

// FreePorts returns a loopback address whose ports no local cluster will take while this process runs.
func FreePorts() (config.Address, error) {
	ownPorts.Lock()
	defer ownPorts.Unlock()
	return ownPorts.take()
}

var ownPorts struct {
	sync.Mutex
	ports
}
