package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

// greeting is a port that says something to whoever connects, and hangs up.
func greeting(t *testing.T, text string) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.WriteString(conn, text)
			_ = conn.Close()
		}
	}()
	return listener
}

func TestOnlyANodeThatIsSilentCountsAsDown(t *testing.T) {
	mayRun := func(address string, login httpapi.Login) bool {
		survivors, err := Survey(t.Context(), "", []string{address}, login)
		require.NoError(t, err)
		require.NotEmpty(t, survivors[0].Error)
		return survivors[0].Unasked
	}
	assert.True(t, mayRun(greeting(t, "J\x00\x00\x00\x0a8.0.33\x00").Addr().String(), httpapi.Login{}), "the SQL port")
	assert.True(t, mayRun(greeting(t, "").Addr().String(), httpapi.Login{}), "the peer port")
	assert.True(t, mayRun(answering(t, http.StatusServiceUnavailable, "busy").URL, httpapi.Login{}), "a busy node")

	failing := func(cause error) httpapi.Login {
		return httpapi.Login{Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: cause}
		}}
	}
	assert.True(t, mayRun("localhost:7400", failing(&net.DNSError{IsNotFound: true})), "a misspelt name")
	assert.False(t, mayRun("localhost:7400", failing(syscall.ECONNREFUSED)), "a dead process")
	assert.False(t, mayRun("localhost:7400", failing(os.ErrDeadlineExceeded)), "a dead machine")
}

func TestANodeThatTakesTheConnectionAndIsTooBusyToAnswerMayBeRunning(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // the call stays in its backlog
	require.NoError(t, err)
	defer listener.Close()
	survivors, err := Survey(t.Context(), "", []string{listener.Addr().String()}, httpapi.Login{})
	require.NoError(t, err)
	assert.True(t, survivors[0].Unasked, survivors[0].Error)
}

func TestTheOrderOfAPromotionFitsARequestHoweverManyTheNodes(t *testing.T) {
	var survivors []Survivor
	for i := range 2000 {
		survivors = append(survivors, Survivor{
			Name: fmt.Sprintf("%063d", i), role: status.Replica, peer: fmt.Sprintf("%0100d:7401", i),
			head: reflog.Mark{Position: reflog.Position(i + 1), Hash: reflog.Hash{255}},
		})
	}
	body, err := json.Marshal(requestAmong(survivors))
	require.NoError(t, err)
	assert.Less(t, len(body), 64<<10)
}

func TestADeadFollowerCountsAsAskedIfItsAddressWasNamed(t *testing.T) {
	var voter Survivor
	voter.learn(promotion.Plan{Followers: map[string]string{"web.a": "192.0.2.1:7400", "web.b": "192.0.2.2:7400", "web.c": ""}})
	dead := Survivor{Name: "192.0.2.1:7400", Error: "connection refused"}
	assert.Equal(t, []string{"web.b at 192.0.2.2:7400", "web.c"}, unnamed([]Survivor{voter, dead}))
}

func TestAFollowerThatHasMovedDoesNotCountAsAskedAtItsOldAddress(t *testing.T) {
	var voter Survivor
	voter.learn(promotion.Plan{Followers: map[string]string{"moved": "192.0.2.9:7400", "dead": "192.0.2.2:7400"}})
	nodes := []Survivor{
		voter, {Name: "moved", asked: "192.0.2.1:7400", Error: "connection refused"},
		{Name: "dead", asked: "192.0.2.2:7400", Error: "connection refused"},
	}
	assert.Equal(t, []string{"moved at 192.0.2.9:7400"}, unnamed(nodes))
	assert.Empty(t, unnamed(append(nodes, Survivor{Name: "moved"})), "it has answered")
	assert.Empty(t, unnamed(append(nodes, Survivor{Name: "192.0.2.9:7400", Error: "connection refused"})))
}

func TestANodeThatIsDownHasTheNameInItsFile(t *testing.T) {
	dir, cfg := provision.Dir(t.TempDir()), config.DefaultNode()
	cfg.Name, cfg.Role, cfg.Upstreams, cfg.ServeWithoutProof = "web.abcd1234", status.Replica, []string{"127.0.0.1:1"}, true
	cfg.Host, cfg.HTTPPort = "127.0.0.1", 1
	require.NoError(t, os.Mkdir(filepath.Dir(dir.Config("web")), 0o700))
	require.NoError(t, cfg.Write(dir.Config("web")))
	survivors, err := Survey(t.Context(), dir, nil, httpapi.Login{})
	require.NoError(t, err)
	request := requestAmong(survivors)
	assert.Equal(t, map[string]status.Role{cfg.Name: status.Replica}, request.Roles)
	assert.Equal(t, []string{cfg.Name}, request.Unbounded)
}
