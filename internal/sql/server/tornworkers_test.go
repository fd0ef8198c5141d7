package server

import (
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

const globalLock, tableLock = "FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ"

// answersInDump has a worker begin and read after a write that followed the lock, under which the sum was 30 and is now 0.
func answersInDump(here testServer, worker func() testClient, lock, begin, end string) string {
	holder := here.withTable()
	holder.must(lock, sumOfT)
	here.connectOtherProgram().must("UPDATE t SET v = 0")
	w := worker()
	return w.ask(begin) + w.ask(sumOfT) + holder.ask(end) + w.ask("COMMIT")
}

func TestAWorkerInAnotherProcessReadsThePositionOfTheLockOrIsRefused(t *testing.T) {
	for _, dump := range []struct{ lock, begin string }{{globalLock, "BEGIN"}, {globalLock, snapshot}, {tableLock, snapshot}} {
		server := serve(t, Options{Node: newNode(t)})
		assert.Regexp(t, "^error 1297", answersInDump(server, server.connectOtherProgram, dump.lock, dump.begin, "UNLOCK TABLES"), dump)
	}
}

// The same bytes are those of mysqldump beside an application.
func TestAWorkerThatLooksLikeAnyReaderReadsThePositionOfTheLock(t *testing.T) {
	for name, dump := range map[string]struct{ user, lock, begin string }{
		"of another account":                     {"other", globalLock, snapshot},
		"of another account, under a table lock": {"other", tableLock, snapshot},
		"with no snapshot, under a table lock":   {"root", tableLock, "BEGIN"},
	} {
		t.Run(name, func(t *testing.T) {
			server := serve(t, Options{Node: newNode(t)})
			answers := answersInDump(server, func() testClient {
				worker, err := server.dial(func(c *mysql.Config) { c.User, c.DBName = dump.user, "db" })
				require.NoError(t, err)
				return worker
			}, dump.lock, dump.begin, "UNLOCK TABLES")
			knownbug.Open(t, "parallel-dump-still-torn", `"0"`, func(t require.TestingT) { require.Regexp(t, "^30$|error", answers) })
		})
	}
}

// These are the workers on another node that no roll call catches. They are answered as any reader is.
func TestAReadLockDoesNotCoverOtherNodes(t *testing.T) {
	const unlock, disconnect = "UNLOCK TABLES", "COMMIT RELEASE"
	for name, dump := range map[string]struct {
		lock, begin, end         string
		isOtherProcess, isCutOff bool
	}{
		"of another process":                 {globalLock, snapshot, unlock, true, false},
		"if the holder disconnects":          {globalLock, "BEGIN", disconnect, false, false},
		"under a table lock":                 {tableLock, "BEGIN", unlock, false, false},
		"cut off, under a table lock":        {tableLock, snapshot, unlock, false, true},
		"cut off, if the holder disconnects": {globalLock, snapshot, disconnect, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			node := newNode(t)
			here, there := serve(t, Options{Node: node}), serve(t, Options{Node: node})
			if dump.isCutOff {
				there = serve(t, Options{Node: cutOffNode{node}})
			}
			worker := func() testClient { return there.connect("db") }
			if dump.isOtherProcess {
				worker = there.connectOtherProgram
			}
			assert.Equal(t, "0", answersInDump(here, worker, dump.lock, dump.begin, dump.end))
		})
	}
}
