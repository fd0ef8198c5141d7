package httpapi_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"testing"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// logIn opens the dashboard of a cluster of one node, which demands TLS and a password as it does beyond loopback. It
// gives the passwords in turn when the browser asks, and then cancels.
func logIn(t *testing.T, user string, passwords ...string) dashboard {
	f := newFixture(t, "db.example.net", true)
	f.cluster = status.Cluster{Leader: "primary-1", Nodes: []status.Member{{Node: f.Status()}}}
	client, err := httpapi.NewClient(f.address, httpapi.Login{Authority: f.authority})
	require.NoError(t, err)
	conn, err := tls.Dial("tcp", f.address, client.TLS())
	require.NoError(t, err)
	key := sha256.Sum256(conn.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
	require.NoError(t, conn.Close())

	// The browser trusts this one key.
	page := newPage(t, launcher.New().Set("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:])))
	require.NoError(t, proto.FetchEnable{HandleAuthRequests: true}.Call(page))
	go page.EachEvent(
		func(e *proto.FetchRequestPaused) { _ = proto.FetchContinueRequest{RequestID: e.RequestID}.Call(page) },
		func(e *proto.FetchAuthRequired) {
			answer := &proto.FetchAuthChallengeResponse{Response: proto.FetchAuthChallengeResponseResponseCancelAuth}
			if len(passwords) > 0 {
				answer.Response = proto.FetchAuthChallengeResponseResponseProvideCredentials
				answer.Username, answer.Password, passwords = user, passwords[0], passwords[1:]
			}
			_ = proto.FetchContinueWithAuth{RequestID: e.RequestID, AuthChallengeResponse: answer}.Call(page)
		},
	)()
	return dashboard{f, page.MustNavigate("https://" + f.address + "/#database=atlas&branch=secret")}
}

func TestTheDashboardTakesALoginOverTLS(t *testing.T) {
	d := logIn(t, "read-only", "mistyped", "read-only")
	d.awaitText("#health", "^healthy$")
	d.awaitText("#no-changes", "^Nothing has been written yet")
	d.create("secret")
	d.awaitText("#changes", "atlas/secret")
	d.awaitText("#no-changes", "^$")
	d.page.MustReload()
	d.awaitText("#story", "atlas/secret exists")
}

func TestTheDashboardShowsNothingWithoutALogin(t *testing.T) {
	d := logIn(t, "read-only", "mistyped")
	d.awaitText("body", "access denied")
	d.awaitCount("#health", 0)
}

func TestTheDashboardShowsAMonitorTheNodesAndNoChanges(t *testing.T) {
	d := logIn(t, "monitor", "monitor")
	d.create("secret")
	d.awaitText("#health", "^healthy$")
	d.awaitCount(".node.current", 1)
	d.awaitText("#feed-state", "^Changes cannot be shown: access denied")
	d.awaitText("#story", "^That branch cannot be shown: access denied")
	assert.NotContains(t, d.page.MustEval(`() => document.body.textContent`).Str(), "secret")
}
