package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type joinCmd struct {
	Token    string           `arg:"" optional:"" env:"RELAYCHAIN_TOKEN" help:"What relaychain token printed."`
	Primary  []string         `placeholder:"HOST:PORT" help:"The HTTP address of a primary to ask, in place of those in the token. May be repeated."`
	Dir      string           `type:"local" default:"relaychain-replica" help:"Where the replica keeps its files."`
	Name     string           `help:"The start of its name, to which a random suffix is added. The default is the machine's."`
	Host     string           `help:"The name or address by which others reach it. The default is the one from which it reaches the primary."`
	Bind     string           `help:"The local address to listen on, if that is not the host."`
	SQLPort  int              `name:"sql-port" placeholder:"3306" help:"For MySQL clients. On loopback, each port's default is a free one."`
	HTTPPort int              `name:"http-port" placeholder:"7400" help:"For the status, the change feed and the dashboard."`
	PeerPort int              `placeholder:"7401" help:"For other replicas, which share big commits."`
	Set      config.Overrides `placeholder:"KEY=VALUE" mapsep:"none" help:"A setting. May be repeated."`
	NoServe  bool             `help:"Write the files and exit, for a service that runs relaychain serve."`
	JSON     bool             `name:"json" help:"Log as JSON."`
}

func (*joinCmd) Help() string {
	return `Gets a certificate and a configuration from a primary, and then serves as a replica. It leaves the cluster
when it stops, or after 10 s of silence. If DIR has a replica already, that one serves again, with no need of the token,
and takes up a new host or port.

Examples:

  relaychain join TOKEN
  relaychain join --dir /var/lib/relaychain/replica TOKEN`
}

func (c *joinCmd) Run(ctx context.Context) error {
	path := filepath.Join(c.Dir, provision.ConfigName)
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.KeepOwner(c.Dir, func() error { return c.join(ctx, path) })
	} else {
		err = atomicfile.KeepOwner(c.Dir, func() error { return c.rejoin(path) })
	}
	if err != nil {
		return err
	}
	return (&serveCmd{Config: configFile(path), Check: c.NoServe, JSON: c.JSON}).Run(ctx)
}

// rejoin prepares a replica that exists to serve again, at the address that this machine has now.
func (c *joinCmd) rejoin(path string) error {
	if err := c.checkExisting(path); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s exists, so the token, --name and --set are not used.\n", path)
	n, err := config.Read(path)
	if err != nil {
		return err
	}
	old := n.Address
	n.Address = config.Address{
		Host: cmp.Or(c.Host, old.Host), Bind: cmp.Or(c.Bind, old.Bind), SQLPort: cmp.Or(c.SQLPort, old.SQLPort),
		HTTPPort: cmp.Or(c.HTTPPort, old.HTTPPort), PeerPort: cmp.Or(c.PeerPort, old.PeerPort),
	}
	// A bind that is only in the file may go with a host that was never this machine's, as behind a NAT.
	if c.Host == "" && (c.Bind != "" || old.Bind == "") && isAnotherMachines(old.Host) {
		if n.Host, err = provision.HostTowards(n.Upstreams); err != nil {
			return err
		}
	}
	if n.Address == old {
		return nil
	}
	if err := n.Write(path); err != nil {
		return err
	}
	fmt.Printf("%s now has SQL at %s and HTTP at %s.\n", n.Name, n.SQL(), n.HTTP())
	if n.Host != old.Host {
		fmt.Fprintf(os.Stderr, "Its certificate was not made for %s. Clients that check the name need a "+
			"client_facing_cert, or a replica that has joined afresh.\n", n.Host)
	}
	return nil
}

// isAnotherMachines reports whether host is an IP address on which this machine cannot listen.
func isAnotherMachines(host string) bool {
	if net.ParseIP(host) == nil {
		return false
	}
	probe, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err == nil {
		_ = probe.Close()
	}
	return errors.Is(err, syscall.EADDRNOTAVAIL)
}

// checkExisting keeps a machine that was told to join one cluster from serving the data of another.
func (c *joinCmd) checkExisting(path string) error {
	n, err := openStopped(configFile(path))
	if err != nil {
		return err
	}
	token, _ := httpapi.ParseToken(c.Token) // a replica that exists needs none
	authority, err := x509.ParseCertificate(token.Authority)
	if err == nil && authority.Subject.CommonName != n.ClusterID() {
		return fmt.Errorf("%s holds a node of another cluster than the token's; choose another --dir", c.Dir)
	}
	return nil
}

func (c *joinCmd) join(ctx context.Context, path string) error {
	if c.Token == "" {
		return errors.New("give the token from `relaychain token` as an argument, or in RELAYCHAIN_TOKEN")
	}
	token, err := httpapi.ParseToken(c.Token)
	if err != nil {
		return err
	}
	primaries := token.Primaries
	if len(c.Primary) > 0 {
		primaries = c.Primary
	}
	for _, primary := range c.Primary {
		if err := config.CheckHostPort("--primary", primary); err != nil {
			return err
		}
	}
	address, err := c.address(primaries)
	if err != nil {
		return err
	}
	machine, _ := os.Hostname()
	machine, _, _ = strings.Cut(machine, ".")
	joiner := provision.Joiner{
		Token: token, Primaries: primaries, Name: cmp.Or(c.Name, machine, "replica"), Address: address, Settings: c.Set,
	}
	admission, err := joiner.Join(ctx, path)
	if err != nil {
		return err
	}
	fmt.Printf("Joined as %s, with SQL at %s and HTTP at %s.\n", admission.Name, address.SQL(), address.HTTP())
	if !admission.HostCertified && !config.IsLoopback(address.Host) {
		fmt.Fprintf(os.Stderr, "Its certificate does not name %s, since the primary saw the request come "+
			"from another address. Clients that check the name need a client_facing_cert.\n", address.Host)
	}
	return nil
}

func (c *joinCmd) address(primaries []string) (a config.Address, err error) {
	a.Host, a.Bind = c.Host, c.Bind
	if a.Host == "" {
		if a.Host, err = provision.HostTowards(primaries); err != nil {
			return a, err
		}
	}
	ports := config.DefaultAddress()
	if !a.Exposed() && (c.SQLPort == 0 || c.HTTPPort == 0 || c.PeerPort == 0) {
		ports, err = localcluster.FreePorts()
	}
	a.SQLPort, a.HTTPPort = cmp.Or(c.SQLPort, ports.SQLPort), cmp.Or(c.HTTPPort, ports.HTTPPort)
	a.PeerPort = cmp.Or(c.PeerPort, ports.PeerPort)
	return a, err
}
