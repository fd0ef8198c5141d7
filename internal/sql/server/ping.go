package server

import (
	"errors"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/wire"
)

// ping fails if the node has refused this connection as stale since the last ping, and is stale still. A pool then opens
// another, which its balancer sends to a ready node. A monitor that only pings still finds the node alive, and a dump tool
// is given no reason to connect again in mid-dump.
func (c *client) ping() error {
	wasRefused := c.wasRefusedAsStale && c.conn.DumpTool == wire.NoDumpTool
	c.wasRefusedAsStale = false // a ping that fails sets it again
	if err := c.session.CheckAccess(); err != nil || !wasRefused {
		return err
	}
	view, err := c.server.options.Node.Read(c.ctx, repo.Need{})
	if err == nil {
		view.Release()
	} else if errors.Is(err, repo.ErrStale) {
		return err
	}
	return nil
}
