package server

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/pushcheck"
)

func TestAMergeThatIsTriedAgainKnowsOfAColumnThatWasAddedAgain(t *testing.T) {
	node := newNode(t)
	ours, theirs := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	ours.must("UPDATE t SET v = NULL", "CALL dolt_branch('x')", "ALTER TABLE t DROP v", "ALTER TABLE t ADD v INT",
		"INSERT INTO `db/x`.t VALUES (3, NULL)")
	onSubmit(node, func() { theirs.must("INSERT INTO t VALUES (4, 4)", "UPDATE `db/x`.t SET v = 1 WHERE id = 1") })
	assert.Contains(t, ours.ask("CALL dolt_merge('x')"), "dropped that column")
}

// Dolt gives a column that it adds again the tag that it had, so its squash has the bytes of an UPDATE.
func squashedByDolt(t *testing.T, before string, work ...string) testClient {
	return committedByDolt(t, "from Dolt", before, work...)
}

func committedByDolt(t *testing.T, message, before string, work ...string) testClient {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must(strings.Split("ALTER TABLE t ADD w INT; "+before, "; ")...)
	c.must("CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET w = 1 WHERE id = 1",
		"CALL dolt_branch('work')", "USE `db/work`")
	c.must(append(work, "USE db")...)
	commitUnmarked(t, node, message)
	return c
}

// commitUnmarked gives main the tables of the branch work, as Dolt or an earlier release would.
func commitUnmarked(t *testing.T, node *repotest.Node, message string) {
	commitWork(t, node, message, false)
}

// commitWork is commitUnmarked, or else writes a routine commit, as 49fb151c did if a table showed no drop of a column.
func commitWork(t *testing.T, node *repotest.Node, message string, isRoutine bool) {
	write := commit.Write
	if isRoutine {
		write = commit.WriteRoutine
	}
	ctx := t.Context()
	refs, _ := remotetest.Refs(t, node, "db")
	view, err := node.Read(ctx, repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	head, headErr := commit.Load(ctx, view, refs["refs/heads/main"])
	worked, workErr := commit.Load(ctx, view, refs["refs/heads/work"])
	require.NoError(t, errors.Join(headErr, workErr))
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		squash, err := write(ctx, stage, nil, worked.Root, commit.Meta{Message: message}, head)
		require.NoError(t, err)
		return map[string]chunk.Addr{"refs/heads/main": squash.Addr}
	})
}

const fillW, dropW, addW = "UPDATE t SET w = 5 WHERE id = 2", "ALTER TABLE t DROP w", "ALTER TABLE t ADD w INT"

func TestWhatOneCommitOfDoltsDropsAndAddsGetsNoOldEdit(t *testing.T) {
	for clash, work := range map[string][]string{
		"emptied that column": {dropW, addW},
		"replaced the table":  {"DELETE FROM t", "INSERT INTO t VALUES (1, 99, NULL)"},
	} {
		c := squashedByDolt(t, fillW, work...)
		assert.Contains(t, c.ask("CALL dolt_merge('edit')"), clash)
		assert.Contains(t, c.ask("CALL `db/edit`.dolt_merge('main')"), clash)
		c.must("CALL dolt_branch('squashed', 'main~')", "CALL `db/squashed`.dolt_merge('--squash', 'main')")
		assert.Contains(t, c.ask("CALL `db/squashed`.dolt_merge('edit')"), clash)
		c.must("CALL dolt_merge('edit', '--theirs')")
		c.expect("SELECT w FROM t WHERE id = 1", "1")
	}
}

func TestAColumnThatDoltMayHaveAddedAgainGetsNoOldValueWhateverElseChanged(t *testing.T) {
	const onEdit, onMain, unedit = "USE `db/edit`", "USE db", "UPDATE t SET w = NULL WHERE id = 1"
	const rename, keyless = "RENAME TABLE t TO u", "ALTER TABLE t DROP PRIMARY KEY, ADD UNIQUE (id)"
	const newRow = "INSERT INTO t (id, w) VALUES (3, 1)"
	for name, history := range map[string]struct {
		table              string
		before, work, then []string
	}{
		"new row":            {then: []string{onEdit, unedit, newRow}},
		"new column":         {then: []string{onEdit, "ALTER TABLE t ADD x INT DEFAULT 3 FIRST"}},
		"new index and row":  {then: []string{onEdit, unedit, "ALTER TABLE t ADD UNIQUE (v)", newRow}},
		"row edited by both": {then: []string{"UPDATE t SET v = 11 WHERE id = 1", onEdit, "ALTER TABLE t ADD KEY (v)"}},
		"no primary key":     {before: []string{keyless}, then: []string{onEdit, "ALTER TABLE t ADD x INT DEFAULT 3 FIRST"}},
		"renamed later":      {table: "u", then: []string{rename, onEdit, rename}},
		"renamed at once":    {table: "u", work: []string{rename}, then: []string{onEdit, rename}},
	} {
		t.Run(name, func(t *testing.T) {
			before := strings.Join(append(history.before, fillW), "; ")
			c := squashedByDolt(t, before, append([]string{dropW, addW}, history.work...)...)
			c.must(append(history.then, onMain)...)
			table := cmp.Or(history.table, "t")
			for _, merge := range [][4]string{
				{"main", "edit", "--ours", "NULL"}, {"main", "edit", "--theirs", "1"},
				{"edit", "main", "--ours", "1"}, {"edit", "main", "--theirs", "NULL"},
			} {
				into, from, winner, sum := merge[0], merge[1], merge[2], merge[3]
				c.must(onMain, "CALL dolt_branch('-f', 'result', '"+into+"')", "USE `db/result`")
				c.expect("SELECT COUNT(*) FROM dolt_preview_merge_conflicts('result', '"+from+"', '"+table+"')", "1")
				assert.Contains(t, c.ask("CALL dolt_merge('"+from+"')"), "emptied that column")
				settle := "CALL dolt_merge('" + from + "', '" + winner + "')"
				if sum == "NULL" && slices.Contains(history.then, newRow) {
					c.refused(settle, 1105, "let the side with the row win")
					continue
				}
				c.must(settle)
				c.expect("SELECT SUM(w) FROM "+table, sum)
			}
		})
	}
}

func TestRowsWithoutAValueInAColumnThatDoltEmptiedStillMerge(t *testing.T) {
	for _, merge := range []string{"dolt_merge('edit')", "`db/edit`.dolt_merge('main')"} {
		c := squashedByDolt(t, fillW, "UPDATE t SET v = NULL")
		c.must("USE `db/edit`", "ALTER TABLE t ADD x INT DEFAULT 3 FIRST", "INSERT INTO t (id, w) VALUES (3, 7)", "USE db")
		assert.Contains(t, c.ask("CALL "+merge), "merge successful")
	}
}

func TestNoWinnerDeletesARowWithoutAKeyWhoseOldColumnWasEdited(t *testing.T) {
	const keyless = "ALTER TABLE t DROP PRIMARY KEY; "
	for _, byUs := range [][]string{nil, {dropW, addW}, {"ALTER TABLE `db/edit`.t ADD KEY (v)"}} {
		c := squashedByDolt(t, keyless+fillW, dropW, addW)
		c.must(byUs...)
		assert.Contains(t, c.ask("CALL dolt_merge('edit', '--ours')"), "without a unique key")
		c.expect("SELECT id, w FROM t ORDER BY id", "1,NULL; 2,NULL")
	}
}

func TestAReloadInOneCommitOfDoltsIsToldFromASwapOfNamesByItsRows(t *testing.T) {
	const shift = "ALTER TABLE t DROP w, RENAME COLUMN v TO w, ADD v INT"
	for rows, answer := range map[string]string{"(1, 10, NULL), (2, 20, NULL)": "merge successful", "(1, 10, NULL)": "loaded it anew"} {
		c := squashedByDolt(t, shift, "DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, w INT, v INT)", "INSERT INTO t VALUES "+rows)
		assert.Contains(t, c.ask("CALL dolt_merge('edit')"), answer)
		c.expect("SELECT v FROM t WHERE id = 1", "NULL")
	}
}

func TestPlainWritesOfDoltsAreNotTakenForDrops(t *testing.T) {
	for _, write := range []string{"UPDATE t SET v = v + 1", "DELETE FROM t WHERE id = 2", "UPDATE t SET v = NULL"} {
		squashedByDolt(t, fillW, write).must("CALL dolt_merge('edit')")
	}
}

func TestAColumnThatOneCommitOfDoltsAddsAgainAndFillsGetsNoOldEdit(t *testing.T) {
	answer := squashedByDolt(t, fillW, dropW, addW, "UPDATE t SET w = 6 WHERE id = 2").ask("CALL dolt_merge('edit')")
	knownbug.Open(t, "dolt-drop-add-merges-silently", "merge successful", func(t require.TestingT) {
		assert.Contains(t, answer, "merge refused")
	})
}

func TestAPushedCommitCannotHideADropFromMerges(t *testing.T) {
	f := newFakeClone(t, "note TEXT")
	const drop, write = "ALTER TABLE prices DROP note", "INSERT INTO prices (id) VALUES (2)"
	start, dropping, later := f.edit(), f.edit(drop), f.edit(drop, write)
	push := func(c *commit.Commit, landmark serial.Landmark) error {
		copied := c.Commit
		copied.Message, copied.Landmark = "pushed", landmark
		addr, err := f.made.Put(t.Context(), copied.Encode())
		require.NoError(t, err)
		had := func(addr chunk.Addr) (bool, error) { return f.pushed[addr], nil }
		return pushcheck.WithLandmarks(t.Context(), f.made, had, []reflog.Update{{Name: "refs/heads/main", Target: addr}})
	}
	beyond := serial.Landmark{Height: start.Height, Addr: start.Addr}
	assert.ErrorContains(t, push(dropping, beyond), "would hide")
	assert.ErrorContains(t, push(later, beyond), "would hide")
	assert.NoError(t, push(later, later.Landmark))
	backdated := *later
	backdated.Latest = later.Latest.AddDate(-1, 0, 0)
	assert.ErrorContains(t, push(&backdated, later.Landmark), "would hide")
	assert.NoError(t, push(f.edit("ALTER TABLE prices RENAME COLUMN note TO memo"), beyond), "as an earlier release wrote it")
}

// endingInRoutine gives the branch edit a new row, and runs a migration whose last two commits are stored as routine.
func endingInRoutine(t *testing.T, migration ...string) testClient {
	ctx, node := t.Context(), newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CALL dolt_branch('edit')", "INSERT INTO `db/edit`.t VALUES (3, 30)")
	c.must(migration...)
	refs, _ := remotetest.Refs(t, node, "db")
	view, err := node.Read(ctx, repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		var asRoutine func(addr chunk.Addr, count int) *commit.Commit
		asRoutine = func(addr chunk.Addr, count int) *commit.Commit {
			stored, err := commit.Load(ctx, view, addr)
			if err == nil && count > 0 {
				stored, err = commit.WriteRoutine(ctx, stage, nil, stored.Root, commit.Meta{Message: stored.Message}, asRoutine(stored.Parents[0], count-1))
			}
			require.NoError(t, err)
			return stored
		}
		return map[string]chunk.Addr{"refs/heads/old": asRoutine(refs["refs/heads/main"], 2).Addr}
	})
	c.must("USE `db/old`")
	return c
}

func TestACopyLosesNoValueAmongRenamesThatAreStoredAsRoutine(t *testing.T) {
	c := endingInRoutine(t, "ALTER TABLE t ADD tmp INT", "UPDATE t SET tmp = v",
		"ALTER TABLE t DROP v", "ALTER TABLE t RENAME COLUMN tmp TO v", "ALTER TABLE t RENAME COLUMN v TO w")
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "'--column=t.v=w'")
	c.must("CALL dolt_merge('edit', '--column=t.v=w')")
	c.expect("SELECT w FROM t ORDER BY id", "10; 20; 30")
}

func TestATypeIsFoundAmongCommitsThatAreStoredAsRoutine(t *testing.T) {
	c := endingInRoutine(t, "ALTER TABLE t MODIFY v DECIMAL(6, 2)", "ALTER TABLE t MODIFY v VARCHAR(9)")
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "one side set v")
	c = endingInRoutine(t, "ALTER TABLE t MODIFY v BIGINT", "ALTER TABLE t MODIFY v VARCHAR(9)")
	c.must("CALL dolt_merge('edit')")
}

func TestACommitThatMayStandForSeveralHidesNoType(t *testing.T) {
	c := squashedByDolt(t, fillW, "ALTER TABLE t MODIFY w DECIMAL(6, 2)", "ALTER TABLE t MODIFY w VARCHAR(9)")
	assert.Contains(t, c.ask("CALL dolt_merge('edit')"), "'--column=t.w=w'")
	c = squashedByDolt(t, fillW, "ALTER TABLE t MODIFY w DECIMAL(12, 2)")
	c.must("CALL dolt_merge('edit')")
}

func TestACommitOfDoltsHidesNoTypeThatItLeftAgain(t *testing.T) {
	c := squashedByDolt(t, "ALTER TABLE t MODIFY w DOUBLE; UPDATE t SET w = id + 0.25", "ALTER TABLE t MODIFY w INT", "ALTER TABLE t MODIFY w DOUBLE")
	c.must("CALL dolt_branch('added', 'edit~')", "INSERT INTO `db/added`.t VALUES (3, 30, 2.75)")
	answer := c.ask("CALL dolt_merge('added')")
	knownbug.Open(t, "foreign-commit-hides-a-type", "merge successful", func(t require.TestingT) { assert.Contains(t, answer, "merge refused") })
}

func TestAColdPreviewDoesNotWaitForEachCommit(t *testing.T) {
	const commits = 300
	trips := newWalked(t, commits).roundTrips(t, "SELECT * FROM dolt_preview_merge_conflicts_summary('main', 'b000')")
	assert.Less(t, trips, commits/4)
}
