package server

import "testing"

func TestAsOfATimeThatTheLogHasLostIsRefused(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	now := func() string {
		c.must("SELECT SLEEP(0.002)")
		return "'" + c.ask("SELECT NOW(6)") + "'"
	}
	c.must("CALL dolt_branch('ahead')", "INSERT INTO `db/ahead`.t VALUES (10, 0)")
	before := now()
	c.must("CALL dolt_merge('ahead', '--ff-only')")
	node.Prune()
	after := now()
	for _, write := range []string{"SELECT 1", "INSERT INTO t VALUES (11, 0)"} {
		c.must(write)
		c.refused("SELECT id FROM t AS OF "+before, 1049, "does not go back")
		c.expect("SELECT id FROM `db/main~0`.t AS OF "+before, "1; 2; 10")
		c.expect("SELECT id FROM t AS OF "+after, "1; 2; 10")
	}
}
