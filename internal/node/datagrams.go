package node

import (
	"log/slog"

	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/replication/datagram"
)

// listenForDatagrams takes any port if peer_port is in use. The node can then still get datagrams, but send none.
func listenForDatagrams(a config.Address, logger *slog.Logger) *datagram.Endpoint {
	endpoint, err := datagram.Listen(a.Local(a.PeerPort), datagram.Near)
	if err != nil {
		logger.Warn("cannot listen for UDP on peer_port, so this node will send by TCP alone", "error", err)
		endpoint, _ = datagram.Listen(a.Local(0), datagram.Near) // without one it also receives by TCP
	}
	if endpoint != nil {
		endpoint.Logger = logger
	}
	return endpoint
}

func (i *instance) useDatagrams(endpoint *datagram.Endpoint, cfg config.Node) {
	if endpoint != nil {
		i.credentials.Datagrams.Store(endpoint)
		i.switchDatagrams(cfg)
	}
}

func (i *instance) switchDatagrams(cfg config.Node) {
	if endpoint := i.credentials.Datagrams.Load(); endpoint != nil {
		endpoint.Enable(cfg.Datagrams)
	}
}
