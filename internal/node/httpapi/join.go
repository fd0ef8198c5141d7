package httpapi

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// TokenRequest is the body of /v1/token.
type TokenRequest struct {
	Lifetime time.Duration `json:"lifetime_ns"`
	// Upstreams names those that the new replicas follow. Without any, each chooses the nearest.
	Upstreams []string `json:"upstreams,omitempty"`
}

// IssuedToken is the answer of /v1/token.
type IssuedToken struct {
	Token string `json:"token"`
	// ID is the name to forget in order to revoke the token.
	ID      string    `json:"id"`
	Expires time.Time `json:"expires"`
}

// Token lets any number of machines join as replicas until it expires.
type Token struct {
	_       struct{} `cbor:",toarray"`
	ID      string
	Expires time.Time
	// Primaries are HTTP addresses, and Authority is the DER certificate by which to trust them.
	Primaries []string
	Authority []byte
	Upstreams []string
	MAC       []byte
}

// tokenPrefix gives the format's version, and keeps a token from starting with a dash.
const tokenPrefix = "rc1_"

// Sign returns the token as text, with a MAC under the primaries' secret.
func (t Token) Sign(secret []byte) string {
	mac := hmac.New(sha256.New, secret)
	t.MAC = nil
	mac.Write([]byte(t.text()))
	t.MAC = mac.Sum(nil)
	return t.text()
}

func (t Token) text() string {
	encoded, _ := cbor.Marshal(t) // no field can fail
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

// SignedWith reports whether the token is unchanged since Sign.
func (t Token) SignedWith(secret []byte) bool {
	return hmac.Equal([]byte(t.text()), []byte(t.Sign(secret)))
}

// ParseToken ignores white space, which a terminal or a mail program may have added. It does not check the MAC.
func ParseToken(text string) (t Token, err error) {
	body, prefixed := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	encoded, err := base64.RawURLEncoding.DecodeString(body)
	if !prefixed || err != nil || cbor.Unmarshal(encoded, &t) != nil || len(t.Primaries) == 0 {
		return Token{}, errors.New("this is not a whole token; copy all that `relaychain token` printed")
	}
	return t, nil
}

// JoinRequest is the body of /v1/join.
type JoinRequest struct {
	Token string `json:"token"`
	// Name gets a dot and a random suffix.
	Name string `json:"name"`
	Host string `json:"host"`
	// PublicKey is in PKIX form. The private key never leaves the new machine.
	PublicKey []byte `json:"public_key"`
}

// Admission is the answer of /v1/join.
type Admission struct {
	Name string `json:"name"`
	// Cert and Authority are in PEM.
	Cert      []byte `json:"cert"`
	Authority []byte `json:"authority"`
	// HostCertified is false if the certificate lacks the host, because the request did not come from there.
	HostCertified bool `json:"host_certified"`
	// Upstreams are peer addresses: those of the token in order, or else all that the replica may choose from.
	Upstreams []string         `json:"upstreams"`
	Settings  config.Overrides `json:"settings"`
	// Primaries has their peer addresses, by name.
	Primaries map[string]string `json:"primaries"`
	// Passwordless says that the primary lets root in as an admin without a password, as under `up`.
	Passwordless bool `json:"passwordless"`
}

// Token makes a token. The node must be a primary.
func (c *Client) Token(ctx context.Context, request TokenRequest) (IssuedToken, error) {
	return decode[IssuedToken](post(ctx, c, "/v1/token", request))
}

// Tokens lists the valid tokens. The node must be a primary.
func (c *Client) Tokens(ctx context.Context) ([]decision.Token, error) {
	return Get[[]decision.Token](ctx, c, "/v1/tokens")
}

// Join asks one of the token's primaries to admit a replica. The token is sent only after TLS has shown that it is one.
func (t Token) Join(ctx context.Context, primary string, request JoinRequest) (Admission, error) {
	authority, err := x509.ParseCertificate(t.Authority)
	if err != nil {
		return Admission{}, fmt.Errorf("the token is damaged: %w", err)
	}
	secure := &tls.Config{MinVersion: tls.VersionTLS13, ServerName: peer.PrimaryHost, RootCAs: x509.NewCertPool()}
	secure.RootCAs.AddCert(authority)
	c := clientOver(&http.Transport{TLSClientConfig: secure}, primary, Login{})
	defer c.Close()
	request.Token = t.text()
	return decode[Admission](post(ctx, c, "/v1/join", request))
}
