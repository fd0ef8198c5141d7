package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// agingNode has a bound of 30 s, and a last proof of any age.
type agingNode struct {
	repo.Node
	age *atomic.Int64
}

func (n agingNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	age, bound := time.Duration(n.age.Load()), 30*time.Second
	if need.MaxStaleness > 0 {
		bound = need.MaxStaleness
	}
	refusal := fmt.Errorf("%w: too old", repo.ErrStale)
	if age > max(bound, need.MaxOutdated) {
		return nil, refusal
	}
	view, err := n.Node.Read(ctx, need)
	if err == nil && age > bound {
		view = repo.Outdate(view, refusal)
	}
	return view, err
}

func serveAging(t *testing.T) (testServer, *atomic.Int64) {
	age := new(atomic.Int64)
	node := repo.CapStaleness(agingNode{newNode(t), age}, func() time.Duration { return time.Hour })
	return serve(t, Options{Node: node}), age
}

func TestAConnectionChoosesItsOwnStaleness(t *testing.T) {
	server, age := serveAging(t)
	server.withTable()
	age.Store(int64(5 * time.Minute))
	c := server.connect("db")
	for _, step := range []struct {
		bound  string
		age    time.Duration
		serves bool
	}{
		{"DEFAULT", 5 * time.Minute, false},
		{"'10m'", 5 * time.Minute, true},
		{"'1s'", 5 * time.Second, false},
		{"''", 5 * time.Second, true},
		{"'7d'", 59 * time.Minute, true},
		{"'7d'", 61 * time.Minute, false},
	} {
		age.Store(int64(step.age))
		c.must("SET @@relaychain_max_staleness = " + step.bound)
		for _, query := range []string{"SELECT v FROM t WHERE id = 1", "SELECT MIN(v + 0) FROM t"} {
			if step.serves {
				c.expect(query, "10")
			} else {
				c.refused(query, 1297, "too old")
			}
		}
	}
	for _, bad := range []string{"10", "'10'", "'-1s'", "'0s'", "'soon'", "NULL"} {
		c.refused("SET @@relaychain_max_staleness = "+bad, 1231, "such as '10m'")
	}
	c.expect("SELECT @@relaychain_max_staleness", "7d")
}

func TestAStaleNodeReadsCommitsByHashAndNoRef(t *testing.T) {
	server, age := serveAging(t)
	c := server.withTable()
	hash := c.ask("SELECT hashof('main')")
	c.must("CALL dolt_tag('v1')", "UPDATE t SET v = 11", "CREATE VIEW later AS SELECT * FROM t")
	age.Store(int64(5 * time.Minute))
	pinned := "`db/" + hash + "`"
	for _, c := range []testClient{c, server.connect(""), server.connect("db/" + hash)} {
		for _, autocommit := range []string{"0", "1"} {
			c.must("SET autocommit = " + autocommit)
			for _, table := range []string{pinned + ".t", "db.t AS OF '" + hash + "'"} {
				c.expect("SELECT v FROM "+table+" WHERE id = 1", "10")
				c.expect("SELECT MIN(v + 0) FROM "+table, "10")
			}
			for _, query := range []string{
				"SELECT v FROM db.t WHERE id = 1", "SELECT v FROM `db/v1`.t", "SELECT * FROM db.later",
				"SELECT * FROM db.later AS OF '" + hash + "'", "SELECT * FROM " + pinned + ".t AS OF 'main'",
				"SELECT * FROM " + pinned + ".t a JOIN db.t b", "SELECT * FROM " + pinned + ".dolt_branches",
				"SELECT * FROM " + pinned + ".dolt_tags", "SELECT * FROM " + pinned + ".relaychain_log",
				"SELECT relaychain_position() FROM " + pinned + ".t", "SELECT relaychain_position()",
				"SELECT * FROM `db/00000000000000000000000000000001`.t", "SELECT * FROM `none/" + hash + "`.t",
				"SELECT schema_name FROM information_schema.schemata",
				"SELECT table_name FROM information_schema.tables",
				"SHOW DATABASES", "BEGIN", "UPDATE db.t SET v = 1 WHERE id = 1",
			} {
				c.refused(query, 1297, "too old")
			}
		}
	}
	c.must("SET autocommit = 0")
	c.refused("SELECT hashof('main')", 1297, "too old")
	age.Store(int64(2 * time.Hour))
	c.refused("SELECT v FROM "+pinned+".t", 1297, "too old")
	age.Store(0)
	require.Equal(t, "11", c.ask("SELECT MIN(v) FROM t"), "an outdated view does not outlive its statement")
}

// cutOffVoter has just regained its majority. A read that allows it still gets the view from before.
type cutOffVoter struct {
	repo.Node
	before repo.View
}

type sharedView struct{ repo.View }

func (sharedView) Release() {}

func (n cutOffVoter) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.MaxStaleness > 0 && !need.Latest && need.MinPosition <= n.before.Head().Position {
		return sharedView{n.before}, nil
	}
	return n.Node.Read(ctx, need)
}

func TestALooseBoundOnStalenessHidesNothingFromAWrite(t *testing.T) {
	const source = "SELECT v FROM t WHERE id = 1"
	for _, write := range []struct{ statement, check, want string }{
		{"CALL dolt_merge('side')", source, "12"},
		{"CALL dolt_merge('--no-ff', 'side')", source, "12"},
		{"CALL dolt_merge('--squash', 'side')", source, "12"},
		{"CALL dolt_merge('idle')", source, "13"},
		{"CALL dolt_branch('-D', 'late')", "SELECT COUNT(*) FROM dolt_branches WHERE name = 'late'", "0"},
		{"UPDATE `db/side`.t SET v = 14 WHERE v = 12", "SELECT v FROM `db/side`.t WHERE id = 1", "14"},
	} {
		for _, autocommit := range []string{"0", "1"} {
			node := newNode(t)
			other := serve(t, Options{Node: node}).withTable()
			other.must("CALL dolt_branch('side')", "CALL dolt_branch('idle')", "UPDATE `db/side`.t SET v = 11 WHERE id = 1")
			before, err := node.Read(t.Context(), repo.Need{})
			require.NoError(t, err)
			t.Cleanup(before.Release)
			other.must("UPDATE `db/side`.t SET v = 12 WHERE id = 1", "UPDATE `db/idle`.t SET v = 13 WHERE id = 1",
				"CALL dolt_branch('late')")

			c := serve(t, Options{Node: cutOffVoter{node, before}}).connect("db")
			c.must("SET @@relaychain_max_staleness = '10m'")
			c.expect("SELECT v FROM `db/side`.t WHERE id = 1", "11")
			c.must("SET autocommit = "+autocommit, write.statement, "COMMIT")
			require.Equal(t, write.want, other.ask(write.check), "%s, autocommit %s", write.statement, autocommit)
		}
	}
}
