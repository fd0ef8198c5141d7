package operations_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAnOperatorsMistakesAreNamed(t *testing.T) {
	t.Parallel()
	c, other := localtest.Up(t, config.Standard(1, 0, 0)), localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 2)
	says := func(code int, args ...string) string { return exits(t, code, append(args, "--node", primary.HTTP)...) }

	assert.Contains(t, says(0, "protect", "main"), `No branch or tag matches "main" yet`)
	assert.NotContains(t, says(0, "protect", "Atlas/main"), "No branch or tag")
	assert.Contains(t, says(2, "undo", "atlas", "--to", "1d"), "Back to position 0")
	assert.Contains(t, exits(t, 1, "status", "--node", string(c.Dir())), "name one node")
	exits(t, 0, "serve", "--check", "--config", filepath.Dir(primary.Config))
	assert.Contains(t, exits(t, 1, "up", "--dir", t.TempDir(), "--set", "feeds=relay-1"), "takes a whole number")

	joinWith := []string{"join", "--no-serve", "--dir", t.TempDir()}
	exits(t, 0, append(joinWith, tokenOf(t, primary).Token)...)
	exits(t, 0, append(joinWith, tokenOf(t, primary).Token)...)
	assert.Contains(t, exits(t, 1, append(joinWith, tokenOf(t, other.Node("primary-1")).Token)...), "another cluster")
}
