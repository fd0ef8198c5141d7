package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// Each write of a history reads one cell, and stores what it saw beside its own number in another. The log then tells
// whether the writes ran one after the other, whichever way each took, and whatever became of its queue and its turns.

var historyBranches = []string{"east/main", "east/side", "west/main"}

const cellsPerBranch = 3

type cell struct {
	branch string
	id     int
}

type cellValue struct{ writer, seen int }

type cellWrite struct {
	read, written cell
	// readAt is zero for a statement that is a transaction of its own, and so need only have read what is there.
	readAt reflog.Position
	end    string
}

// unsteadyGroup is two voters and a follower over one log. Its leader changes, and it drops turns and answers.
type unsteadyGroup struct {
	node      *repotest.Node
	answerers [2]repo.Answerer
	unsteady  atomic.Bool
	// These count the ways that were taken.
	chained, forwarded, lostTurns, lostAnswers atomic.Int64

	mu     sync.Mutex
	random *rand.Rand
	leader int32
	// term ends with the leader's, and with it all that the leader keeps for the other voter.
	term    context.Context
	endTerm context.CancelFunc
}

func (g *unsteadyGroup) lead() (leader int32, term context.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader, g.term
}

func (g *unsteadyGroup) handOver() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.endTerm != nil {
		g.endTerm()
	}
	g.leader = 1 - g.leader
	g.term, g.endTerm = context.WithCancel(context.Background())
}

func (g *unsteadyGroup) oneIn(n int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unsteady.Load() && g.random.IntN(n) == 0
}

type unsteadyVoter struct {
	repo.Sequencer
	group  *unsteadyGroup
	number int32
}

func (v unsteadyVoter) Leading() bool {
	leader, _ := v.group.lead()
	return leader == v.number
}

func (v unsteadyVoter) Contested(reflog.Ref) bool    { return v.group.oneIn(2) }
func (v unsteadyVoter) Serve(answerer repo.Answerer) { v.group.answerers[v.number] = answerer }

func (v unsteadyVoter) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	view, err := v.Sequencer.Applied(ctx, atLeast)
	if v.group.oneIn(3) {
		time.Sleep(3 * time.Millisecond) // so that the view is behind when it is used
	}
	return view, err
}

func (v unsteadyVoter) AskLeader(ctx context.Context, q repo.Question, stage repo.Stage, _ ...reflog.Update) (repo.Answer, error) {
	g := v.group
	if g.oneIn(20) {
		g.handOver()
	}
	leader, term := g.lead()
	if leader == v.number {
		return repo.Answer{}, repo.ErrNotAsked
	} else if stage != nil {
		g.forwarded.Add(1)
	}
	asked, end := context.WithCancel(term)
	defer context.AfterFunc(ctx, end)()
	body, release := g.answerers[leader](asked, q, stage)
	if release != nil {
		context.AfterFunc(asked, release)
		if g.oneIn(3) { // and nobody is told
			g.lostTurns.Add(1)
			end()
		}
	}
	return repo.Answer{Body: body, End: end, Lost: term.Done()}, nil
}

type unsteadyLink struct {
	repo.Link
	group *unsteadyGroup
}

func (v unsteadyVoter) Chain(p *reflog.Proposal, stage repo.Stage, earlier repo.Link) repo.Link {
	if earlier != nil {
		v.group.chained.Add(1)
		earlier = earlier.(unsteadyLink).Link
	}
	return unsteadyLink{v.Sequencer.Chain(p, stage, earlier), v.group}
}

// Submit may end as that of a commit that is killed does.
func (l unsteadyLink) Submit(ctx context.Context) (reflog.Position, error) {
	position, err := l.Link.Submit(ctx)
	if l.group.oneIn(3) {
		l.group.lostAnswers.Add(1)
		return 0, repo.ErrUnknownOutcome
	}
	return position, err
}

type unsteadyGuest struct {
	access.Guest
	group *unsteadyGroup
}

func (g unsteadyGuest) Answer(ctx context.Context, e access.Errand) ([]byte, error) {
	if g.Keeps(repo.Changes) && g.group.oneIn(2) {
		g.group.lostTurns.Add(1)
		g.End(repo.Changes)
	}
	return g.Guest.Answer(ctx, e)
}

func (g *unsteadyGroup) serve(t *testing.T) (servers []testServer) {
	g.handOver()
	for number := range int32(2) {
		servers = append(servers, serveAt(t, Options{Node: sequencedNode{g.node, unsteadyVoter{g.node.Sequencer(), g, number}}}))
	}
	newGuest := func() access.Guest { return unsteadyGuest{servers[1].NewGuest(), g} }
	meddler, meddling := serveAt(t, Options{Node: g.node}).connect(""), new(sync.Mutex)
	g.node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		if g.oneIn(2) {
			time.Sleep(2 * time.Millisecond)
		}
		if g.oneIn(6) && meddling.TryLock() { // between the proposal's check and its entry
			defer meddling.Unlock()
			refs := slices.Collect(p.Expected())
			branch := branchOf(refs[len(refs)-1])
			if meddler.ask("UPDATE `"+branch+"`.cells SET writer = -1") == "" {
				meddler.ask("CALL `" + branch + "`.dolt_reset('--hard', 'HEAD~1')")
			}
		}
		return nil
	}})
	return append(servers, serveAt(t, Options{Node: repotest.Follower{Node: g.node, NewGuest: newGuest}}))
}

func branchOf(ref reflog.Ref) string {
	return ref.Database + "/" + strings.TrimPrefix(ref.Name, "refs/heads/")
}

// writeCell makes a random write with a number.
func writeCell(c testClient, random *rand.Rand, number int) (w cellWrite) {
	w.written = cell{historyBranches[max(random.IntN(5)-2, 0)], random.IntN(cellsPerBranch)}
	w.read = cell{w.written.branch, random.IntN(cellsPerBranch)}
	style := random.IntN(5)
	if random.IntN(3) == 0 && (style < 2 || w.written.branch != "west/main") { // only a statement may span databases
		w.read.branch = historyBranches[random.IntN(map[bool]int{true: 3, false: 2}[style < 2])]
	}
	read := fmt.Sprintf("SELECT writer FROM `%s`.cells WHERE id = %d", w.read.branch, w.read.id)
	update := func(seen string) string {
		return c.ask(fmt.Sprintf("UPDATE `%s`.cells SET seen = %s, writer = %d WHERE id = %d", w.written.branch, seen, number, w.written.id))
	}
	if style < 2 {
		w.end = update("(SELECT writer FROM (" + read + ") old)")
		return w
	}
	if style == 2 {
		c.ask("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
	} else {
		read += " FOR UPDATE"
	}
	begun := c.ask("BEGIN")
	position, err := strconv.ParseUint(c.ask("SELECT relaychain_position()"), 10, 64)
	if !assert.NoError(c.t, err, begun) {
		return w
	}
	w.readAt = reflog.Position(position)
	if w.end = update(c.ask(read)); w.end == "" {
		w.end = c.ask("COMMIT")
	}
	c.ask("ROLLBACK")
	return w
}

func (c testClient) cellsAt(branch, commit string) map[cell]cellValue {
	database, _, _ := strings.Cut(branch, "/")
	cells := map[cell]cellValue{}
	for row := range strings.SplitSeq(c.ask("SELECT * FROM `"+database+"/"+commit+"`.cells"), "; ") {
		at, value := cell{branch: branch}, cellValue{}
		_, err := fmt.Sscanf(row, "%d,%d,%d", &at.id, &value.writer, &value.seen)
		require.NoError(c.t, err, row)
		cells[at] = value
	}
	return cells
}

// checkSerial runs the log after a position on a plain model.
func checkSerial(t *testing.T, c testClient, view repo.View, start reflog.Position, writes map[int]cellWrite) {
	cells, changedAt, landed := map[cell]cellValue{}, map[cell]reflog.Position{}, map[int]bool{}
	for event, err := range view.Events(start) {
		require.NoError(t, err)
		for _, change := range event.Changes {
			var changed []cell
			after := c.cellsAt(branchOf(change.Ref), change.New.String())
			for at, value := range after {
				if value != cells[at] {
					changed = append(changed, at)
				}
			}
			if isMeddled := len(changed) > 0 && after[changed[0]].writer < 0; change.Kind != reflog.Force && !isMeddled {
				require.Len(t, changed, 1, "at position %d", event.Position)
				value := after[changed[0]]
				w := writes[value.writer]
				require.False(t, landed[value.writer], "%+v landed twice", w)
				require.Equal(t, w.written, changed[0])
				require.Equal(t, cells[w.read].writer, value.seen, "%+v read what was gone at %d", w, event.Position)
				require.True(t, w.readAt == 0 || max(changedAt[w.read], changedAt[w.written]) <= w.readAt,
					"%+v landed at %d over a change that was undone", w, event.Position)
				landed[value.writer] = true
			}
			for _, at := range changed {
				cells[at], changedAt[at] = after[at], event.Position
			}
		}
	}
	for number, w := range writes {
		if !strings.HasPrefix(w.end, "error 1180") {
			require.Regexp(t, map[bool]string{true: "^$", false: "^error 1213"}[landed[number]], w.end, "%+v", w)
		}
	}
}

func TestHistoriesThroughEveryWayToLandAreSerial(t *testing.T) {
	const writers, rounds = 9, 30
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g := &unsteadyGroup{node: newNode(t), random: rand.New(rand.NewPCG(seed, 0))}
			servers := g.serve(t)
			c := servers[0].connect("")
			for _, database := range []string{"west", "east"} {
				c.must("CREATE DATABASE "+database, "USE "+database, "CREATE TABLE cells (id INT PRIMARY KEY, writer INT, seen INT)",
					"INSERT INTO cells VALUES "+manyRows(0, cellsPerBranch, "(%d, 0, 0)"))
			}
			c.must("CALL dolt_branch('side')")
			start, err := strconv.ParseUint(c.ask("SELECT relaychain_position()"), 10, 64)
			require.NoError(t, err)

			g.unsteady.Store(true)
			made := make([]cellWrite, writers*rounds)
			var running sync.WaitGroup
			for writer := range writers {
				running.Go(func() {
					random := rand.New(rand.NewPCG(seed, uint64(writer+1)))
					for number := writer * rounds; number < (writer+1)*rounds; number++ {
						c := servers[writer%len(servers)].connect("")
						made[number] = writeAndPerhapsReset(c, random, number+1)
						_ = c.Close()
						if number == rounds/2 {
							assert.NoError(t, g.node.Promote())
						}
					}
				})
			}
			running.Wait()
			g.unsteady.Store(false)

			writes := map[int]cellWrite{}
			for i, w := range made {
				writes[i+1] = w
			}
			view, err := g.node.Read(t.Context(), repo.Need{})
			require.NoError(t, err)
			defer view.Release()
			checkSerial(t, c, view, reflog.Position(start), writes)
			t.Logf("%d commits were chained and %d forwarded; %d turns and %d answers were lost",
				g.chained.Load(), g.forwarded.Load(), g.lostTurns.Load(), g.lostAnswers.Load())
			assert.NotZero(t, g.forwarded.Load()*g.lostTurns.Load()*g.lostAnswers.Load())
		})
	}
}

// writeAndPerhapsReset now and then takes its write's branch back by one commit.
func writeAndPerhapsReset(c testClient, random *rand.Rand, number int) cellWrite {
	w := writeCell(c, random, number)
	if random.IntN(4) == 0 && w.end == "" {
		c.ask(fmt.Sprintf("CALL `%s`.dolt_reset('--hard', 'HEAD~1')", w.written.branch))
	}
	return w
}
