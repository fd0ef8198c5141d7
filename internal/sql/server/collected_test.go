package server

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func TestACommitThatIsCollectedUnderANewBranchIsNotFound(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	server.withTable()
	c, _ := server.dialRaw(t, utf8mb4Collation)
	node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		return chunk.Missing(p.Updates[0].Target)
	}})
	assert.Equal(t, "error 1049 42000", c.query("CALL dolt_branch('late', 'main')"))
}
