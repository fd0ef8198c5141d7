package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func TestReleaseEndsTheConnectionAndItsLocks(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	other := server.withTable()
	for _, ending := range [][]string{{"COMMIT RELEASE"}, {"SET completion_type = 'RELEASE'", "COMMIT"}} {
		c := server.connect("db")
		c.must("SELECT GET_LOCK('job', 60)", "BEGIN", "UPDATE t SET v = v + 1")
		c.must(ending...)
		assert.Regexp(t, "^error: ", c.ask("SELECT 1"))
	}
	other.expect("SELECT GET_LOCK('job', 60), v FROM t WHERE id = 1", "1,12")
}

func TestNamedLocksDoNotDeadlock(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.connect(""), server.connect("")
	a.must("SELECT GET_LOCK('a', 0)")
	b.must("SELECT GET_LOCK('b', 0)")
	answers := make(chan string)
	for wanted, c := range map[string]testClient{"b": a, "a": b} {
		go func() {
			answer := c.ask("SELECT GET_LOCK(?, ?)", wanted, time.Minute.Seconds())
			c.ask("SELECT RELEASE_ALL_LOCKS()")
			answers <- answer[:min(len(answer), len("error 3058"))]
		}()
	}
	assert.ElementsMatch(t, []string{"1", "error 3058"}, []string{<-answers, <-answers})
}

func TestFollowersSayThatTheyAreReadOnlyAndKeepNoLocks(t *testing.T) {
	const query = "SELECT @@global.read_only, @@read_only, @@global.super_read_only, @@innodb_read_only"
	node := newNode(t)
	node.SetFaults(repotest.Faults{ReadOnly: "primary-1:3306"})
	follower := serve(t, Options{Node: node}).connect("")
	follower.expect(query, "1,1,1,1")
	follower.expect("SHOW GLOBAL VARIABLES LIKE 'read_only'", "read_only,ON")
	follower.refused("SELECT GET_LOCK('job', 0)", 1290, "primary-1")
	follower.refused("SELECT IS_FREE_LOCK('job')", 1290, "primary-1")
	require.Equal(t, "0,0,0,0", serve(t, Options{Node: newNode(t)}).connect("").ask(query))
}
