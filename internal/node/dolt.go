package node

import (
	"path/filepath"

	"github.com/relaychain/relaychain/internal/config"
	"github.com/relaychain/relaychain/internal/dolt/remote"
)

// assembleDolt adds the Dolt remote and the mirrors.
func (i *instance) assembleDolt(cfg config.Node) error {
	server := remote.NewServer(remote.Options{Node: i.replicator, Users: i.users, Dir: filepath.Join(cfg.Data, "dolt"), Logger: i.logger})
	i.http.Divert(remote.Handles, server)
	i.closers = append(i.closers, server.Close)
	return nil
}
