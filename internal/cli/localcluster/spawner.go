package localcluster

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/node/config"
)

// Host is a place where nodes run, such as a network namespace.
type Host interface {
	// IP is the loopback address that its nodes listen on.
	IP() string
	// Start starts a process there, from a thread that outlives the cluster.
	Start(cmd *exec.Cmd) error
	// DialContext connects from there.
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// spawner is the Host of this process. Its children die with this process, however it ends. The kernel ties that to
// the thread that started them, so they all come from one thread that lives as long as the cluster.
type spawner struct {
	jobs   chan func()
	closed chan struct{}
	close  func()
}

func newSpawner() *spawner {
	s := &spawner{jobs: make(chan func()), closed: make(chan struct{})}
	s.close = sync.OnceFunc(func() { close(s.closed) })
	go func() {
		runtime.LockOSThread()
		for {
			select {
			case job := <-s.jobs:
				job()
			case <-s.closed:
				return
			}
		}
	}()
	return s
}

func (*spawner) IP() string { return config.DefaultAddress().Host }

func (*spawner) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, address)
}

func (s *spawner) Start(cmd *exec.Cmd) error {
	started := make(chan error)
	select {
	case s.jobs <- func() { started <- cmd.Start() }:
		return <-started
	case <-s.closed:
		return errors.New("the cluster is closed")
	}
}
