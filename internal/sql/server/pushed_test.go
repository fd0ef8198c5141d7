package server

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/pushcheck"
	"github.com/relaychain/relaychain/internal/sql/table"
)

func TestAMalformedTableOnOneBranchStopsNoCounter(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CREATE TABLE content (id INT PRIMARY KEY AUTO_INCREMENT)")
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		return map[string]chunk.Addr{"refs/heads/scratch": dolttest.Commit(t, stage, "a blob in a table's place")}
	})
	c.must("INSERT INTO content VALUES (NULL)")
	c.expect("SELECT id FROM content", "1")
}

// fakeClone makes commits as Dolt would, from the tables on a cluster's branches.
type fakeClone struct {
	*testing.T
	testClient
	node *repotest.Node
	made *dolttest.Memory
	// pushed has the commits that count as the cluster's.
	pushed map[chunk.Addr]bool
}

// newFakeClone has a table "prices" of these columns, with one row whose id is 1.
func newFakeClone(t *testing.T, columns string) *fakeClone {
	f := &fakeClone{T: t, node: newNode(t), made: dolttest.NewMemory(), pushed: make(map[chunk.Addr]bool)}
	f.testClient = serve(t, Options{Node: f.node}).withTable()
	f.must("CREATE TABLE prices (id INT PRIMARY KEY, " + columns + ")")
	f.must("INSERT INTO prices (id) VALUES (1)")
	return f
}

// edit runs statements on a new branch, and returns its head.
func (f *fakeClone) edit(statements ...string) *commit.Commit {
	branch := "b" + rand.Text()
	f.must("CALL dolt_checkout('-b', '" + branch + "', 'main')")
	for _, statement := range statements {
		f.must(statement)
	}
	refs, _ := remotetest.Refs(f, f.node, "db")
	for _, reached := range dolttest.Reach(f, f.node, refs["refs/heads/"+branch]) {
		_, err := f.made.Put(f.Context(), reached.Data)
		require.NoError(f, err)
		f.pushed[reached.Addr] = true
	}
	head, err := commit.Load(f.Context(), f.made, refs["refs/heads/"+branch])
	require.NoError(f, err)
	return head
}

func (f *fakeClone) prices(c *commit.Commit) serial.Table {
	addr, err := commit.FindTable(f.Context(), tree.Source{Chunks: f.made}, c.Addr, "prices")
	require.NoError(f, err)
	data, err := f.made.Get(f.Context(), addr)
	require.NoError(f, err)
	table, err := serial.DecodeTable(data)
	require.NoError(f, err)
	return table
}

// commit has one table, with the schema that prices has in one commit and the rows that it has in another.
func (f *fakeClone) commit(name string, schema, rows *commit.Commit, parents ...*commit.Commit) *commit.Commit {
	ctx, table := f.Context(), f.prices(schema)
	table.Rows = f.prices(rows).Rows
	addr, err := f.made.Put(ctx, table.Encode())
	require.NoError(f, err)
	root := &commit.Root{Tables: tree.Source{Chunks: f.made}.Empty(tree.Addresses()), Collation: serial.DefaultCollation}
	root.Tables, err = root.Tables.SetAddrs(ctx, f.made, map[string]chunk.Addr{name: addr})
	require.NoError(f, err)
	addr, err = root.Write(ctx, f.made)
	require.NoError(f, err)
	made, err := commit.Write(ctx, f.made, nil, addr, commit.Meta{Message: "from Dolt"}, parents...)
	require.NoError(f, err)
	return made
}

func (f *fakeClone) check(head *commit.Commit) error {
	had := func(addr chunk.Addr) (bool, error) { return f.pushed[addr], nil }
	return pushcheck.Check(f.Context(), f.made, had, []reflog.Update{{Name: "refs/heads/main", Target: head.Addr}})
}

func TestAPushIsRefusedOnlyForANewValueThatItsColumnCannotHold(t *testing.T) {
	for _, c := range []struct{ declared, inDolt, fits, misfit string }{
		{"DECIMAL(8,2) UNSIGNED", "DECIMAL(8,2)", "0", "-0.01"},
		{"DOUBLE(8,2)", "DOUBLE", "-1.24", "1.239"},
		{"DOUBLE(8,2)", "DOUBLE", "999999.99", "1000000"},
		{"FLOAT(5,1)", "FLOAT", "1.1", "1.15"},
		{"FLOAT UNSIGNED", "FLOAT", "0.1", "-0.1"},
		{"TIME", "TIME(6)", "'-09:00:01'", "'09:00:00.000001'"},
	} {
		t.Run(c.declared+" "+c.misfit, func(t *testing.T) {
			f := newFakeClone(t, "v "+c.declared+", other INT")
			base, loosen := f.edit(), "ALTER TABLE prices MODIFY v "+c.inDolt
			good, bad := f.edit(loosen, "UPDATE prices SET v = "+c.fits), f.edit(loosen, "UPDATE prices SET v = "+c.misfit)
			require.NoError(t, f.check(f.commit("prices", base, good, base)))
			require.NoError(t, f.check(f.commit("prices", bad, bad, base)), "the column was declared anew")

			wrong := f.commit("prices", base, bad, base)
			require.ErrorContains(t, f.check(wrong), "prices.v is "+strings.ToLower(c.declared))
			require.ErrorIs(t, f.check(f.commit("renamed", base, bad, base)), reflog.ErrInvalid)
			require.ErrorIs(t, f.check(f.commit("prices", base, bad, bad)), reflog.ErrInvalid, "only the type is new")
			require.ErrorIs(t, f.check(f.commit("prices", base, bad)), reflog.ErrInvalid, "the history is new")
			require.NoError(t, f.check(f.commit("prices", base, good, wrong)), "a later commit mends it")

			f.pushed[wrong.Addr] = true // as an earlier release, or a mirror, has let it in
			edited := f.edit(loosen, "UPDATE prices SET other = 2, v = "+c.misfit, "INSERT INTO prices (id) VALUES (2)")
			require.NoError(t, f.check(f.commit("prices", base, edited, wrong)))
			require.NoError(t, f.check(f.commit("renamed", base, edited, wrong)))
			require.NoError(t, f.check(f.commit("prices", base, bad, base, wrong)), "a merge brings it")
		})
	}
}

// Dolt computes such a column anew whenever it writes the row, so no commit in the clone could correct it.
func TestAPushMayHaveFurtherPlacesInAGeneratedColumn(t *testing.T) {
	f := newFakeClone(t, "net DOUBLE, gross DOUBLE(8,2) UNSIGNED AS (net * 1.19) STORED")
	base, loosen := f.edit(), "ALTER TABLE prices MODIFY gross DOUBLE AS (net * 1.19) STORED"
	require.NoError(t, f.check(f.commit("prices", base, f.edit(loosen, "UPDATE prices SET net = 1.11"), base)))
	require.ErrorContains(t, f.check(f.commit("prices", base, f.edit(loosen, "UPDATE prices SET net = -1"), base)), "prices.gross")
}

// newMirror has rows in prices that were written as if its column v had a looser type.
func newMirror(t *testing.T, declared, inDolt, rows string) *fakeClone {
	f := newFakeClone(t, "v "+declared)
	base, loose := f.edit(), f.edit("ALTER TABLE prices MODIFY v "+inDolt, "REPLACE INTO prices VALUES "+rows)
	head := f.commit("prices", base, loose, base)
	require.NoError(t, f.node.Load(t.Context(), f.made, "mirrored", map[string]chunk.Addr{"refs/heads/main": head.Addr}))
	f.must("USE mirrored")
	return f
}

func TestATimeWithFurtherDigitsIsComparedAsItIsShown(t *testing.T) {
	f := newMirror(t, "TIME", "TIME(6)", "(1, '09:00:00.6'), (2, '09:00:00.7'), (3, '11:00:01'), (4, NULL)")
	for _, change := range []string{"DO 0", "ALTER TABLE prices ADD KEY (v)"} {
		f.must(change)
		for where, want := range map[string]string{
			"v = '09:00:00.6'": "1", "90000.6 <=> v": "1", "v <> '09:00:00.6'": "2; 3", "v < '09:00:00.7'": "1", "v = '09:00:01'": "",
			"v = '11:00:00.6'": "3", "v BETWEEN '09:00:00.65' AND '11:00:00.6'": "2; 3", "v IN ('09:00:00.6', '11:00:00.6')": "1; 3",
			"v NOT IN ('09:00:00.6', '11:00:01')": "2", "(v, id) IN (('09:00:00.6', 1), ('09:00:00.6', 2))": "1",
			"CASE v WHEN '09:00:00.6' THEN 1 END": "1", "NULLIF(v, '09:00:00.6') IS NULL": "1; 4",
			"v = TIMESTAMP '2020-01-01 09:00:00.6'": "1", "v = TIMESTAMP '2020-01-01 11:00:00.6'": "3",
			"id IN (SELECT a.id FROM prices a JOIN prices b ON a.id = b.id + 1 AND b.v = '09:00:00.6')": "2",
			"EXISTS (SELECT 1 FROM prices b WHERE b.id = 4 AND prices.v = '09:00:00.7')":                "2",
		} {
			f.expect("SELECT id FROM prices WHERE "+where+" ORDER BY id", want)
		}
		for constant, want := range map[string]string{"11:00:01": "3", "09:00:00.6": "1", "09:00:00.7": "2"} {
			f.expect("SELECT id FROM prices WHERE v = ?", want, constant)
		}
	}
	f.must("DELETE FROM prices WHERE v = '09:00:00.6'", "UPDATE prices SET id = 5 WHERE v = '09:00:00.7'")
	f.expect("SELECT id FROM prices ORDER BY id", "3; 4; 5")
}

func TestAFloatKeepsFurtherPlacesWhereverItIsPassedOn(t *testing.T) {
	for _, float := range []string{"DOUBLE", "FLOAT"} {
		t.Run(float, func(t *testing.T) {
			f := newMirror(t, float+"(8,2)", float, "(1, 1.239), (2, 2.1)")
			for query, want := range map[string]string{
				"SELECT v FROM prices UNION SELECT 'a'":                                          "1.239; 2.1; a",
				"SELECT v FROM prices UNION SELECT 5":                                            "1.239; 2.1; 5",
				"SELECT v FROM prices UNION SELECT v * 3 FROM prices":                            "1.239; 2.1; 3.72; 6.3",
				"SELECT CONCAT(v) FROM (SELECT v FROM prices UNION SELECT 5) u WHERE v = 1.239":  "1.239",
				"SELECT MIN(v), MAX(v), SUM(v), (SELECT v FROM prices WHERE id = 1) FROM prices": "1.239,2.1,3.34,1.239",
				"SELECT COALESCE(v, 0), LEAST(v, 9), MIN(v) OVER () FROM prices ORDER BY id":     "1.239,1.239,1.239; 2.1,2.1,1.239",
				"SELECT ANY_VALUE(v) FROM prices WHERE id = 1 GROUP BY id":                       "1.239",
				"SELECT NULLIF(v, 1.24), IFNULL(v, 0) = 1.24 FROM prices WHERE id = 1":           "1.239,0",
				"SELECT 1.24 IN (SELECT v FROM prices), 1.239 IN (SELECT v FROM prices)":         "0,1",
				"WITH RECURSIVE r AS (SELECT * FROM prices WHERE id = 2 UNION ALL " +
					"SELECT p.* FROM prices p JOIN r ON p.id = r.id - 1) SELECT v FROM r": "2.1; 1.239",
			} {
				assert.Equal(t, want, f.ask(query), query)
			}
			f.expect("SELECT MIN(v) FROM prices WHERE id > ?", "1.239", 0)
		})
	}
}

// A mirror takes such values, and a commit below a pushed head may have them.
func TestAFloatWithFurtherPlacesIsSpeltAsItIsCompared(t *testing.T) {
	for _, float := range []string{"DOUBLE", "FLOAT"} {
		t.Run(float, func(t *testing.T) {
			f := newMirror(t, float+"(8,2)", float, "(1, 1.125), (2, 1.1), (3, 131072.32), (4, NULL)")
			spelt := map[string]string{"DOUBLE": "1.125,1.10,131072.32", "FLOAT": "1.125,1.10,131072.31"}[float]
			for _, text := range []string{"v", "CONCAT(v)", "CAST(v AS CHAR)"} {
				f.expect("SELECT GROUP_CONCAT("+text+" ORDER BY id) FROM prices", spelt)
				f.expect("SELECT GROUP_CONCAT("+text+" ORDER BY id) FROM (SELECT id, v FROM prices LIMIT 9) p", spelt)
			}
			f.expect("SELECT v FROM prices WHERE v = 1.125 AND v <> 1.12 AND v LIKE '1.125'", "1.125")
			f.expect("SELECT CONCAT(v * 1.5) FROM prices WHERE id = 1", "1.69")
			f.must("ALTER TABLE prices MODIFY v TEXT")
			f.expect("SELECT GROUP_CONCAT(v ORDER BY id) FROM prices", spelt)
		})
	}
}

func TestAPushIsRefusedOnlyWhileAMergesLossOfATypeStands(t *testing.T) {
	for from, to := range map[string]string{
		"DOUBLE(8,2)": "DOUBLE(8,3)", "DECIMAL(8,2)": "DECIMAL(8,2) UNSIGNED", "TIME": "TIME(6)",
	} {
		t.Run(from, func(t *testing.T) {
			f := newFakeClone(t, "v "+from)
			ours, theirs := f.edit("INSERT INTO prices (id) VALUES (2)"), f.edit("ALTER TABLE prices MODIFY v "+to)
			require.NoError(t, f.check(f.commit("prices", ours, ours, ours, f.edit("DELETE FROM prices"))), "no type changed")
			require.NoError(t, f.check(f.commit("prices", theirs, ours, ours, theirs)), "the merge took the change")
			require.NoError(t, f.check(f.commit("prices", theirs, ours, theirs, ours)), "the merge kept the change")

			merge := f.commit("prices", ours, ours, ours, theirs)
			require.ErrorContains(t, f.check(merge), "ALTER TABLE `prices` MODIFY `v`")
			require.ErrorContains(t, f.check(f.commit("renamed", ours, ours, merge)), "ALTER TABLE `renamed` MODIFY `v`")
			mended := f.commit("prices", theirs, ours, merge)
			require.NoError(t, f.check(mended))
			require.NoError(t, f.check(f.commit("prices", ours, ours, mended)), "the change was then undone on purpose")
		})
	}
}

func TestNoPushedCommitHasAnIndexThatLacksARow(t *testing.T) {
	f := newFakeClone(t, "cents INT, KEY ix (cents)")
	start, filled := f.edit(), f.edit("INSERT INTO prices VALUES (2, 50)")
	push := func(head *commit.Commit) error {
		had := func(addr chunk.Addr) (bool, error) { return f.pushed[addr], nil }
		return pushcheck.WithLandmarks(t.Context(), f.made, had, []reflog.Update{{Name: "refs/heads/main", Target: head.Addr}})
	}
	lacking := f.commit("prices", start, filled, start)
	const refusal = "searches would miss rows: index ix (cents, id) has entries that are not those of the rows"
	assert.ErrorContains(t, push(lacking), refusal)
	assert.ErrorContains(t, push(f.commit("prices", filled, filled, lacking)), refusal, "its parent could still be read")
	assert.NoError(t, push(f.commit("prices", filled, filled, start)))

	committed := table.Store{Cache: table.NewCache(1 << 20), Chunks: f.made}
	err := pushcheck.CheckEdit(t.Context(), committed, f.made, start.Root, lacking.Root)
	assert.ErrorIs(t, err, reflog.ErrInvalid, "from a follower")
	assert.ErrorContains(t, err, refusal)
}
