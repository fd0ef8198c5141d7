package testbed

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// Ordinary is a cascade of PostgreSQL or MariaDB servers from PATH, in a temporary directory. It has one primary, which
// syncs each commit. Each of the others follows its first upstream, and gets its best case: it never syncs.
type Ordinary struct {
	kind    drive.Ordinary
	dir     string
	layout  Layout
	network *Network
	servers
}

// nobody is the user that the servers run as in place of root, which they refuse.
const nobody = 65534

// OpenOrdinary starts all the servers, empty.
func OpenOrdinary(ctx context.Context, kind drive.Ordinary, layout Layout, network *Network) (_ *Ordinary, err error) {
	o := &Ordinary{kind: kind, layout: layout, network: network}
	if o.dir, err = os.MkdirTemp("", "relaychain-bench-"); err != nil {
		return nil, err
	}
	if err := o.startAll(ctx); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

func (o *Ordinary) startAll(ctx context.Context) error {
	if os.Getuid() == 0 {
		if err := os.Chown(o.dir, nobody, nobody); err != nil {
			return err
		}
	}
	empty := filepath.Join(o.dir, "empty")
	create := []string{"initdb", "--auth=trust", "--username=root", "--locale=C", "--encoding=UTF8", empty}
	if o.kind == drive.MariaDB {
		create = []string{"mariadb-install-db", "--no-defaults", "--skip-test-db", "--skip-name-resolve",
			"--auth-root-authentication-method=normal", "--datadir=" + empty}
	}
	if err := o.run(ctx, create...); err != nil {
		return err
	}
	if err := o.start(ctx, empty, config.Member{Name: "primary", Role: status.Primary}, netip.AddrPort{}); err != nil {
		return err
	}
	for _, m := range o.layout.followers() {
		// Any name that is not a follower's is a primary's.
		upstream := max(0, slices.IndexFunc(o.servers, func(s *server) bool { return s.Name == m.Upstreams[0] }))
		if err := o.start(ctx, empty, m, netip.MustParseAddrPort(o.servers[upstream].Address)); err != nil {
			return err
		}
	}
	return nil
}

// start runs a server on a copy of the directory empty. The primary has the zero upstream.
func (o *Ordinary) start(ctx context.Context, empty string, m config.Member, upstream netip.AddrPort) error {
	dir, host := filepath.Join(o.dir, m.Name), o.network.place(m.Name)
	port, err := freePort()
	if err = cmp.Or(err, o.run(ctx, "cp", "-a", empty, dir)); err != nil {
		return err
	}
	configure := postgres
	if o.kind == drive.MariaDB {
		configure = mariadb
	}
	args, err := configure(dir, host.IP(), port, upstream)
	if err != nil {
		return err
	}
	return o.servers.start(ctx, host, m, port, o.command(context.WithoutCancel(ctx), args), dir+".log")
}

// postgres returns the command of one server.
func postgres(dir, ip string, port int, upstream netip.AddrPort) ([]string, error) {
	args := []string{"postgres", "-D", dir, "-p", strconv.Itoa(port), "--listen_addresses=" + ip,
		"--unix_socket_directories=", "--shared_buffers=512MB", "--max_wal_size=4GB",
		"--wal_keep_size=4GB", "--max_wal_senders=300", "--max_connections=1100"}
	const trusted = "host all,replication root 127.0.0.0/8 trust\n"
	err := os.WriteFile(filepath.Join(dir, "pg_hba.conf"), []byte(trusted), 0o644)
	if !upstream.IsValid() {
		return args, err
	}
	args = append(args, "--fsync=off", "--wal_retrieve_retry_interval=100ms",
		fmt.Sprintf("--primary_conninfo=host=%s port=%d user=root", upstream.Addr(), upstream.Port()))
	return args, cmp.Or(err, os.WriteFile(filepath.Join(dir, "standby.signal"), nil, 0o644))
}

// mariadb is like postgres. The primary's id is 1, which its positions carry, and each other server's is its port.
func mariadb(dir, ip string, port int, upstream netip.AddrPort) ([]string, error) {
	setup := filepath.Join(dir, "setup.sql")
	args := []string{"mariadbd", "--no-defaults", "--datadir=" + dir, "--tmpdir=" + dir, "--socket=socket",
		"--bind-address=" + ip, fmt.Sprint("--port=", port), "--init-file=" + setup,
		"--skip-name-resolve", "--innodb-buffer-pool-size=512M", "--max-connections=1100",
		"--log-bin=log", "--binlog-format=row", "--log-slave-updates"}
	statements := "SET sql_log_bin = 0;\nRENAME USER root@'127.0.0.1' TO root@'127.%';\n"
	if upstream.IsValid() {
		args = append(args, fmt.Sprint("--server-id=", port), "--innodb-flush-log-at-trx-commit=0")
		statements += fmt.Sprintf("CHANGE MASTER TO master_host='%s', master_port=%d, master_user='root', "+
			"master_use_gtid=slave_pos;\nSTART SLAVE;\n", upstream.Addr(), upstream.Port())
	} else {
		args = append(args, "--server-id=1", "--sync-binlog=1")
	}
	return args, os.WriteFile(setup, []byte(statements), 0o644)
}

func (o *Ordinary) command(ctx context.Context, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env = o.dir, append(os.Environ(), "TMPDIR="+o.dir) // MariaDB clears its temporary files from there
	if os.Getuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return cmd
}

func (o *Ordinary) run(ctx context.Context, args ...string) error {
	if output, err := o.command(ctx, args).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, output)
	}
	return nil
}

// Target implements Bed.
func (o *Ordinary) Target(context.Context) (drive.Target, error) {
	target := o.target()
	target.Ordinary, target.Dial = o.kind, o.network.dialer()
	return target, nil
}

// Populate implements Bed. The servers got the data as it was written.
func (*Ordinary) Populate(context.Context) error { return nil }

// Traffic implements Bed. The servers count no bytes.
func (*Ordinary) Traffic(context.Context) (Traffic, error) { return Traffic{}, nil }

// Close implements Bed. The data is thrown away, so no server needs to save it.
func (o *Ordinary) Close() {
	abort := map[drive.Ordinary]os.Signal{drive.PostgreSQL: syscall.SIGQUIT, drive.MariaDB: syscall.SIGKILL}[o.kind]
	for _, s := range slices.Backward(o.servers) {
		s.stop(abort)
	}
	_ = os.RemoveAll(o.dir)
}
