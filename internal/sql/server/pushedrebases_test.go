package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/pushcheck"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

func TestARebaseThatLeftOutTheEditsOfAnOwningCommitIsRefused(t *testing.T) {
	const earlier, upstream = "INSERT INTO prices (id) VALUES (2)", "UPDATE prices SET other = 7 WHERE id = 1"
	for _, own := range []string{
		"INSERT INTO prices (id) VALUES (3)", "UPDATE prices SET v = 5 WHERE id = 1", "DELETE FROM prices WHERE id = 2",
		"UPDATE prices SET note = REPEAT('x', 9000)", "ALTER TABLE prices ADD w INT", "ALTER TABLE prices MODIFY v BIGINT",
		"CREATE INDEX v ON prices (v)", "CREATE TABLE fresh (id INT)", "DROP TABLE t", "CREATE VIEW one AS SELECT 1",
	} {
		t.Run(own, func(t *testing.T) {
			f := newFakeClone(t, "v INT, other INT, note TEXT")
			write := func(second int64, message string, tables *commit.Commit, parents ...*commit.Commit) *commit.Commit {
				meta := commit.Meta{Message: message, Author: serial.Signer{Name: "ann", Time: time.Unix(second, 0)}}
				made, err := commit.Write(t.Context(), f.made, nil, tables.Root, meta, parents...)
				require.NoError(t, err)
				return made
			}
			base, main := f.edit(), f.edit(upstream)
			unnamed := write(1, vcs.DefaultMessage, f.edit(earlier), base)
			force := func(old, head *commit.Commit) error {
				had := func(addr chunk.Addr) (bool, error) { return f.pushed[addr] || addr == unnamed.Addr, nil }
				update := reflog.Update{Name: "refs/heads/edit", Target: head.Addr, Force: true}
				update.Expect.Target = old.Addr
				return pushcheck.Check(t.Context(), f.made, had, []reflog.Update{update})
			}
			owner := write(2, "roads", f.edit(earlier, own), base, unnamed)
			rebased := write(1, vcs.DefaultMessage, f.edit(upstream, earlier), main)

			assert.ErrorContains(t, force(owner, rebased), "left out the edits of commit "+owner.Addr.String())
			assert.NoError(t, force(owner, write(3, "again", f.edit(upstream, earlier, own), rebased)), "one more commit mends it")
			assert.NoError(t, force(owner, main), "a reset to another branch")
			assert.NoError(t, force(owner, unnamed), "a reset to an ancestor")
			assert.NoError(t, force(write(2, "roads", unnamed, base, unnamed), rebased), "an owner without edits")
		})
	}
}
