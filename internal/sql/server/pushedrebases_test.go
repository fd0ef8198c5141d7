package server

import (
	"cmp"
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
			write, force := f.writeAt, f.force
			base, main := f.edit(), f.edit(upstream)
			unnamed := write(1, vcs.DefaultMessage, f.edit(earlier), base)
			f.pushed[unnamed.Addr] = true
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

func TestARebaseIsRefusedWhateverTheOwningCommitEditedAndWhateverFollowed(t *testing.T) {
	const earlier, insert, update = "INSERT INTO prices (id) VALUES (2)", "INSERT INTO prices (id) VALUES (3)", "UPDATE prices SET v = 5"
	const rename = "RENAME TABLE prices TO fares"
	for _, tc := range []struct{ own, later, upstream string }{
		{own: "ALTER TABLE prices ADD FOREIGN KEY (id) REFERENCES t (id)"},
		{own: "ALTER TABLE prices DROP FOREIGN KEY f"},
		{own: "ALTER TABLE prices ALTER v SET DEFAULT 2"},
		{own: "ALTER TABLE prices MODIFY note TEXT COMMENT 'in euros'"},
		{own: "ALTER TABLE prices MODIFY note TEXT AFTER id"},
		{own: "ALTER TABLE prices MODIFY id INT AUTO_INCREMENT"},
		{own: "ALTER TABLE prices DROP KEY k, ADD KEY k (v, other)"},
		{own: "ALTER TABLE prices COLLATE utf8mb4_general_ci"},
		{own: "ALTER DATABASE COLLATE utf8mb4_general_ci"},
		{own: insert, later: rename},
		{own: update, later: rename},
		{own: "ALTER TABLE prices ALTER v SET DEFAULT 2", later: "ALTER TABLE prices RENAME COLUMN v TO w"},
		{own: update, later: "ALTER TABLE prices RENAME COLUMN v TO w"},
		{own: update, later: "ALTER TABLE prices MODIFY v DECIMAL(9, 2)"},
		{own: insert, later: "ALTER TABLE prices DROP PRIMARY KEY, ADD PRIMARY KEY (id, v)"},
		{own: insert, upstream: earlier}, // so the rebase keeps no commit
	} {
		t.Run(tc.own+tc.later+tc.upstream, func(t *testing.T) {
			f := newFakeClone(t, "v INT DEFAULT 1, other INT, note TEXT, KEY k (v), CONSTRAINT f FOREIGN KEY (other) REFERENCES t (id)")
			later, upstream := cmp.Or(tc.later, "SELECT 0"), cmp.Or(tc.upstream, "UPDATE prices SET other = 1 WHERE id = 1")
			base := f.edit()
			unnamed := f.writeAt(1, vcs.DefaultMessage, f.edit(earlier), base)
			owner := f.writeAt(2, "roads", f.edit(earlier, tc.own), base, unnamed)
			old, rebased := f.writeAt(3, "later", f.edit(earlier, tc.own, later), owner), f.edit(upstream)
			if tc.upstream == "" {
				assert.NoError(t, f.force(old, rebased), "a reset")
				rebased = f.writeAt(1, vcs.DefaultMessage, f.edit(upstream, earlier, later), rebased)
			}
			assert.ErrorContains(t, f.force(old, rebased), "left out the edits of commit "+owner.Addr.String())
			mended := f.edit(upstream, "INSERT IGNORE INTO prices (id) VALUES (2)", tc.own, later)
			assert.NoError(t, f.force(old, f.writeAt(4, "again", mended, rebased)), "one more commit mends it")
		})
	}
}

func (f *fakeClone) writeAt(second int64, message string, tables *commit.Commit, parents ...*commit.Commit) *commit.Commit {
	meta := commit.Meta{Message: message, Author: serial.Signer{Name: "ann", Time: time.Unix(second, 0)}}
	made, err := commit.Write(f.Context(), f.made, nil, tables.Root, meta, parents...)
	require.NoError(f, err)
	return made
}

func (f *fakeClone) force(old, head *commit.Commit) error {
	had := func(addr chunk.Addr) (bool, error) { return f.pushed[addr], nil }
	update := reflog.Update{Name: "refs/heads/edit", Target: head.Addr, Force: true}
	update.Expect.Target = old.Addr
	return pushcheck.Check(f.Context(), f.made, had, []reflog.Update{update})
}

func TestAHistoryThatKeepsItsOwningCommitMayPurgeItsRows(t *testing.T) {
	const earlier = "INSERT INTO prices (id) VALUES (2)"
	f := newFakeClone(t, "v INT")
	base := f.edit()
	unnamed := f.writeAt(1, vcs.DefaultMessage, f.edit(earlier), base)
	owner := f.writeAt(2, "roads", f.edit(earlier, "INSERT INTO prices (id) VALUES (3), (4)"), base, unnamed)
	purged := f.edit(earlier, "INSERT INTO prices (id) VALUES (3)")
	assert.NoError(t, f.force(owner, f.writeAt(2, "roads", purged, base, unnamed)))
	assert.ErrorContains(t, f.force(owner, f.writeAt(2, "of the same instant", purged, unnamed)), "left out the edits")
}
