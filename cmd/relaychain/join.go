package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

type joinCmd struct {
	Token    string           `arg:"" optional:"" env:"RELAYCHAIN_TOKEN" help:"What relaychain token printed."`
	Dir      string           `default:"relaychain-replica" help:"Where the replica keeps its files."`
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
when it stops, or after 10 s of silence. If DIR has a replica already, that one serves again, with no need of the token.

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
		err = c.checkExisting(path)
	}
	if err != nil {
		return err
	}
	return (&serveCmd{Config: configFile(path), Check: c.NoServe, JSON: c.JSON}).Run(ctx)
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
	fmt.Fprintf(os.Stderr, "%s exists, so the token and the options are not used.\n", path)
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
	address, err := c.address(token)
	if err != nil {
		return err
	}
	machine, _ := os.Hostname()
	machine, _, _ = strings.Cut(machine, ".")
	joiner := provision.Joiner{
		Token: token, Name: cmp.Or(c.Name, machine, "replica"), Address: address, Settings: c.Set,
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

func (c *joinCmd) address(token httpapi.Token) (a config.Address, err error) {
	a.Host, a.Bind = c.Host, c.Bind
	if a.Host == "" {
		if a.Host, err = provision.HostTowards(token); err != nil {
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
