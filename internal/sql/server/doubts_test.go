package server

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// landsLate gives the next write an unknown outcome, and has its effect only at a fence.
func landsLate(t *testing.T, node *repotest.Node, effect string) {
	node.SetFaults(lateLanding(t, node, effect))
}

func lateLanding(t *testing.T, node *repotest.Node, effect string) repotest.Faults {
	other := serve(t, Options{Node: node}).connect("db")
	land := sync.OnceFunc(func() { assert.Empty(t, other.ask(effect)) })
	return repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{Fence: func() error { land(); return nil }})
		return repo.ErrUnknownOutcome
	}}
}

func TestALookAfterAnUnknownOutcomeIsFinal(t *testing.T) {
	const debit, look = "UPDATE t SET v = v - 1 WHERE id = 1", "SELECT v FROM t WHERE id = 1"
	node := newNode(t)
	server := serve(t, Options{Node: node})
	other := server.withTable()
	writer, _ := server.dialRaw(t, utf8mb4Collation)

	landsLate(t, node, debit)
	require.Equal(t, "error 1180 08007", writer.query(debit))
	assert.Equal(t, "\x019", writer.query(look), "on the same connection")

	landsLate(t, node, debit)
	require.Equal(t, "error 1180 08007", writer.query(debit))
	other.expect("SELECT GET_LOCK('job', 0)", "1")
	other.expect(look, "8")

	refuseNextWrite(node, repo.ErrUnknownOutcome)
	require.Equal(t, "error 1180 08007", writer.query(debit))
	node.SetFaults(repotest.Faults{Fence: func() error { return repo.ErrUnknownOutcome }})
	other.expect(look, "8")
	other.refused("SELECT GET_LOCK('other', 0)", 1297, "may still land")
	other.expect("SELECT IS_FREE_LOCK('other')", "1")
	other.must("SET @@relaychain_consistency = 'latest'")
	other.refused(look, 1297, "may still land")
}

func TestALookAfterALostConnectionIsFinalOnceThatIsKilled(t *testing.T) {
	const debit, look = "UPDATE t SET v = v - 1 WHERE id = 1", "SELECT v FROM t WHERE id = 1"
	node := newNode(t)
	server := serve(t, Options{Node: node})
	looker, writer := server.withTable(), server.connect("db")
	looker.must("SET @@relaychain_consistency = 'latest'")
	late, submitted, givenUp := lateLanding(t, node, debit), make(chan struct{}), make(chan struct{})
	node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		close(submitted)
		<-givenUp
		return late.BeforeSubmit(p)
	}})
	id, outcome := writer.ask("SELECT CONNECTION_ID()"), make(chan string)
	go func() { outcome <- writer.ask(debit) }()
	<-submitted
	looker.expect(look, "10") // the statement is still running
	time.AfterFunc(200*time.Millisecond, func() { close(givenUp) })
	looker.must("KILL " + id)
	looker.expect(look, "9")
	<-outcome
}

func TestAConnectionCanKillItself(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	assert.NotEmpty(t, c.ask("KILL "+c.ask("SELECT CONNECTION_ID()")))
}

// leaderSide keeps what answers a voter's questions.
type leaderSide struct {
	repo.Sequencer
	answer *repo.Answerer
}

func (l leaderSide) Serve(answer repo.Answerer) { *l.answer = answer }

// slowLink takes a voter's first question to the leader only when the test says so, and the others at once.
type slowLink struct {
	repo.Sequencer
	answer  *repo.Answerer
	delayed chan repo.Question
	asked   *atomic.Bool
}

func (slowLink) Contested(reflog.Ref) bool { return true }
func (slowLink) Leading() bool             { return false }

func (l slowLink) AskLeader(
	ctx context.Context, q repo.Question, stage repo.Stage, _ ...reflog.Update,
) (repo.Answer, error) {
	if !l.asked.Swap(true) {
		l.delayed <- q
		<-ctx.Done()
		return repo.Answer{}, &repo.UnansweredError{Cause: io.EOF}
	}
	if ctx.Err() != nil {
		return repo.Answer{}, repo.ErrNotAsked
	}
	body, _ := (*l.answer)(ctx, q, stage)
	return repo.Answer{Body: body, End: func() {}}, nil
}

// brokenLink is a slowLink whose connection breaks while the first question is on its way.
type brokenLink struct{ slowLink }

func (l brokenLink) AskLeader(
	ctx context.Context, q repo.Question, stage repo.Stage, moves ...reflog.Update,
) (repo.Answer, error) {
	if !l.asked.Swap(true) {
		l.delayed <- q
		return repo.Answer{}, &repo.UnansweredError{Cause: io.EOF}
	}
	return l.slowLink.AskLeader(ctx, q, stage, moves...)
}

func TestAWriteWhoseLinkToTheLeaderBreaksLandsOnce(t *testing.T) {
	node, answer := newNode(t), new(repo.Answerer)
	atLeader := serve(t, Options{Node: sequencedNode{node, leaderSide{node.Sequencer(), answer}}}).withTable()
	atLeader.must("UPDATE t SET v = 11 WHERE id = 1", "UPDATE t SET v = 10 WHERE id = 1")
	link := brokenLink{slowLink{node.Sequencer(), answer, make(chan repo.Question, 1), new(atomic.Bool)}}
	writer := serve(t, Options{Node: sequencedNode{node, link}}).connect("db")
	writer.must("UPDATE t SET v = v + 1 WHERE id = 1")
	writer.expect("SELECT v FROM t WHERE id = 1", "11")

	writer.must("UPDATE t SET v = 10 WHERE id = 1") // so that the first request would not clash
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	(*answer)(t.Context(), <-link.delayed, stage)
	atLeader.expect("SELECT v FROM t WHERE id = 1", "10")
}

func TestAWriteThatReachesTheLeaderAfterTheLookDoesNotLand(t *testing.T) {
	node, answer := newNode(t), new(repo.Answerer)
	atLeader := serve(t, Options{Node: sequencedNode{node, leaderSide{node.Sequencer(), answer}}}).withTable()
	// The leader thus has the chunks of the write that is delayed.
	atLeader.must("UPDATE t SET v = 11 WHERE id = 1", "UPDATE t SET v = 10 WHERE id = 1")
	link := slowLink{node.Sequencer(), answer, make(chan repo.Question), new(atomic.Bool)}
	voter := serve(t, Options{Node: sequencedNode{node, link}})
	writer, looker := voter.connect("db"), voter.connect("db")
	id, outcome := writer.ask("SELECT CONNECTION_ID()"), make(chan string)
	go func() { outcome <- writer.ask("UPDATE t SET v = 11 WHERE id = 1") }()
	late := <-link.delayed
	looker.must("KILL QUERY "+id, "SET @@relaychain_consistency = 'latest'")
	require.Regexp(t, "^error 1180", <-outcome)
	looker.expect("SELECT v FROM t WHERE id = 1", "10")

	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	(*answer)(t.Context(), late, stage)
	looker.expect("SELECT v FROM t WHERE id = 1", "10")
}
