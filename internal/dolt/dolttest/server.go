package dolttest

import (
	"database/sql"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql" // the driver of Server.DB
	"github.com/stretchr/testify/require"
)

// Server is a Dolt server that also serves its database as a remote.
type Server struct {
	DB *sql.DB
	// Remote is the "host:port" of its remotesapi.
	Remote string

	dolt Dolt
	args []string
	cmd  *exec.Cmd
}

// ServeRemote runs a server for the database in d.Dir until the test ends. Its remotesapi listens on every interface,
// so the test is skipped unless there is only loopback, as under `unshare -rn`.
func (d Dolt) ServeRemote() *Server {
	skipUnlessIsolated(d.t)
	port, remote := freePort(d.t), freePort(d.t)
	db, err := sql.Open("mysql", "root@tcp(127.0.0.1:"+port+")/"+filepath.Base(d.Dir))
	require.NoError(d.t, err)
	s := &Server{DB: db, Remote: "127.0.0.1:" + remote, dolt: d, args: []string{
		"sql-server", "--host", "127.0.0.1", "--port", port, "--remotesapi-port", remote, "--loglevel", "error",
	}}
	s.Start()
	d.t.Cleanup(func() {
		_ = db.Close()
		s.Kill()
	})
	return s
}

func skipUnlessIsolated(t testing.TB) {
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	for _, i := range interfaces {
		if i.Flags&net.FlagLoopback == 0 {
			t.Skip("Dolt's remotesapi would listen on " + i.Name)
		}
	}
}

// Start runs the server again after Kill.
func (s *Server) Start() {
	t := s.dolt.t
	s.cmd = s.dolt.Command(s.args...)
	s.cmd.Stdout, s.cmd.Stderr = t.Output(), t.Output()
	require.NoError(t, s.cmd.Start())
	require.Eventually(t, func() bool { return s.DB.Ping() == nil }, time.Minute, 50*time.Millisecond)
}

// Dir is the directory of the server's database.
func (s *Server) Dir() string { return s.dolt.Dir }

// PID is that of the running server.
func (s *Server) PID() int { return s.cmd.Process.Pid }

// Kill ends the server as a crash would.
func (s *Server) Kill() {
	_ = s.cmd.Process.Kill() // it may have ended with the test
	_ = s.cmd.Wait()
}
