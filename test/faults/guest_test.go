package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

// guest is a node that the topology does not list. It runs on the host of one that it does.
type guest struct {
	*rig
	config.Address
	host *localcluster.Node
	home string
	cmd  *exec.Cmd
}

func (r *rig) newGuest(host *localcluster.Node) *guest {
	address, err := localcluster.FreePorts()
	require.NoError(r.t, err)
	address.Host, _, err = net.SplitHostPort(host.Peer)
	require.NoError(r.t, err)
	home, err := os.MkdirTemp(r.dir, "guest-")
	require.NoError(r.t, err)
	return &guest{rig: r, Address: address, host: host, home: home}
}

func (g *guest) configPath() string { return filepath.Join(g.home, "relaychain.toml") }

func (g *guest) data() string { return filepath.Join(g.home, "data") }

func (g *guest) logPath() string { return g.home + ".log" }

// serve starts the guest. name is what faults know its links by.
func (g *guest) serve(name string) {
	log, err := os.Create(g.logPath())
	require.NoError(g.t, err)
	defer log.Close()
	g.cmd = exec.CommandContext(g.ctx, localtest.Binary(g.t), "serve", "--config", g.configPath())
	g.cmd.Env, g.cmd.Stdout, g.cmd.Stderr = append(os.Environ(), g.introduce(name, g.Peer())...), log, log
	require.NoError(g.t, g.startOn(g.host, g.cmd))
}

// end removes the guest with all but its log, and fails unless it ended cleanly.
func (g *guest) end(signal syscall.Signal) error {
	_ = g.cmd.Process.Signal(signal) // it may have ended by itself
	err := errors.Join(g.cmd.Wait(), os.RemoveAll(g.home))
	if log, _ := os.ReadFile(g.logPath()); strings.Contains(string(log), "\ngoroutine ") {
		g.t.Errorf("a guest of %s crashed:\n%s", g.host.Name, log)
	}
	return err
}

func (r *rig) startOn(host *localcluster.Node, cmd *exec.Cmd) error {
	if r.hosts == nil {
		return cmd.Start()
	}
	return r.hosts(host.Name).Start(cmd)
}

// relaychainOn runs a command on the host of a node. Its error has the output.
func (r *rig) relaychainOn(ctx context.Context, host *localcluster.Node, args ...string) error {
	var output bytes.Buffer
	cmd := exec.CommandContext(ctx, localtest.Binary(r.t), args...)
	cmd.Stdout, cmd.Stderr = &output, &output
	err := r.startOn(host, cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return fmt.Errorf("relaychain %s: %w: %s", args[0], err, &output)
	}
	return nil
}
