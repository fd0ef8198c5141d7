package dolttest

import (
	"bytes"
	"database/sql"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// Dolt runs the real program in one directory, with a home of its own and no telemetry.
type Dolt struct {
	// Dir is the working directory.
	Dir string
	t   testing.TB
	env []string
}

// NewDolt skips the test unless dolt is on PATH.
func NewDolt(t testing.TB) Dolt {
	t.Helper()
	if _, err := exec.LookPath("dolt"); err != nil {
		t.Skip("dolt is not on PATH")
	}
	home := t.TempDir()
	const settings = `{"metrics.disabled":"true","versioncheck.disabled":"true",` +
		`"user.name":"Test","user.email":"test@example.com"}`
	require.NoError(t, os.Mkdir(filepath.Join(home, ".dolt"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, ".dolt", "config_global.json"), []byte(settings), 0o600))
	env := []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "DOLT_ROOT_PATH=" + home, "DOLT_DISABLE_EVENT_FLUSH=1",
		"NO_COLOR=1"}
	return Dolt{Dir: t.TempDir(), t: t, env: env}
}

// In returns d in a subdirectory, which it makes.
func (d Dolt) In(name string) Dolt {
	d.Dir = filepath.Join(d.Dir, name)
	require.NoError(d.t, os.MkdirAll(d.Dir, 0o700))
	return d
}

// With returns d with more environment variables.
func (d Dolt) With(env ...string) Dolt {
	d.env = append(env, d.env...)
	return d
}

// Command prepares a run that ends with the test at the latest.
func (d Dolt) Command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(d.t.Context(), "dolt", args...)
	cmd.Dir, cmd.Env = d.Dir, d.env
	return cmd
}

// Try returns all that a run printed.
func (d Dolt) Try(args ...string) (string, error) {
	output, err := d.Command(args...).CombinedOutput()
	return string(bytes.TrimSpace(output)), err
}

// Run is Try for what must succeed.
func (d Dolt) Run(args ...string) string {
	d.t.Helper()
	output, err := d.Try(args...)
	require.NoError(d.t, err, "dolt %s: %s", strings.Join(args, " "), output)
	return output
}

// Query returns the rows of a query as CSV, without the header.
func (d Dolt) Query(query string) string {
	d.t.Helper()
	_, rows, _ := strings.Cut(d.Run("sql", "-r", "csv", "-q", query), "\n")
	return rows
}

// Serve runs a server on loopback until the test ends, for the database in d.Dir, and connects to it as root.
func (d Dolt) Serve() *sql.DB {
	d.t.Helper()
	port := freePort(d.t)
	cmd := d.Command("sql-server", "--host", "127.0.0.1", "--port", port, "--loglevel", "error")
	cmd.Stdout, cmd.Stderr = d.t.Output(), d.t.Output()
	require.NoError(d.t, cmd.Start())
	d.t.Cleanup(func() { _ = cmd.Wait() })
	config := mysql.NewConfig()
	config.User, config.Addr, config.DBName = "root", "127.0.0.1:"+port, filepath.Base(d.Dir)
	connector, err := mysql.NewConnector(config)
	require.NoError(d.t, err)
	db := sql.OpenDB(connector)
	db.SetMaxOpenConns(1)
	d.t.Cleanup(func() { _ = db.Close() })
	require.Eventually(d.t, func() bool { return db.Ping() == nil }, time.Minute, 50*time.Millisecond)
	return db
}

func freePort(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}
