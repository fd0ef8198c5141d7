package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestAColumnThatASquashAddedAndDroppedDoesNotStayBesideItsCopy(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CALL dolt_branch('edit')", "CALL dolt_branch('migration')", "ALTER TABLE `db/edit`.t ADD first INT",
		"ALTER TABLE `db/migration`.t ADD first INT", "ALTER TABLE `db/migration`.t ADD second INT",
		"UPDATE `db/migration`.t SET second = first", "ALTER TABLE `db/migration`.t DROP first",
		"CALL dolt_merge('--squash', 'migration')")
	c.ask("CALL dolt_merge('edit')") // to refuse it would be right too
	definition := c.ask("SHOW CREATE TABLE t")
	knownbug.Open(t, "squash-hides-a-passing-column", "`first`", func(t require.TestingT) {
		require.NotContains(t, definition, "`first`")
	})
}
