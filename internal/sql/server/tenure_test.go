package server

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func TestALockStaysVoidWhenItsNodeIsFirstAgain(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	old, next := server.withTable(), server.connect("db")
	old.expect("SELECT GET_LOCK('job', 0)", "1")
	node.EndTenure()
	old.refused("DELETE FROM t", 1290, "void")
	next.expect("SELECT GET_LOCK('job', 0)", "1")
	old.expect("SELECT RELEASE_LOCK('job')", "0")
	old.must("DELETE FROM t")
	old.expect("SELECT GET_LOCK('job', 0)", "0")
}

func TestAHolderCannotCommitAtAVoterThatIsBehindOnItsDeposal(t *testing.T) {
	for _, write := range []string{"DELETE FROM t", "CALL dolt_branch('b')", "CALL dolt_commit('--amend', '-m', 'x')"} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		c.must("SELECT GET_LOCK('job', 0)")
		before := c.ask("SELECT MAX(position) FROM relaychain_log")
		node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error { node.EndTenure(); return nil }})
		c.refused(write, 1290, "void")
		c.expect("SELECT MAX(position) FROM relaychain_log", before)
	}
}

func TestAWriteThatTheLeaderGetsAfterARestartDoesNotLandUnderTheNextHolder(t *testing.T) {
	node, answer := newNode(t), new(repo.Answerer)
	atLeader := serve(t, Options{Node: sequencedNode{node, leaderSide{node.Sequencer(), answer}}}).withTable()
	// The leader thus has the chunks of the write that is delayed.
	atLeader.must("UPDATE t SET v = 11 WHERE id = 1", "UPDATE t SET v = 10 WHERE id = 1")
	link := slowLink{node.Sequencer(), answer, make(chan repo.Question), new(atomic.Bool)}
	before := serve(t, Options{Node: sequencedNode{node, link}})
	holder, outcome := before.connect("db"), make(chan string)
	id := holder.ask("SELECT CONNECTION_ID()")
	holder.expect("SELECT GET_LOCK('job', 0)", "1")
	go func() { outcome <- holder.ask("UPDATE t SET v = 11 WHERE id = 1") }()
	late := <-link.delayed

	node.ReplaceRun()
	next := serve(t, Options{Node: node}).connect("db")
	next.expect("SELECT GET_LOCK('job', 0)", "1")
	next.expect("SELECT v FROM t WHERE id = 1", "10")
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	(*answer)(t.Context(), late, stage)
	after := next.ask("SELECT v FROM t WHERE id = 1")
	before.connect("db").must("KILL QUERY " + id)
	<-outcome
	require.Equal(t, "10", after)
}
