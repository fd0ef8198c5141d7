package testbed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// Dolt is Dolt's own replication, at its fastest: a primary pushes each commit to a remote on the same disk before it
// answers, and read replicas pull from there. With no replicas it is one plain server. It listens on loopback and sends
// no telemetry.
type Dolt struct {
	binary, dir string
	layout      Layout
	servers
}

const (
	doltPrimary = "primary"
	doltGlobals = `{"metrics.disabled": "true", "versioncheck.disabled": "true", ` +
		`"user.name": "bench", "user.email": "bench@example.com"}`
	doltConfig = `log_level: error
listener: {host: 127.0.0.1, port: %d}
system_variables: {local_infile: 1, dolt_stats_enabled: 0, %s}
`
)

// OpenDolt starts a plain server in dir, which it creates if need be.
func OpenDolt(ctx context.Context, dir, binary string, layout Layout) (_ *Dolt, err error) {
	d := &Dolt{binary: binary, layout: layout}
	if d.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(d.path(".dolt"), 0o750), os.MkdirAll(d.path(doltPrimary), 0o750)); err != nil {
		return nil, err
	}
	if err := os.WriteFile(d.path(".dolt", "config_global.json"), []byte(doltGlobals), 0o600); err != nil {
		return nil, err
	}
	if err := d.start(ctx, doltPrimary, "", 0); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Dolt) path(parts ...string) string { return filepath.Join(d.dir, filepath.Join(parts...)) }

func (d *Dolt) start(ctx context.Context, name, variables string, cpus int) error {
	port, err := freePort()
	configPath := d.path(name + ".yaml")
	err = errors.Join(err, os.WriteFile(configPath, fmt.Appendf(nil, doltConfig, port, variables), 0o600))
	if err != nil {
		return err
	}
	cmd := exec.Command(d.binary, "sql-server", "--config", configPath)
	cmd.Dir = d.path(name)
	cmd.Env = append(os.Environ(), "HOME="+d.dir, "DOLT_ROOT_PATH="+d.dir, "DOLT_DISABLE_EVENT_FLUSH=1")
	if cpus > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", cpus))
	}
	m := config.Member{Name: "dolt " + name, Role: status.Replica}
	if name == doltPrimary {
		m.Role = status.Primary
	}
	return d.servers.start(ctx, loopback{}, m, port, cmd, d.path(name+".log"))
}

// Target implements Bed.
func (d *Dolt) Target(context.Context) (drive.Target, error) {
	target := d.target()
	target.Dolt = true
	return target, nil
}

// Populate implements Bed. It collects the primary's garbage, fills the remote in one step, and gives each replica
// a copy of the primary's files, so that none starts by pulling every branch.
func (d *Dolt) Populate(ctx context.Context) error {
	target, _ := d.Target(ctx)
	remote := "file://" + d.path("remote")
	_ = target.Exec(ctx, "CALL dolt_remote('remove', 'origin')") // there is none on the first run
	if err := target.Exec(ctx, "CALL dolt_remote('add', 'origin', '"+remote+"')", "CALL dolt_gc()"); err != nil {
		return err
	}
	if d.layout.Replicas == 0 {
		d.Close()
		return d.start(ctx, doltPrimary, "", d.layout.ReaderCPUs)
	}
	if err := os.RemoveAll(d.path("remote")); err != nil {
		return err
	}
	if err := target.Exec(ctx, "CALL dolt_backup('sync-url', '"+remote+"')"); err != nil {
		return err
	}
	d.Close()
	replicas := make([]string, d.layout.Replicas)
	for i := range replicas {
		replicas[i] = filepath.Join("replicas", fmt.Sprint(i+1))
		files := os.DirFS(d.path(doltPrimary, workload.Database))
		if err := os.CopyFS(d.path(replicas[i], workload.Database), files); err != nil {
			return err
		}
	}
	if err := d.start(ctx, doltPrimary, "dolt_replicate_to_remote: origin", 0); err != nil {
		return err
	}
	for _, name := range replicas {
		const pullAll = "dolt_read_replica_remote: origin, dolt_replicate_all_heads: 1"
		if err := d.start(ctx, name, pullAll, d.layout.ReaderCPUs); err != nil {
			return err
		}
	}
	return nil
}

// Traffic implements Bed. There is no wire to count on, so it gives the last replica the size of the remote.
func (d *Dolt) Traffic(context.Context) (Traffic, error) {
	traffic, last := Traffic{}, Flow{To: d.servers[len(d.servers)-1].Name}
	if d.layout.Replicas == 0 {
		return traffic, nil
	}
	return traffic, filepath.Walk(d.path("remote"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			traffic[last] += info.Size()
		}
		return err
	})
}

// Close implements Bed.
func (d *Dolt) Close() {
	for _, server := range d.servers {
		server.stop(syscall.SIGTERM)
	}
	d.servers = nil
	_ = os.RemoveAll(d.path("replicas"))
}
