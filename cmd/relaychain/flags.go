package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"

	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// remote holds the flags of a command that calls a running node.
type remote struct {
	Node     string `placeholder:"HOST:PORT" default:"127.0.0.1:7400" env:"RELAYCHAIN_NODE" help:"A node's HTTP address, or the directory with its configuration."`
	User     string `default:"root" env:"RELAYCHAIN_USER" help:"The user to log in as."`
	Password string `env:"RELAYCHAIN_PASSWORD" help:"The password to log in with."`
	CA       string `type:"local" name:"ca" placeholder:"FILE" env:"RELAYCHAIN_CA" help:"The cluster's ca.pem, for TLS."`
	output
}

func (r remote) login() httpapi.Login {
	return httpapi.Login{User: r.User, Password: r.Password, Authority: r.CA}
}

// ProvideClient is called by kong for a command whose Run takes a client. It is for the node that --node names.
func (r remote) ProvideClient() (*httpapi.Client, error) { return operate.Connect(r.Node, r.login()) }

// voterClient calls a primary.
type voterClient struct{ *httpapi.Client }

// ProvideVoter is like ProvideClient, but finds a primary, whatever the role of the node that was named.
func (r remote) ProvideVoter(ctx context.Context) (voterClient, error) {
	client, err := r.ProvideClient()
	if err == nil {
		client, err = operate.Voter(ctx, client, "")
	}
	return voterClient{client}, err
}

// configFile is the path of a node's configuration. The user may give the node's directory instead.
type configFile string

func (f *configFile) UnmarshalText(text []byte) error {
	if err := config.CheckLocalPath(string(text)); err != nil {
		return err
	}
	path, err := provision.FindConfig(string(text))
	*f = configFile(path)
	return err
}

// output holds the flag that chooses between text for people and JSON.
type output struct {
	JSON bool `name:"json" help:"Print JSON."`
}

// report prints value as one line of JSON, or has text print it.
func report[T any](o output, value T, text func(w io.Writer)) error {
	if o.JSON {
		return json.NewEncoder(os.Stdout).Encode(value)
	}
	w := bufio.NewWriter(os.Stdout)
	text(w)
	return w.Flush()
}
