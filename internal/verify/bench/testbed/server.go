package testbed

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// server is a process of another database.
type server struct {
	drive.Server
	process *os.Process
	ended   chan struct{}
}

func freePort() (int, error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	return free.Addr().(*net.TCPAddr).Port, free.Close()
}

// startServer returns once the command listens on the port. It leaves nothing running if it fails.
func startServer(
	ctx context.Context, host localcluster.Host, name string, port int, cmd *exec.Cmd, logPath string,
) (*server, error) {
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Pdeathsig = log, log, syscall.SIGKILL
	if err := host.Start(cmd); err != nil {
		return nil, err
	}
	s := &server{drive.Server{Name: name, Address: fmt.Sprint(host.IP(), ":", port)}, cmd.Process, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // its log says why
		close(s.ended)
	}()
	for {
		if probe, err := host.DialContext(ctx, "tcp", s.Address); err == nil {
			_ = probe.Close()
			return s, nil
		}
		select {
		case <-s.ended:
			text, _ := os.ReadFile(logPath)
			return nil, fmt.Errorf("%s ended: %s", name, text)
		case <-ctx.Done():
			s.stop(syscall.SIGKILL)
			return nil, ctx.Err()
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// stop waits for the server to end, and kills it after a minute.
func (s *server) stop(signal os.Signal) {
	_ = s.process.Signal(signal) // fails only if it has ended
	defer time.AfterFunc(time.Minute, func() { _ = s.process.Kill() }).Stop()
	<-s.ended
}
