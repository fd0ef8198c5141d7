package operations_test

import (
	"context"
	"database/sql"
	"errors"
	"net"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

// dialAs makes sockets that belong to an account of the machine.
func dialAs(uid int) func(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		closed := socket.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), uid, uid) })
		return errors.Join(closed, err)
	}}
	return dialer.DialContext
}

func TestAServedBackupNeedsAPasswordFromOtherAccountsOfTheMachine(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another account")
	}
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	address, err := localcluster.FreePorts()
	require.NoError(t, err)
	_, stop := serveBackupAt(t, address, backUp(t, primary), "--http-port", strconv.Itoa(address.HTTPPort))
	defer stop()

	const nobody = 65534
	for uid, want := range map[int]int{0: http.StatusOK, nobody: http.StatusUnauthorized} {
		login := mysql.NewConfig()
		login.User, login.Net, login.Addr, login.DialFunc = "root", "tcp", address.SQL(), dialAs(uid)
		connector, err := mysql.NewConnector(login)
		require.NoError(t, err)
		db := sql.OpenDB(connector)
		if err := errors.Join(db.Ping(), db.Close()); uid == nobody {
			require.ErrorContains(t, err, "1045")
		} else {
			require.NoError(t, err)
		}

		web := http.Client{Transport: &http.Transport{DialContext: dialAs(uid), DisableKeepAlives: true}}
		answer, err := web.Get("http://" + address.HTTP() + "/v1/node")
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, want, answer.StatusCode)
	}
}
