package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// mustEnd fails where a statement would wait for good.
func (c testClient) mustEnd(statement string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err := c.ExecContext(ctx, statement)
	assert.NoError(c.t, err, statement)
}

// The second run goes on only once a writer of main has ended.
func TestAReaderOfABranchLosesItsTurnThere(t *testing.T) {
	users := new(changingRights)
	users.now.Store(access.Holding("root", access.Admin))
	node := scriptedNode{newNode(t), make(chan func() error, 2)}
	server := serveAt(t, Options{Node: node, Users: users})
	writer := server.withTable()
	writer.must("CALL dolt_branch('bot')")
	users.now.Store(&access.Rights{Author: reflog.Author{Name: "bot"}, Role: access.ReadOnly,
		Grants: map[access.Pattern]access.Role{"db/bot": access.ReadWrite}})
	bot := server.connect("db/bot")
	other := serveAt(t, Options{Node: node.Node}).connect("db")
	node.steps <- func() error {
		other.must("UPDATE t SET v = 11 WHERE id = 1")
		return nil
	}
	node.steps <- func() error {
		users.now.Store(access.Holding("root", access.Admin))
		writer.mustEnd("UPDATE t SET v = 12 WHERE id = 1")
		return nil
	}
	bot.must("REPLACE INTO t SELECT id, v + 1 FROM `db/main`.t")
	bot.expect("SELECT v FROM t", "13; 21")
}

// The second run's first read from upstream ends only once a writer at the voter has.
func TestAFollowerThatWaitsForDataLosesItsTurn(t *testing.T) {
	node := newNode(t)
	voter := serveAt(t, Options{Node: node})
	writer, held := voter.withTable(), new(atomic.Bool)
	far := repotest.NewFar(node, func(context.Context, int) error {
		if held.CompareAndSwap(true, false) {
			writer.mustEnd("UPDATE t SET v = v + 100 WHERE id = 1")
		}
		return nil
	})
	var errands atomic.Int32
	newGuest := func() access.Guest {
		return hookedGuest{voter.NewGuest(), func() {
			if number := errands.Add(1); number == 1 {
				writer.must("UPDATE t SET v = v + 10 WHERE id = 1")
			} else if number == 2 {
				held.Store(true)
			}
		}}
	}
	serveAt(t, Options{Node: repotest.Follower{Node: far, NewGuest: newGuest}}).connect("db").must("UPDATE t SET v = v + 1 WHERE id = 1")
	writer.expect("SELECT v FROM t WHERE id = 1", "121")
}

// hookedGuest calls a function before each errand.
type hookedGuest struct {
	access.Guest
	before func()
}

func (g hookedGuest) Answer(ctx context.Context, e access.Errand) ([]byte, error) {
	g.before()
	return g.Guest.Answer(ctx, e)
}

func TestALaggingFollowerWritesWithoutATurnUntilItLoses(t *testing.T) {
	for rivals, want := range map[int32]string{1: "^$", 100: "^error 1297.*lags"} {
		node := newNode(t)
		voter := serveAt(t, Options{Node: node})
		writer := voter.withTable()
		var errands atomic.Int32
		newGuest := func() access.Guest {
			return hookedGuest{voter.NewGuest(), func() {
				if errands.Add(1) <= rivals {
					writer.mustEnd("UPDATE t SET v = v + 10 WHERE id = 1")
				}
			}}
		}
		c := serveAt(t, Options{Node: repotest.Follower{Node: node, NewGuest: newGuest, Lags: true}}).connect("db")
		assert.Regexp(t, want, c.ask("UPDATE t SET v = v + 1 WHERE id = 1"))
	}
}

func TestAChangeThatAlwaysLosesGivesUp(t *testing.T) {
	for _, write := range []string{"CALL dolt_branch('-f', 'copy', 'main')", "UPDATE `db/copy`.t SET v = (SELECT COUNT(*) + 1 FROM `db/main`.t)"} {
		node := newNode(t)
		c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
		c.must("CALL dolt_branch('copy')", "CREATE TABLE u (n INT PRIMARY KEY)", "INSERT INTO u VALUES (0)")
		node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
			if len(p.Updates)+len(p.Watches) > 1 {
				assert.Empty(t, rival.ask("UPDATE u SET n = n + 1"))
			}
			return nil
		}})
		c.refused(write, 1213, "again and again")
	}
}

// The voter would give up the source's turn to take that of the contested target.
func TestAFollowersChangeHoldsItsSourceAndItsTargetAfterALoss(t *testing.T) {
	node := newNode(t)
	turns := &turnLog{Sequencer: node.Sequencer()}
	voter := serveAt(t, Options{Node: sequencedNode{node, turns}})
	rival := serveAt(t, Options{Node: node}).withTable()
	rival.must("CALL dolt_branch('copy')", "UPDATE t SET v = 0")
	onSubmit(node, func() { assert.Empty(t, rival.ask("UPDATE t SET v = 1")) })
	voter.follower().connect("db/copy").must("CALL dolt_reset('--hard', 'main')")
	assert.Equal(t, []string{"refs/heads/copy", "refs/heads/copy", "refs/heads/main"}, turns.taken())
}

// turnLog notes the turns that are taken, and has every ref contested.
type turnLog struct {
	repo.Sequencer
	mu    sync.Mutex
	names []string
}

func (*turnLog) Contested(reflog.Ref) bool { return true }

// AskLeader comes once before each turn.
func (l *turnLog) AskLeader(_ context.Context, q repo.Question, _ repo.Stage, _ ...reflog.Update) (repo.Answer, error) {
	var asked struct{ Hold *reflog.Ref }
	l.mu.Lock()
	defer l.mu.Unlock()
	if cbor.Unmarshal(q.Body, &asked) == nil && asked.Hold != nil {
		l.names = append(l.names, asked.Hold.Name)
	}
	return repo.Answer{}, repo.ErrNotAsked
}

func (l *turnLog) taken() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.names
}

func TestAPushWaitsForATurnThatIsHeld(t *testing.T) {
	node := newNode(t)
	contests := &contestCounter{Sequencer: node.Sequencer()}
	scripted := scriptedNode{sequencedNode{node, contests}, make(chan func() error, 2)}
	server := serveAt(t, Options{Node: scripted})
	holder, rival := server.withTable(), serveAt(t, Options{Node: node}).connect("db")
	holder.must("CALL dolt_branch('side')")
	scripted.steps <- func() error {
		rival.must("UPDATE t SET v = 12 WHERE id = 1")
		return nil
	}
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	var pushing sync.WaitGroup
	scripted.steps <- func() error {
		arrived := make(chan struct{})
		contests.asked.Store(new(sync.OnceFunc(func() { close(arrived) })))
		pushing.Go(func() {
			move := reflog.Update{Name: "refs/heads/main", Expect: reflog.State{Incarnation: 1}, Target: chunk.Addr{1}}
			release, err := server.AwaitTurns(t.Context(), &reflog.Proposal{Database: "db", Updates: []reflog.Update{move}}, stage)
			defer release()
			assert.NoError(t, err)
			assert.Equal(t, "13", rival.ask("SELECT v FROM t WHERE id = 1"))
		})
		<-arrived
		return nil
	}
	holder.must("UPDATE t SET v = v + (SELECT MIN(id) FROM `db/side`.t) WHERE id = 1")
	pushing.Wait()
}

func TestHiddenBranchesNeitherFailAUsersCommitNorWaitForIt(t *testing.T) {
	users := new(changingRights)
	users.grant("db/bot")
	node := newNode(t)
	admin := serveAt(t, Options{Node: node}).withTable()
	admin.must("CALL dolt_branch('bot')")
	turns := &turnLog{Sequencer: node.Sequencer()}
	bot := serveAt(t, Options{Node: sequencedNode{node, turns}, Users: users}).connect("db/bot")
	for _, condition := range []string{"name = 'main'", "name = 'ma*'", "TRUE"} {
		bot.must("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN", "SELECT name FROM dolt_branches WHERE "+condition,
			"UPDATE t SET v = v + 1")
		admin.must("UPDATE t SET v = v + 1")
		onSubmit(node, func() { assert.Empty(t, admin.ask("UPDATE t SET v = v + 1")) })
		bot.must("COMMIT")
	}
	assert.NotContains(t, turns.taken(), "refs/heads/main")
}

// Such a read may wait for a relay, while the write holds its turn.
func TestAWriteChecksOtherBranchesWithoutAnotherRead(t *testing.T) {
	node := needsNoted{newNode(t), new(atomic.Pointer[repo.Need])}
	voter := serveAt(t, Options{Node: node})
	voter.withTable().must("CALL dolt_branch('side')")
	c := voter.follower().connect("db")
	c.must("BEGIN", "SELECT * FROM `db/side`.t FOR UPDATE", "INSERT INTO t VALUES (3, 30)")
	node.last.Store(nil)
	c.must("COMMIT")
	assert.Nil(t, node.last.Load())
}

// The shipment ends only once a small writer has.
func TestABigWriteThatTravelsSlowlyLosesItsTurn(t *testing.T) {
	node := newNode(t)
	server := serveAt(t, Options{Node: node})
	c, writer := server.withWideTable(), server.connect("db")
	c.must("BEGIN", "UPDATE wide SET pad = REPEAT('y', 1000)", "SELECT SUM(v) FROM wide")
	onSubmit(node, func() { writer.mustEnd("UPDATE t SET v = 0") })
	c.must("COMMIT")
	c.expect("SELECT (SELECT SUM(v) FROM t), COUNT(*) FROM wide WHERE pad LIKE 'y%'", "0,4096")
}

// To take the lapsed turn again it would first give up that of the written branch.
func TestALapsedTurnOnAQuietBranchCostsAWriteNothing(t *testing.T) {
	users := new(changingRights)
	users.now.Store(&access.Rights{Role: access.ReadOnly, Grants: map[access.Pattern]access.Role{"db/main": access.ReadWrite}})
	node := scriptedNode{newNode(t), make(chan func() error, 2)}
	rival := serveAt(t, Options{Node: node.Node}).withTable()
	rival.must("CALL dolt_branch('codes')")
	turns := &turnLog{Sequencer: node.Sequencer()}
	editor := serveAt(t, Options{Node: sequencedNode{node, turns}, Users: users}).connect("db")
	node.steps <- func() error {
		rival.must("UPDATE t SET v = 11 WHERE id = 1")
		return nil
	}
	node.steps <- func() error {
		time.Sleep(2 * time.Second)
		return nil
	}
	editor.must("UPDATE t SET v = v + (SELECT MIN(id) FROM `db/codes`.t) WHERE id = 1")
	assert.Equal(t, []string{"refs/heads/codes", "refs/heads/main"}, turns.taken())
}

// It may be slow because all disks are, and may have new values in each run, so that it would never land.
func TestABigWriteThatTravelsSlowlyAgainKeepsItsTurn(t *testing.T) {
	node := newNode(t)
	server := serveAt(t, Options{Node: node})
	c, writer := server.withWideTable(), server.connect("db")
	c.must("BEGIN", "UPDATE wide SET pad = REPEAT('y', 1000)", "SELECT SUM(v) FROM wide")
	var writing sync.WaitGroup
	onSubmit(node, func() {
		writer.mustEnd("UPDATE t SET v = 0")
		onSubmit(node, func() {
			writing.Go(func() { writer.mustEnd("UPDATE t SET v = 1") })
			time.Sleep(2 * time.Second)
		})
	})
	c.must("COMMIT")
	writing.Wait()
	assert.Equal(t, "1", writer.ask("SELECT @@relaychain_last_write > "+c.ask("SELECT @@relaychain_last_write")))
}
