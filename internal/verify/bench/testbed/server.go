package testbed

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// server is a process of another database.
type server struct {
	drive.Server
	role    status.Role
	process *os.Process
	ended   chan struct{}
}

// servers has the primary first.
type servers []*server

func (all servers) target() drive.Target {
	target := drive.Target{Login: drive.Login{User: "root"}, Primaries: []drive.Server{all[0].Server}}
	for _, s := range all {
		if s.role == status.Replica {
			target.Replicas = append(target.Replicas, s.Server)
		}
	}
	return target
}

// Processes implements Bed. PostgreSQL does its work in child processes, so they are listed too.
func (all servers) Processes() (processes []Process) {
	for _, s := range all {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.process.Pid)) // none if it has ended
		for field := range strings.FieldsSeq(fmt.Sprintf("%d %s", s.process.Pid, children)) {
			pid, _ := strconv.Atoi(field)
			processes = append(processes, Process{s.Name, s.role, pid})
		}
	}
	return processes
}

// freePort stays free until a server listens on it, unlike one that the kernel chooses.
func freePort() (int, error) {
	free, err := localcluster.FreePorts()
	return free.SQLPort, err
}

// start adds a server once its command listens on the port. It leaves nothing running if it fails.
func (all *servers) start(
	ctx context.Context, host localcluster.Host, m config.Member, port int, cmd *exec.Cmd, logPath string,
) error {
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Pdeathsig = log, log, syscall.SIGKILL
	if err := host.Start(cmd); err != nil {
		return err
	}
	address := fmt.Sprint(host.IP(), ":", port)
	s := &server{drive.Server{Name: m.Name, Address: address}, m.Role, cmd.Process, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // its log says why
		close(s.ended)
	}()
	for {
		if probe, err := host.DialContext(ctx, "tcp", s.Address); err == nil {
			*all = append(*all, s)
			return probe.Close()
		}
		select {
		case <-s.ended:
			text, _ := os.ReadFile(logPath)
			return fmt.Errorf("%s ended: %s", m.Name, text)
		case <-ctx.Done():
			s.stop(syscall.SIGKILL)
			return ctx.Err()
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
