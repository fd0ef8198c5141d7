package localcluster

import (
	"errors"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// spawner starts children that die with this process, however it ends. The kernel ties that to the thread that started
// them, so they all come from one thread that lives as long as the cluster.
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

func (s *spawner) start(cmd *exec.Cmd) error {
	// In a process group of its own, a child does not get the terminal's interrupt, and is stopped in its turn.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	select {
	case s.jobs <- func() { started <- cmd.Start() }:
		return <-started
	case <-s.closed:
		return errors.New("the cluster is closed")
	}
}
