package server

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

func nested(levels int, form, innermost string) string {
	for range levels {
		innermost = strings.ReplaceAll(form, "@", innermost)
	}
	return innermost
}

// killed runs a statement that would take hours, and returns its answer to KILL QUERY.
func killed(server testServer, database, query string) string {
	c, killer := server.connect(database), server.connect("")
	id, answer := c.ask("SELECT CONNECTION_ID()"), make(chan string, 1)
	go func() { answer <- c.ask(query) }()
	awaitListed(killer, id)
	killer.must("KILL QUERY " + id)
	return <-answer
}

func awaitListed(c testClient, id string) {
	eventually(c.t.(*testing.T), func() bool {
		return c.ask("SELECT command FROM information_schema.processlist WHERE id = "+id) == "Query"
	})
}

func TestLongWorkEndsWithItsStatement(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("CREATE TABLE n (i INT PRIMARY KEY)",
		"INSERT INTO n WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 500) SELECT i FROM r",
		"CREATE TABLE big (b LONGTEXT)", "INSERT INTO big VALUES (REPEAT('a', 20000000))",
		"SET max_execution_time = 1000")
	for _, query := range []string{
		"SELECT i FROM n, big ORDER BY SHA2(b, 512), i",
		"SELECT REPEAT('a', 2000000) LIKE CONCAT('%', REPEAT('a', 1000000), 'b')",
		"SELECT b REGEXP CONCAT(REPEAT('a?', 5000), 'b') FROM big",
		"SELECT JSON_OVERLAPS(CONCAT('[', REPEAT('1,', 300000), '1]'), CONCAT('[', REPEAT('2,', 300000), '2]'))",
	} {
		c.refused(query, 3024, "")
		require.Contains(t, killed(server, "db", query), "error 1317", query)
	}
	c.must("SET max_execution_time = 0")
	c.refused("SELECT REGEXP_INSTR(b, CONCAT(REPEAT('a?', 5000), 'b')) FROM big", 3699, "too long")
}

func TestNestingDoesNotDoubleTheWork(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.expect("SELECT "+nested(60, "NULLIF(@, 2)", "id")+" FROM t", "1; NULL")
	c.expect(nested(15, "SELECT (SELECT id FROM (@) q) id", "SELECT id FROM t WHERE id = 1"), "1")
	c.expect(nested(15, "SELECT (SELECT MAX(id) FROM (@) q) + 1 AS id FROM t", "SELECT id FROM t"), "17; 17")
	c.expect("SELECT (SELECT MAX(v) FROM t) AS most, (SELECT (SELECT most - 1)) FROM t WHERE id = 1", "20,19")
	c.expect("SELECT REPEAT('a', 200) LIKE '"+strings.Repeat("%a", 30)+"b'", "0")
}

func TestALongLookupIsListedAndKilled(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("CREATE TABLE wide (id INT PRIMARY KEY, v VARCHAR(1000))", "INSERT INTO wide WITH RECURSIVE r (n) AS "+
		"(SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 49) SELECT a.n * 50 + b.n, REPEAT('x', 1000) FROM r a, r b")
	raw, _ := server.dialRaw(t, utf8mb4Collation)
	id, direct := raw.query("SELECT CONCAT(CONNECTION_ID())")[1:], server.Stats().Direct

	// The socket's buffers take only a part of the 60 MB until the client reads.
	raw.write(0, fmt.Sprintf("%cSELECT %s FROM wide", mysql.ComQuery, timesOver(24, "v")))
	awaitListed(c, id)
	c.must("KILL QUERY " + id)
	for packet := ""; !strings.HasPrefix(packet, "error"); {
		if packet = raw.read(); strings.HasPrefix(packet, "error") {
			require.Equal(t, "error 1317 70100", packet)
		}
	}
	require.Equal(t, direct+1, server.Stats().Direct)
	require.Equal(t, "\x0210", raw.query("SELECT v FROM t WHERE id = 1"))
}

// deafNode holds each read until it is let go, whatever becomes of the statement.
type deafNode struct {
	repo.Node
	entered, letGo chan struct{}
}

func (n deafNode) Read(context.Context, repo.Need) (repo.View, error) {
	n.entered <- struct{}{}
	<-n.letGo
	return nil, repo.ErrUnavailable
}

func TestAShutdownLeavesBehindWhatCannotBeStopped(t *testing.T) {
	node := deafNode{newNode(t), make(chan struct{}, 100), make(chan struct{})}
	server := serve(t, Options{Node: node})
	defer close(node.letGo)
	c, answer := server.connect(""), make(chan string, 1)
	go func() { answer <- c.ask("SHOW DATABASES") }()
	<-node.entered
	outOfTime, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, server.Shutdown(outOfTime), context.Canceled)
	require.Contains(t, <-answer, "error")
}

func TestALoopThatEvaluatesNothingCanBeKilled(t *testing.T) {
	server := serveStore(t, "testdata/loops")
	c, other := server.connect("atlas"), server.connect("atlas")
	id, answer := c.ask("SELECT CONNECTION_ID()"), make(chan string, 1)
	for _, name := range []string{"iterates", "idles"} {
		go func() { answer <- c.ask("CALL " + name + "()") }()
		eventually(t, func() bool { return other.ask("SELECT IS_FREE_LOCK('"+name+"')") == "0" })
		other.must("KILL QUERY " + id)
		require.Contains(t, <-answer, "error 1317", name)
	}
	c.expect("CALL adds_odd()", "25")
}

// The statement ends in a syntax error, so it can be killed only while it is parsed.
func TestAKillReachesAStatementThatIsBeingParsed(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	victim, killer := server.withTable(), server.connect("db")
	id, statement := victim.ask("SELECT CONNECTION_ID()"), "SELECT 1 IN ("+strings.Repeat("1 + 1, ", 30_000)+")"
	var answer string
	for try := 0; try < 50 && !strings.Contains(answer, "1317"); try++ {
		answered := make(chan string, 1)
		go func() { answered <- victim.ask(statement) }()
		for len(answered) == 0 {
			killer.must("KILL QUERY " + id)
		}
		answer = <-answered
	}
	assert.Contains(t, answer, "1317")
	assert.Equal(t, "1", victim.ask("SELECT 1"))
}

func TestAKillThatComesWhileItIsParsedLeavesNoTransactionOpenAtItsEnd(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	victim, killer := server.withTable(), server.connect("db")
	id, slowToParse := victim.ask("SELECT CONNECTION_ID()"), strings.Repeat(" ", 1<<20)
	for range 10 {
		for _, end := range []string{"ROLLBACK", "COMMIT"} {
			victim.must("DELETE FROM t", "BEGIN", "INSERT INTO t VALUES (3, 30)")
			answered := make(chan string, 1)
			go func() { answered <- victim.ask(end + slowToParse + "WORK") }()
			for len(answered) == 0 {
				killer.must("KILL QUERY " + id)
			}
			if answer := <-answered; end == "ROLLBACK" || answer != "" {
				victim.must("BEGIN", "COMMIT")
				require.Empty(t, killer.ask("SELECT id FROM t"), "%s: %s", end, answer)
			}
		}
	}
}
