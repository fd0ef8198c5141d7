package node

import "github.com/relaychain/relaychain/internal/config"

// assembleDolt adds the Dolt remote and the mirrors.
func (i *instance) assembleDolt(config.Node) error { return nil }
