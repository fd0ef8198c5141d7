package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

const (
	owners, accountsEach, openingBalance = 8, 3, 20
	bankTotal                            = owners * accountsEach * openingBalance
	counters                             = 3
	// tellerPause is the time between two writes of one teller.
	tellerPause = 150 * time.Millisecond
)

// bank is one branch that many clients write to at once, through all voters.
type bank struct {
	run      *Run
	database string
	// opened is what a read needs to see the bank at all.
	opened checker.Read
	// A counter is at least the number of confirmed counts, and at most the number that were not refused.
	least, most [counters]atomic.Int64
	tickets     tickets
}

func (r *Run) startBank(ctx context.Context) error {
	b := &bank{run: r, database: r.Database() + "_bank", tickets: newTickets()}
	var accounts []string
	for id := range owners * accountsEach {
		accounts = append(accounts, fmt.Sprintf("(%d, %d, %d)", id, id/accountsEach, openingBalance))
	}
	at, err := r.prepare(ctx, b.database,
		"CREATE TABLE accounts (id INT PRIMARY KEY, owner INT NOT NULL, balance INT NOT NULL, KEY (owner))",
		"CREATE TABLE counters (id INT PRIMARY KEY, n BIGINT NOT NULL)",
		"CREATE TABLE tickets (id BIGINT AUTO_INCREMENT PRIMARY KEY, token BIGINT NOT NULL)",
		"CREATE VIEW wealth AS SELECT owner, SUM(balance) AS total FROM accounts GROUP BY owner",
		"CREATE TABLE routes (id INT PRIMARY KEY)",
		"CREATE TABLE stops (id INT PRIMARY KEY, route INT NOT NULL, "+
			"FOREIGN KEY (route) REFERENCES routes (id) ON DELETE CASCADE)",
		"CREATE TABLE claims (id BIGINT PRIMARY KEY, tile INT NOT NULL, KEY (tile))",
		"CREATE TABLE retries (id INT PRIMARY KEY, n BIGINT NOT NULL)",
		"INSERT INTO accounts VALUES "+strings.Join(accounts, ", "),
		"INSERT INTO counters VALUES (0, 0), (1, 0), (2, 0)",
		"INSERT INTO retries VALUES (0, 0)",
		"CALL dolt_branch('"+sideBranch+"')")
	if err != nil {
		return err
	}
	b.opened = after(at)
	jobs := []func(context.Context, *node, *rand.Rand){b.count, b.transfer, b.transfer, b.issue}
	for i := range r.opts.Tellers {
		random := r.random(-100 - i)
		r.keep(tellerPause, func(ctx context.Context) {
			jobs[random.IntN(len(jobs))](ctx, r.pickWriter(random), random)
		})
	}
	for i := range 1 + r.opts.Tellers/3 {
		random := r.random(-1000 - i)
		r.keep(tellerPause, func(ctx context.Context) { b.editRoute(ctx, r.pickWriter(random), random) })
	}
	for i := range 1 + r.opts.Tellers/4 {
		random := r.random(-10_000 - i)
		r.keep(tellerPause, func(ctx context.Context) {
			_ = b.checkAccounts(ctx, r.pickNode(random))
			_ = b.checkCounters(ctx, r.pickNode(random))
			_ = b.checkRoutes(ctx, r.pickNode(random))
		})
	}
	random := r.random(-4)
	r.keep(time.Second, func(ctx context.Context) { b.chooseDefault(ctx, random) })
	bots := r.random(-9)
	r.keep(2*tellerPause, func(ctx context.Context) {
		b.claimTile(ctx, bots)
		b.sendTwice(ctx, bots)
	})
	copied, roaming := &bankCopy{bank: b}, r.random(-6)
	r.keep(tellerPause, func(ctx context.Context) { copied.advance(ctx, r.pickNode(roaming), r.pickNode(roaming)) })
	r.lastChecks = append(r.lastChecks, b.checkAccounts, b.checkCounters, b.checkTickets, b.checkRoutes, b.checkClaims)
	return nil
}

// sql fills in a statement, in which @ stands before the name of a table on the main branch.
func (b *bank) sql(format string, args ...any) string {
	return strings.ReplaceAll(fmt.Sprintf(format, args...), "@", b.at(mainBranch)+".")
}

func (b *bank) at(branch string) string { return "`" + b.database + "/" + branch + "`" }

func (b *bank) inspection(name string, promise checker.Promise, freshness checker.Read) inspection {
	return inspection{name: name, promise: promise, subject: b.database, freshness: freshness}
}

// count adds one to a counter, outside a transaction, where it must never clash.
func (b *bank) count(ctx context.Context, writer *node, random *rand.Rand) {
	id := random.IntN(counters)
	b.most[id].Add(1)
	outcome, _, err := writer.send(ctx, callTimeout,
		statement(b.sql("UPDATE @counters SET n = n + 1 WHERE id = %d", id)))
	switch outcome {
	case checker.OK:
		b.least[id].Add(1)
	case checker.Unknown:
	default:
		b.most[id].Add(-1)
	}
	if outcome == checker.OK || errorCode(err) == codeClash {
		b.run.note(writer, b.inspection("add one", checker.Queued, checker.Read{}), err)
	}
}

func (b *bank) checkCounters(ctx context.Context, n *node) error {
	what := b.inspection("counters", checker.Queued, checker.Read{Latest: true})
	return b.run.inspect(ctx, n, what, func(s *session) error {
		for id := range counters {
			var got int64
			least := b.least[id].Load()
			if err := s.scan(b.sql("SELECT n FROM @counters WHERE id = %d", id), &got); err != nil {
				return err
			}
			if most := b.most[id].Load(); got < least || got > most {
				return fmt.Errorf("%w: counter %d is %d, not from %d to %d", errWrong, id, got, least, most)
			}
		}
		return nil
	})
}

// transfer moves all that an owner has out of one of their accounts, which may be overdrawn by it. Two such transfers
// write different rows, so only a lock keeps them from overdrawing the owner.
func (b *bank) transfer(ctx context.Context, writer *node, random *rand.Rand) {
	from, to := random.IntN(owners*accountsEach), random.IntN(owners*accountsEach)
	owner, think := from/accountsEach, time.Duration(random.IntN(30))*time.Millisecond
	throughView := b.sql("SELECT total FROM @wealth WHERE owner = %d", owner)
	level, read := "REPEATABLE READ", b.sql("SELECT SUM(balance) FROM @accounts WHERE owner = %d FOR UPDATE", owner)
	switch random.IntN(4) {
	case 0:
		level, read = "SERIALIZABLE", throughView
	case 1:
		level = "READ COMMITTED"
	}
	outcome, _, err := writer.send(ctx, callTimeout, func(s *session) error {
		if err := s.exec("SET TRANSACTION ISOLATION LEVEL " + level); err != nil {
			return err
		}
		if _, err := s.begin(); err != nil {
			return err
		}
		var wealth, left int
		if err := s.scan(read, &wealth); err != nil {
			return err
		}
		sleep(ctx, think)
		if err := s.exec(b.sql("UPDATE @accounts SET balance = balance - %d WHERE id = %d", wealth, from)); err != nil {
			return err
		}
		if err := s.scan(throughView, &left); err != nil {
			return err
		}
		if wealth < 0 || left != 0 {
			return fmt.Errorf("%w: under %s, owner %d had %d, and has %d without it", errWrong, level, owner, wealth,
				left)
		}
		return s.execAll(b.sql("UPDATE @accounts SET balance = balance + %d WHERE id = %d", wealth, to), "COMMIT")
	})
	if outcome == checker.OK || errors.Is(err, errWrong) {
		b.run.note(writer, b.inspection("transfer", checker.Locks, checker.Read{}), err)
	}
}

// checkAccounts reads a view and its table in one transaction, a moment apart.
func (b *bank) checkAccounts(ctx context.Context, n *node) error {
	return b.run.inspect(ctx, n, b.inspection("accounts", checker.Snapshots, b.opened), func(s *session) error {
		if _, err := s.begin(); err != nil {
			return err
		}
		var total, poorest, byTable, byView int
		if err := s.scan(b.sql("SELECT SUM(balance * owner) FROM @accounts"), &byTable); err != nil {
			return err
		}
		sleep(ctx, 50*time.Millisecond)
		err := s.scan(b.sql("SELECT SUM(total), MIN(total), SUM(total * owner) FROM @wealth"), &total, &poorest,
			&byView)
		if err != nil {
			return err
		}
		return wrongUnless(total == bankTotal && poorest >= 0 && byTable == byView,
			"the total is %d of %d, the poorest has %d, and the table weighs %d and the view %d", total, bankTotal,
			poorest, byTable, byView)
	})
}

// chooseDefault changes the default branch, and asks some node. An unanswered change could land after the next one, so
// it is given time to.
func (b *bank) chooseDefault(ctx context.Context, random *rand.Rand) {
	want, n := []string{mainBranch, sideBranch}[random.IntN(2)], b.run.pickNode(random)
	call := "CALL " + b.database + ".relaychain_default_branch("
	outcome, _, _ := b.run.pickWriter(random).send(ctx, callTimeout, statement(call+"'"+want+"')"))
	if outcome == checker.Unknown {
		sleep(ctx, 2*callTimeout)
	}
	if outcome != checker.OK {
		return
	}
	what := b.inspection("default branch", checker.DefaultBranch, checker.Read{Latest: true})
	_ = b.run.inspect(ctx, n, what, func(s *session) error {
		var got string
		if err := s.scan(call+")", &got); err != nil {
			return err
		}
		return wrongUnless(got == want, "the default is %s, not %s", got, want)
	})
}
