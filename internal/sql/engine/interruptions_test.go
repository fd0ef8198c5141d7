package engine

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
)

// fuse is a context that ends when it has been looked at from a number of places.
type fuse struct {
	context.Context
	cancel context.CancelFunc
	looks  *atomic.Int64
	places *sync.Map
}

func (f fuse) burn() {
	var place [12]uintptr
	runtime.Callers(0, place[:])
	if _, again := f.places.LoadOrStore(place, true); !again && f.looks.Add(-1) < 0 {
		f.cancel()
	}
}

func (f fuse) Err() error {
	f.burn()
	return f.Context.Err()
}

func (f fuse) Done() <-chan struct{} {
	f.burn()
	return f.Context.Done()
}

// interrupt runs a statement that may look at its context so many times before that ends.
func (im *importer) interrupt(query string, looks int64) (told string, reached bool) {
	var left atomic.Int64
	left.Store(looks)
	im.interpose = func(ctx context.Context) context.Context {
		ctx, cancel := context.WithCancel(ctx)
		return fuse{ctx, cancel, &left, new(sync.Map)}
	}
	defer func() { im.interpose = nil }()
	told = im.ask(query, nil)
	return told, left.Load() < 0
}

// sessionState is all that decides what a session's later statements do.
type sessionState struct {
	explicit, autocommit, tableLocks, readLock bool
	traits                                     traits
	savepoints, prepared                       int
	variables, seen, saved                     string
}

// state uses up a SET TRANSACTION.
func (im *importer) state() sessionState {
	state := sessionState{
		autocommit: im.settings.autocommit, tableLocks: im.locks != nil, readLock: im.witness.offered.lock != nil,
		traits: im.traits, prepared: len(im.prepared.named),
	}
	if im.tx != nil {
		state.explicit, state.savepoints = im.tx.explicit, len(im.tx.savepoints)
	}
	other := importer{t: im.t, Session: im.engine.NewSession(Client{ID: 1, Rights: access.Fixed("root", access.Admin)})}
	defer other.Close()
	state.variables = im.ask("SELECT @a, @@sql_mode, DATABASE(), active_branch(), RELEASE_ALL_LOCKS()", nil)
	state.seen, state.saved = im.ask("SELECT * FROM db.t", nil), other.ask("SELECT * FROM db.t", nil)
	return state
}

func TestAnInterruptedStatementLeavesItsSessionAsItWas(t *testing.T) {
	const write = "INSERT INTO t VALUES (2, 20)"
	preludes := []string{
		"DO 0", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN; SAVEPOINT p; " + write, "SET autocommit = 0; " + write,
		"LOCK TABLES t WRITE", "FLUSH TABLES WITH READ LOCK",
	}
	// These end what went before, as a step of its own.
	committing := []string{
		"BEGIN", "START TRANSACTION READ ONLY", "START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ",
		"LOCK TABLES t WRITE", "FLUSH TABLES WITH READ LOCK", "ALTER TABLE t ADD w INT", "TRUNCATE t",
		"CALL dolt_checkout('-b', 'new')",
	}
	others := []string{
		"COMMIT", "COMMIT AND CHAIN", "ROLLBACK", "ROLLBACK AND CHAIN", "UNLOCK TABLES", "SAVEPOINT q", "ROLLBACK TO p",
		"RELEASE SAVEPOINT p", "SET autocommit = 0", "SET autocommit = 1", "SET TRANSACTION READ ONLY",
		"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET sql_mode = '', @a = (SELECT MAX(v) FROM t)",
		"SELECT MAX(v) INTO @a FROM t", "USE `db/side`", "CALL dolt_checkout('side')", "PREPARE s FROM 'SELECT v FROM t'",
		"EXECUTE starts", "DEALLOCATE PREPARE starts", "SELECT GET_LOCK('a', 1)", "SELECT GET_LOCK(v, 0) FROM t",
		"UPDATE t SET v = 0 WHERE GET_LOCK('a', 0)", "DELETE FROM t WHERE RELEASE_LOCK('held')", "INSERT INTO t VALUES (3, 30)",
		"LOAD DATA LOCAL INFILE 'rows' INTO TABLE t", "CALL dolt_commit('-m', 'done')",
	}
	for _, prelude := range preludes {
		for i, statement := range append(committing, others...) {
			t.Run(prelude+"; "+statement, func(t *testing.T) {
				start := func() *importer {
					im := newImporter(t)
					im.file = "4\t40\n"
					im.must("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 10)",
						"CALL dolt_branch('side')", "PREPARE starts FROM 'BEGIN'", "DO GET_LOCK('held', 0)")
					im.must(strings.Split(prelude, "; ")...)
					return im
				}
				checkInterruptions(t, start, statement, i < len(committing))
			})
		}
	}
}

func checkInterruptions(t *testing.T, start func() *importer, statement string, commitsFirst bool) {
	before, undisturbed := start().state(), start()
	answer := undisturbed.ask(statement, nil)
	after := undisturbed.state()
	for looks := int64(0); ; looks++ {
		im := start()
		told, reached := im.interrupt(statement, looks)
		if !reached {
			return
		}
		got, want := im.state(), before
		switch {
		case !strings.HasPrefix(told, "error"), told == answer:
			want = after
		case strings.Contains(told, "the transaction was rolled back"):
			require.Equal(t, before.saved, got.saved, "after %d looks: %s", looks, told)
			continue
		case commitsFirst:
			want.explicit, want.tableLocks = want.explicit && got.explicit, want.tableLocks && got.tableLocks
			if strings.Contains(told, "the open transaction was committed") {
				want.saved, want.savepoints = want.seen, 0
			}
			if !strings.HasPrefix(statement, "BEGIN") && !strings.HasPrefix(statement, "START") {
				want.traits = got.traits // it was the next transaction
			}
		}
		require.Equal(t, want, got, "after %d looks: %s", looks, told)
	}
}
