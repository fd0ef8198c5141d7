package server

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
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

// queueWatcher tells of the steps of a branch's queue. Its functions may be nil.
type queueWatcher struct {
	repo.Sequencer
	// inTurn is called once a writer knows which commit it builds on, and chained once it has built on one under way.
	inTurn, chained atomic.Pointer[func()]
}

func call(f *func()) {
	if f != nil {
		(*f)()
	}
}

func (w *queueWatcher) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	view, err := w.Sequencer.Applied(ctx, atLeast)
	call(w.inTurn.Load())
	return view, err
}

func (w *queueWatcher) Chain(p *reflog.Proposal, stage repo.Stage, earlier repo.Link) repo.Link {
	if earlier != nil {
		call(w.chained.Load())
	}
	return w.Sequencer.Chain(p, stage, earlier)
}

// keepUnderWay starts a write, and holds it back from the log until a step of the queue. It then fails with fate, unless
// that is nil. wait returns once it has ended.
func keepUnderWay(
	node *repotest.Node, c testClient, write string, until *atomic.Pointer[func()], fate error,
) (wait func()) {
	submitted, released := make(chan struct{}), make(chan struct{})
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		close(submitted)
		<-released
		return fate
	}})
	var writer sync.WaitGroup
	writer.Go(func() { assert.Equal(c.t, fate == nil, c.ask(write) == "") })
	<-submitted
	until.Store(new(sync.OnceFunc(func() { close(released) })))
	return writer.Wait
}

// secondRun has a statement clash on row 1, which then has 11, and run again while another write is under way.
type secondRun struct {
	statement, underWay string
	fate                error
	untilChained        bool
	answer, rows        string
}

func (run secondRun) check(t *testing.T) {
	node := newNode(t)
	watcher := &queueWatcher{Sequencer: node.Sequencer()}
	scripted := scriptedNode{sequencedNode{node, watcher}, make(chan func() error, 2)}
	server := serve(t, Options{Node: scripted})
	c, neighbour, rival := server.withTable(), server.connect("db"), serve(t, Options{Node: node}).connect("db")
	c.must("CALL dolt_branch('side')")
	scripted.steps <- func() error {
		assert.Empty(t, rival.ask("UPDATE t SET v = 11 WHERE id = 1"))
		return nil
	}
	waits := make(chan func(), 1)
	scripted.steps <- func() error {
		until := &watcher.inTurn
		if run.untilChained {
			until = &watcher.chained
		}
		waits <- keepUnderWay(node, neighbour, run.underWay, until, run.fate)
		return nil
	}
	assert.Regexp(t, run.answer, c.ask(run.statement), "%+v", run)
	(<-waits)()
	assert.Equal(t, run.rows, c.ask("SELECT * FROM t"), "%+v", run)
}

func TestASecondRunBuildsOnACommitUnderWay(t *testing.T) {
	secondRun{
		statement: "UPDATE t SET v = v + 1 WHERE id = 1", underWay: "UPDATE t SET v = v * 2 WHERE id = 1",
		untilChained: true, answer: "^$", rows: "1,23; 2,20",
	}.check(t)
}

func TestASecondRunCountsOnlyIfTheCommitBeforeItLands(t *testing.T) {
	for _, race := range []struct{ statement, underWay, answer, ifLanded, ifLost string }{
		{"UPDATE t SET v = v + 1 WHERE id = 1", "UPDATE t SET v = 50 WHERE id = 1", "^$", "1,51; 2,20", "1,12; 2,20"},
		{"UPDATE t SET v = v + 1 WHERE id = 1", "DELETE FROM t WHERE id = 1", "^$", "2,20", "1,12; 2,20"},
		{"UPDATE t SET id = 3 WHERE id = 1", "INSERT INTO t VALUES (3, 30)", "^error 1062", "1,11; 2,20; 3,30", "2,20; 3,11"},
		{
			"UPDATE t a, t b SET a.v = b.v WHERE a.id = 1 AND b.id = 2", "UPDATE t SET v = 50 WHERE id = 2",
			"^$", "1,50; 2,50", "1,20; 2,20",
		},
	} {
		run := secondRun{statement: race.statement, underWay: race.underWay, answer: race.answer, rows: race.ifLanded}
		run.check(t)
		run.fate, run.answer, run.rows = repo.ErrUnavailable, "^$", race.ifLost
		run.check(t)
	}
}

// The list of branches lacks a commit that is under way.
func TestASecondRunReadsOnePosition(t *testing.T) {
	secondRun{
		statement: "UPDATE t SET v = (SELECT COUNT(*) FROM dolt_branches WHERE name = 'main' AND hash = hashof('main')) WHERE id = 1",
		underWay:  "UPDATE t SET v = 50 WHERE id = 2", answer: "^$", rows: "1,1; 2,50",
	}.check(t)
}

func TestAMergeBuildsOnACommitUnderWay(t *testing.T) {
	for fate, rows := range map[error]string{nil: "1,11; 2,21; 3,30", repo.ErrUnavailable: "1,11; 2,21"} {
		node := newNode(t)
		watcher := &queueWatcher{Sequencer: node.Sequencer()}
		server := serve(t, Options{Node: sequencedNode{node, watcher}})
		c := server.withTable()
		c.must("CALL dolt_branch('side')", "UPDATE `db/side`.t SET v = 11 WHERE id = 1", "UPDATE t SET v = 21 WHERE id = 2")
		wait := keepUnderWay(node, server.connect("db"), "INSERT INTO t VALUES (3, 30)", &watcher.chained, fate)
		answer := c.ask("CALL dolt_merge('side')")
		wait()
		require.Contains(t, answer, c.ask("SELECT hashof('main')"))
		c.expect("SELECT * FROM t", rows)
		c.expect("SELECT hashof('main^2') = hashof('side')", "1")
	}
}

// randomChange is mostly of rows, and may fail.
func randomChange(random *rand.Rand) string {
	changes := []string{
		"UPDATE t SET a = ? WHERE id = #", "UPDATE t SET b = ? WHERE id = #", "UPDATE t SET code = # + 10 WHERE id = #",
		"UPDATE t SET a = ? WHERE id = 1", "UPDATE t SET a = 0", "DELETE FROM t WHERE id = #", "INSERT INTO t (id) VALUES (# + 3)",
		"REPLACE INTO child VALUES (?, #)", "DELETE FROM child", "INSERT INTO bag VALUES (?)", "DELETE FROM bag LIMIT 1",
	}
	if random.IntN(6) == 0 {
		changes = []string{
			"ALTER TABLE t DROP b; ALTER TABLE t ADD b INT", "ALTER TABLE t ADD c INT", "ALTER TABLE t ADD CHECK (a < 2)",
			"ALTER TABLE t ADD UNIQUE (b)", "RENAME TABLE child TO kid; CREATE TABLE child LIKE kid", "DROP TABLE child",
			"CALL dolt_revert('HEAD')",
		}
	}
	values := strings.NewReplacer("?", fmt.Sprint(random.IntN(3)), "#", fmt.Sprint(1+random.IntN(4)))
	return values.Replace(changes[random.IntN(len(changes))])
}

func randomChanges(random *rand.Rand, most int) (statements []string) {
	for range 1 + random.IntN(most) {
		statements = append(statements, strings.Split(randomChange(random), ";")...)
	}
	return statements
}

// createForChanges makes a database that randomChange suits, and uses it.
func (c testClient) createForChanges(database string) {
	c.must("CREATE DATABASE "+database, "USE "+database,
		"CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, a INT DEFAULT 0, b INT, KEY (a))",
		"CREATE TABLE child (id INT PRIMARY KEY, t INT, FOREIGN KEY (t) REFERENCES t (id))", "CREATE TABLE bag (v INT)",
		"INSERT INTO t (id) VALUES (1), (2), (3), (4)", "INSERT INTO child VALUES (9, 1)", "INSERT INTO bag VALUES (9)")
}

func (c testClient) try(statements []string) {
	for _, statement := range statements {
		c.ask(statement)
	}
}

// changedTables gives all that randomChange can affect.
func (c testClient) changedTables() (answers []string) {
	for _, name := range []string{"t", "child", "kid", "bag"} {
		answers = append(answers, c.ask("SHOW CREATE TABLE "+name), c.ask("SELECT * FROM "+name))
	}
	return append(answers, c.ask("SELECT a, id FROM t FORCE INDEX (a) WHERE a >= 0"))
}

func TestAnOvertakenMergeEndsAsOneThatBeganLater(t *testing.T) {
	node := newNode(t)
	c, rival := serve(t, Options{Node: node}).connect(""), serve(t, Options{Node: node}).connect("")
	var merged, refused int
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 2))
		theirs, ours, meanwhile := randomChanges(random, 3), randomChanges(random, 2), randomChanges(random, 2)
		if random.IntN(4) == 0 {
			meanwhile = append([]string{[]string{
				"CALL dolt_merge('side~1')", "CALL dolt_merge('side')", "CALL dolt_cherry_pick('side')",
				"CALL dolt_reset('--hard', 'HEAD~1')", "UPDATE `db/side`.t SET a = 7 WHERE id = 4",
			}[random.IntN(5)]}, meanwhile...)
		}
		var overtaken atomic.Bool
		// A merge that did not run again has the source as it read it.
		source := "side"
		play := func(overtake func()) (ends []string) {
			c.createForChanges("db")
			// Without the empty commit, like changes within one millisecond would be one commit.
			c.must("CALL dolt_checkout('-b', 'side')", "CALL dolt_commit('--allow-empty', '-m', 'begun')")
			c.try(theirs)
			c.must("CALL dolt_tag('read')", "CALL dolt_checkout('main')")
			c.try(ours)
			rival.must("USE db")
			overtake()
			isRefused := strings.HasPrefix(c.ask("CALL dolt_merge('--no-ff', ?)", source), "error")
			if !isRefused && c.ask("SELECT hashof('HEAD^2') = hashof('read')") == "1" {
				source = "read"
			}
			node.SetFaults(repotest.Faults{})
			ends = append(c.changedTables(), c.ask("SELECT COUNT(*) FROM dolt_log"), fmt.Sprint(isRefused))
			c.must("DROP DATABASE db")
			return ends
		}
		raced := play(func() { onSubmit(node, func() { rival.try(meanwhile); overtaken.Store(true) }) })
		if !overtaken.Load() {
			continue
		}
		require.Equal(t, play(func() { rival.try(meanwhile) }), raced, "seed %d: %q, %q, %q", seed, theirs, ours, meanwhile)
		if raced[len(raced)-1] == "true" {
			refused++
		} else {
			merged++
		}
	}
	require.Greater(t, min(merged, refused), 20)
}

func TestBusyBranchesThatMergeEachOtherLoseNoRow(t *testing.T) {
	const rounds = 40
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("CALL dolt_branch('side')")
	var clients sync.WaitGroup
	for i, pair := range [][2]string{{"main", "side"}, {"side", "main"}} {
		writer, merger := server.connect("db/"+pair[0]), server.connect("db/"+pair[0])
		clients.Go(func() {
			for round := range rounds {
				assert.Empty(t, writer.ask(fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", 10+2*round+i)))
			}
		})
		clients.Go(func() {
			for range rounds / 4 {
				assert.NotRegexp(t, "^error", merger.ask("CALL dolt_merge(?)", pair[1]))
			}
		})
	}
	clients.Wait()
	c.must("CALL dolt_merge('side')")
	c.expect("SELECT COUNT(*) FROM t", fmt.Sprint(2+2*rounds))
}

func TestAMergeHasItsSourceAsItReadItUnlessThatIsLost(t *testing.T) {
	const grow = "UPDATE t SET v = 13 WHERE id = 1"
	races := []struct {
		meanwhile []string
		// value is that of the source's row in the end. It is empty if the merge fails.
		value string
	}{
		{[]string{grow}, "12"},
		{[]string{grow, "CALL dolt_commit('--amend', '-m', 'again')"}, "12"},
		{[]string{"CALL dolt_reset('--hard', 'HEAD~1')"}, "11"},
		{[]string{"CALL dolt_reset('--hard', 'HEAD~1')", grow}, "13"},
		{[]string{"USE db", "CALL dolt_branch('-D', 'side')"}, ""},
		{[]string{grow, "USE db", "CALL dolt_branch('-m', 'side', 'old')", "CALL dolt_branch('side', 'old')"}, "13"},
	}
	// The first merge is a fast-forward, the second uses the queue, and the third cannot.
	for _, way := range []struct{ ours, option string }{
		{"DO 0", ""},
		{"UPDATE t SET v = 21 WHERE id = 2", ""},
		{"UPDATE t SET v = 21 WHERE id = 2", "'--squash', "},
	} {
		node := newNode(t)
		c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
		c.must("CALL dolt_tag('start')")
		for _, race := range races {
			c.must("CALL dolt_reset('--hard', 'start')", "CALL dolt_branch('-f', 'side')", way.ours)
			rival.must("USE `db/side`", "UPDATE t SET v = 11 WHERE id = 1", "UPDATE t SET v = 12 WHERE id = 1")
			onSubmit(node, func() {
				for _, statement := range race.meanwhile {
					assert.NotRegexp(t, "^error", rival.ask(statement))
				}
			})
			answer := c.ask("CALL dolt_merge(" + way.option + "'side')")
			assert.Equal(t, race.value == "", strings.HasPrefix(answer, "error"), "%v, %v: %s", way, race, answer)
			assert.Equal(t, cmp.Or(race.value, "10"), c.ask("SELECT v FROM t WHERE id = 1"), "%v, %v", way, race)
		}
	}
}

func TestAMergeWhoseSourceHasMovedStillBuildsOnACommitUnderWay(t *testing.T) {
	node := newNode(t)
	watcher := &queueWatcher{Sequencer: node.Sequencer()}
	scripted := scriptedNode{sequencedNode{node, watcher}, make(chan func() error, 1)}
	server := serve(t, Options{Node: scripted})
	c, neighbour, rival := server.withTable(), server.connect("db"), serve(t, Options{Node: node}).connect("db")
	c.must("CALL dolt_branch('side')", "UPDATE `db/side`.t SET v = 11 WHERE id = 1", "UPDATE t SET v = 21 WHERE id = 2")
	waits := make(chan func(), 1)
	scripted.steps <- func() error {
		assert.Empty(t, rival.ask("UPDATE `db/side`.t SET v = 12 WHERE id = 1"))
		waits <- keepUnderWay(node, neighbour, "INSERT INTO t VALUES (3, 30)", &watcher.chained, nil)
		return nil
	}
	c.must("CALL dolt_merge('side')")
	(<-waits)()
	c.expect("SELECT * FROM t", "1,11; 2,21; 3,30")
}

func TestAMergeBuildsOnACommitThatGivesATableItsFirstRows(t *testing.T) {
	node := newNode(t)
	watcher := &queueWatcher{Sequencer: node.Sequencer()}
	server := serve(t, Options{Node: sequencedNode{node, watcher}})
	c := server.withTable()
	c.must("CREATE TABLE u (id INT PRIMARY KEY)", "CALL dolt_branch('side')", "INSERT INTO `db/side`.u VALUES (1)",
		"UPDATE t SET v = 21 WHERE id = 2")
	wait := keepUnderWay(node, server.connect("db"), "INSERT INTO u VALUES (2)", &watcher.chained, nil)
	c.must("CALL dolt_merge('side')")
	wait()
	c.expect("SELECT * FROM u", "1; 2")
}

// Big drafts and merges move onto commits under way before their turns, and every fifth commit then fails.
func TestBigDraftsTakeNothingFromCommitsThatFail(t *testing.T) {
	const writers, rounds, rows = 6, 4, 150
	node := newNode(t)
	server := serve(t, Options{Node: node})
	c := server.withTable()
	c.must("CREATE TABLE big (id INT PRIMARY KEY, batch INT, pad VARCHAR(1000), KEY (batch))", "INSERT INTO big VALUES (-1, -1, '')")
	var submitted atomic.Int32
	node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		if time.Sleep(time.Millisecond); len(p.Updates) == 1 && p.Updates[0].Name == "refs/heads/main" && submitted.Add(1)%5 == 0 {
			return repo.ErrUnavailable
		}
		return nil
	}})
	var landed [writers * rounds]bool
	var clients sync.WaitGroup
	for i := range writers {
		writer := server.connect("db")
		clients.Go(func() {
			for batch := i; batch < len(landed); batch += writers {
				values := make([]string, rows)
				for row := range values {
					values[row] = fmt.Sprintf("(%d, %d, REPEAT('x', 1000))", row*len(landed)+batch, batch)
				}
				insert := "INSERT INTO big VALUES " + strings.Join(values, ",")
				if i%2 == 0 {
					landed[batch] = writer.ask(insert) == ""
					continue
				}
				side := fmt.Sprint("side", i)
				assert.NotRegexp(t, "^error", writer.ask("CALL dolt_branch('-f', ?, 'main')", side))
				assert.Empty(t, writer.ask(strings.Replace(insert, "big", "`db/"+side+"`.big", 1)))
				landed[batch] = !strings.HasPrefix(writer.ask("CALL dolt_merge(?)", side), "error")
			}
		})
	}
	clients.Wait()
	want := []string{"-1,1"}
	for batch, has := range landed {
		if has {
			want = append(want, fmt.Sprint(batch, ",", rows))
		}
	}
	for _, index := range []string{"PRIMARY", "batch"} {
		c.expect("SELECT batch, COUNT(*) FROM big FORCE INDEX ("+index+") WHERE batch > -2 GROUP BY batch ORDER BY batch", strings.Join(want, "; "))
	}
}
