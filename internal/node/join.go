package node

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func refusalOf(code int, err error) error { return &httpapi.Error{Status: code, Message: err.Error()} }

// clusterToJoin fails unless this node can admit replicas now.
func (i *instance) clusterToJoin(ctx context.Context) (status.Cluster, error) {
	if err := i.needGroup(); err != nil {
		return status.Cluster{}, refusalOf(http.StatusMisdirectedRequest, err)
	}
	if i.credentials.Keys().Issuer == nil {
		return status.Cluster{}, refusalOf(http.StatusConflict, fmt.Errorf(
			"the certificate of %s is older than joining by token; renew it with `relaychain init --renew`, "+
				"as docs/guides/runbook.md describes", i.Config().Name))
	}
	cluster, err := i.Cluster(ctx)
	if err != nil {
		return cluster, refusalOf(http.StatusServiceUnavailable, err)
	}
	return cluster, nil
}

func (i *instance) passwordless() bool {
	rights, err := i.users.Login(access.Root, "")
	return err == nil && rights().Role == access.Admin
}

// upstreamsFor gives the peer addresses of names. Without names it gives the relays that serve, or else the primaries.
func upstreamsFor(cluster status.Cluster, names []string) (addresses []string, err error) {
	byName, serving := map[string]string{}, map[status.Role][]string{}
	for _, m := range cluster.Nodes {
		if m.Role != status.Replica {
			byName[m.Name] = m.Peer
		}
		if m.Role == status.Primary || m.State == status.Ready && !httpapi.Silent(m) || isAwaited(cluster, m) {
			serving[m.Role] = append(serving[m.Role], m.Peer)
		}
	}
	for _, name := range names {
		address, known := byName[name]
		if !known {
			return nil, fmt.Errorf("upstream: the cluster has no relay or primary named %q", name)
		}
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	switch {
	case len(addresses) > 0:
		return addresses, nil
	case len(names) > 0:
		return nil, fmt.Errorf("upstream: the address of %s is not known until it has reported; start it", names[0])
	case len(serving[status.Relay]) > 0:
		return serving[status.Relay], nil
	}
	return serving[status.Primary], nil
}

// isAwaited reports whether the leader is too new to have heard a relay that may well be serving.
func isAwaited(cluster status.Cluster, m status.Member) bool {
	return m.Age < 0 && m.Peer != "" && !slices.ContainsFunc(cluster.Problems, func(p status.Problem) bool {
		return p.About == m.Name
	})
}

// admit gives a new replica its certificate. The roster learns of it only when it starts.
func (i *instance) admit(r *http.Request, request httpapi.JoinRequest) (a httpapi.Admission, err error) {
	token, err := httpapi.ParseToken(request.Token)
	if err != nil {
		return a, refusalOf(http.StatusForbidden, err)
	}
	if err := i.checkSignature(token); err != nil {
		return a, err
	}
	cluster, err := i.clusterToJoin(r.Context())
	if err != nil {
		return a, err
	}
	decided, head, err := i.latestDecisions(r.Context())
	if err != nil {
		return a, err
	}
	if err := i.checkValid(token.ID, decided); err != nil {
		return a, err
	}
	key, keyErr := x509.ParsePKIXPublicKey(request.PublicKey)
	a.Upstreams, err = upstreamsFor(cluster, token.Upstreams)
	if err = cmp.Or(err, keyErr, config.CheckListedName("name", request.Name)); err != nil {
		return a, refusalOf(http.StatusBadRequest, err)
	}
	var hosts []string
	if a.HostCertified = isCallersAlone(r, request.Host, cluster); a.HostCertified {
		hosts = []string{request.Host}
	}
	cfg, keys := i.Config(), i.credentials.Keys()
	a.Name, a.Authority = decided.Forgotten.NewName(request.Name, head), keys.Authority
	a.Settings = config.Overrides{
		"max_staleness": config.Value(cfg.MaxStaleness.String()), "discover": config.Value(fmt.Sprint(cfg.Discover)),
		"max_staleness_cap": config.Value(cfg.MaxStalenessCap.String()),
	}
	a.Primaries = map[string]string{}
	for _, m := range cluster.Nodes {
		if m.Role == status.Primary && m.Peer != "" {
			a.Primaries[m.Name] = m.Peer
		}
	}
	a.Passwordless = i.passwordless()
	if a.Cert, err = keys.Issuer.Issue(a.Name, key, hosts...); err != nil {
		return a, err
	}
	i.logger.Info("admitted a replica", "name", a.Name, "token", token.ID, "from", r.RemoteAddr)
	return a, nil
}

// isCallersAlone reports whether host resolves to the caller's address, and is not that of a listed node. With a
// certificate for any other host, the holder of a token could pose as that node to clients, and read their passwords.
// Whoever calls over loopback is on the machine itself, where the nodes share their address.
func isCallersAlone(r *http.Request, host string, cluster status.Cluster) bool {
	caller, _, _ := net.SplitHostPort(r.RemoteAddr)
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupHost(ctx, host)
	if !slices.Contains(addresses, caller) {
		return false
	}
	if config.IsLoopback(host) {
		return true
	}
	return !slices.ContainsFunc(cluster.Nodes, func(m status.Member) bool {
		theirs, _, _ := net.SplitHostPort(cmp.Or(m.Peer, m.SQL))
		if status.Transient(m.Name) {
			return false
		}
		if theirs == "" { // the leader has not heard from that node, which may be anywhere
			return true
		}
		if net.ParseIP(host) == nil { // a certificate for a name is of no use under another
			return strings.EqualFold(strings.TrimSuffix(theirs, "."), strings.TrimSuffix(host, "."))
		}
		return net.ParseIP(host).Equal(net.ParseIP(theirs))
	})
}
