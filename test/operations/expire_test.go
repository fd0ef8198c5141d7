package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestIdleBranchesExpireAndCanBeBroughtBack(t *testing.T) {
	t.Parallel()
	_, primary, replica, root := governed(t)
	execAll(t, root, "CALL dolt_tag('bots/tag')")
	before := valueOf(t, root, "SELECT relaychain_position()")
	govern(t, replica, "expire atlas --idle 1s")
	const branches = "SELECT GROUP_CONCAT(name ORDER BY name) FROM dolt_branches"
	reader := connect(t, replica.DSN("atlas"))
	eventually(t, func(c *assert.CollectT) {
		var names string
		require.NoError(c, reader.QueryRowContext(t.Context(), branches).Scan(&names))
		assert.Equal(c, "main,release/1", names)
	})
	assert.Equal(t, "bots/tag", valueOf(t, reader, "SELECT tag_name FROM dolt_tags"))
	assert.Contains(t, exits(t, 0, "log", "--node", replica.HTTP, "--database", "atlas", "--ref", "bots/0"), "delete")

	govern(t, primary, "expire atlas --idle 1h")
	assert.Equal(t, "atlas --idle 1h0m0s\n", exits(t, 0, "expire", "--node", primary.HTTP))
	exits(t, 0, "undo", "--node", primary.HTTP, "atlas", "--to", before, "--yes")
	assert.Equal(t, "bots/0,main,release/1", valueOf(t, root, branches))
	govern(t, primary, "expire --undo atlas")
	assert.Equal(t, "Nothing expires.\n", exits(t, 0, "expire", "--node", primary.HTTP))
}

func TestMistakenRulesOfExpiryAreRefused(t *testing.T) {
	t.Parallel()
	_, primary, _, _ := governed(t)
	source := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, source, 1, 1)
	exits(t, 0, "mirror", "--node", primary.HTTP, "--follow", "http://"+source.HTTP+"/atlas", "copy")
	for reason, args := range map[string][]string{
		"say with --idle":         {"atlas/bots/*"},
		"need a pattern":          {"--idle", "1d"},
		"can't be used together":  {"atlas", "--idle", "1d", "--undo"},
		"is not a duration":       {"atlas", "--idle", "14"},
		"minutes or months":       {"atlas", "--idle", "1M"},
		"at least 1s":             {"atlas", "--idle", "0s"},
		"can match no branch":     {"atlas/a b", "--idle", "1d"},
		"leave out refs/heads/":   {"atlas/refs/heads/*", "--idle", "1d"},
		"no rule has the pattern": {"atlas", "--undo"},
		"is a mirror":             {"Copy/bots/*", "--idle", "1d"},
		"needs the role":          {"atlas/bots/*", "--idle", "1d", "--user", "bot", "--password", userPassword},
	} {
		r := runWith(t, "", append([]string{"expire", "--node", primary.HTTP}, args...)...)
		assert.NotZero(t, r.code, args)
		assert.Contains(t, r.stderr, reason)
	}
	assert.Equal(t, "Nothing expires.\n", exits(t, 0, "expire", "--node", primary.HTTP))
}
