package provision

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

const (
	// joinPatience bounds the wait for the primaries, which may be holding an election.
	joinPatience = 15 * time.Second
	// askNextAfter is how long one primary may take before the next is asked too.
	askNextAfter = time.Second
	// dialPatience bounds the search for the nearest upstreams.
	dialPatience = time.Second
	// joinedUpstreams lets a replica outlast the loss of one.
	joinedUpstreams = 2
)

// Joiner is a machine that is to become a replica.
type Joiner struct {
	Token httpapi.Token
	// Primaries are the HTTP addresses to ask. There is at least one.
	Primaries []string
	// Name gets a suffix from the primary.
	Name     string
	Address  config.Address
	Settings config.Overrides
}

// HostTowards returns the address of this machine from which it reaches one of some nodes. It sends nothing.
func HostTowards(addresses []string) (host string, err error) {
	for _, address := range addresses {
		var route net.Conn
		if route, err = net.Dial("udp", address); err == nil {
			host, _, _ = net.SplitHostPort(route.LocalAddr().String())
			return host, route.Close()
		}
	}
	return "", fmt.Errorf("find this machine's address: %w", err)
}

// Join has a primary admit the machine, and writes the replica's files. The configuration at path comes last.
func (j Joiner) Join(ctx context.Context, path string) (a httpapi.Admission, err error) {
	n := config.DefaultNode()
	n.Name, n.Role, n.Address, n.Users = j.Name, status.Replica, j.Address, "users.toml"
	n.Upstreams = j.Primaries[:1] // a stand-in, so that the rest can be checked before anyone is asked
	if err := cmp.Or(config.CheckListedName("name", j.Name), n.Apply(j.Settings), n.Check()); err != nil {
		return a, err
	}
	files := n.From(filepath.Dir(path))
	if exists(filepath.Join(filepath.Dir(path), authorityKeyName)) {
		return a, fmt.Errorf("%s is a whole cluster's directory; give the replica one of its own", filepath.Dir(path))
	}
	// Once the configuration is written, the command's flags no longer count.
	for flag, port := range map[string]int{"--sql-port": n.SQLPort, "--http-port": n.HTTPPort} {
		probe, err := net.Listen("tcp", n.Local(port))
		if err != nil {
			return a, fmt.Errorf("%w; choose another %s, --host or --bind", err, flag)
		}
		_ = probe.Close()
	}
	key, keyPEM, err := peer.NewKey()
	if err != nil {
		return a, err
	}
	request := httpapi.JoinRequest{Name: j.Name, Host: n.Host}
	if request.PublicKey, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
		return a, err
	}
	if a, err = j.ask(ctx, request); err != nil {
		return a, err
	}
	n.Name, n.Upstreams, n.Fallbacks = a.Name, a.Upstreams, a.Primaries
	if len(j.Token.Upstreams) == 0 {
		n.Upstreams = nearest(ctx, a.Upstreams)
	}
	if err := n.Apply(j.Settings.Over(a.Settings)); err != nil {
		return a, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return a, err
	}
	if a.Passwordless && !n.Exposed() {
		n.Users = ""
	} else if !exists(files.Users) {
		err = access.File{}.Write(files.Users) // only the cluster's users get in
	}
	if err := errors.Join(err, writeKeys(files, a.Authority, peer.KeyPair{Cert: a.Cert, Key: keyPEM})); err != nil {
		return a, err
	}
	return a, n.Write(path)
}

// ask turns to one primary after another. It returns the first admission, or a refusal that all of them would give.
func (j Joiner) ask(ctx context.Context, request httpapi.JoinRequest) (httpapi.Admission, error) {
	ctx, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	type answer struct {
		httpapi.Admission
		err error
	}
	answers := make(chan answer, len(j.Primaries))
	for i, primary := range j.Primaries {
		defer time.AfterFunc(time.Duration(i)*askNextAfter, func() {
			a, err := j.Token.Join(ctx, primary, request)
			answers <- answer{a, err}
		}).Stop()
	}
	var failures []error
	for range j.Primaries {
		a := <-answers
		refusal, refused := errors.AsType[*httpapi.Error](a.err)
		final := refused && (refusal.Status == http.StatusForbidden || refusal.Status == http.StatusBadRequest)
		if a.err == nil || final {
			return a.Admission, a.err
		}
		failures = append(failures, a.err)
	}
	return httpapi.Admission{}, fmt.Errorf("no primary admitted this machine (if they have moved, name one with "+
		"--primary): %w", errors.Join(failures...))
}

// nearest picks the addresses that accept a connection first. The shuffle spreads replicas over those that are as near.
func nearest(ctx context.Context, addresses []string) (picked []string) {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	answered := make(chan string, len(addresses))
	for _, i := range rand.Perm(len(addresses)) {
		go func() {
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", addresses[i]); err == nil {
				_ = conn.Close()
			} else {
				<-ctx.Done() // those that fail come last
			}
			answered <- addresses[i]
		}()
	}
	for range min(len(addresses), joinedUpstreams) {
		picked = append(picked, <-answered)
	}
	return picked
}
