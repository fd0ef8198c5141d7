package drive

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Passage is how one transaction reached the replicas.
type Passage struct {
	*workload.Transaction
	// Position is where the log has it, if there are replicas to wait for that.
	Position uint64
	// Late is how long after it was due it began. The times that count from Committed include that.
	Late time.Duration
	// Writing is how long its statements took, before COMMIT.
	Writing time.Duration
	// Committed is when COMMIT was sent, less any time by which the transaction started late.
	Committed time.Time
	// The rest count from then: until the primary confirmed it, and until the last replica showed its position,
	// gave the right rows, and had all its data. Of one row, only Confirmed and Readable are timed.
	Confirmed, Shown, Readable, Whole time.Duration
	// AllRead takes the place of Shown and Whole if there is a ReadBack. One replica gives that, each in turn.
	AllRead time.Duration
	// ReadAt is when each of the target's replicas gave the right rows. The latest is Readable.
	ReadAt []time.Duration

	number      int
	mu          sync.Mutex
	done        chan struct{}
	confirmedAt time.Time
}

// Lag runs from when the transaction was due until the last replica gave its rows, or without one until it was confirmed.
func (p *Passage) Lag() time.Duration { return p.Writing + cmp.Or(p.Readable, p.Confirmed) }

// Transactor runs transactions, and follows each to every replica.
type Transactor struct {
	target  Target
	atlas   mapdata.Atlas
	writers pool
	probers []pool
}

// probersEach is how many transactions may be read at once on one replica, so that a cold one holds up no other.
const probersEach = 8

// NewTransactor must be followed by Close.
func NewTransactor(target Target, atlas mapdata.Atlas, writers int) *Transactor {
	x := &Transactor{target: target, atlas: atlas}
	x.writers = newPool(writers, func() *conn {
		c := target.writer()
		c.uploads = true
		return c
	})
	for _, server := range target.Replicas {
		x.probers = append(x.probers, newPool(probersEach, func() *conn { return target.reader(server) }))
	}
	return x
}

// Close ends the sessions. No Play may be running.
func (x *Transactor) Close() {
	for _, p := range append(x.probers, x.writers) {
		for range cap(p) {
			(<-p).close()
		}
	}
}

// Connect opens the sessions ahead of time. They last as long as ctx.
func (x *Transactor) Connect(ctx context.Context) error {
	var all errgroup.Group
	for _, p := range append(x.probers, x.writers) {
		all.Go(func() (err error) {
			for i := 0; i < cap(p) && err == nil; i++ {
				err = p.with(func(c *conn) error { return c.open(ctx) })
			}
			return err
		})
	}
	return all.Wait()
}

// Play starts the transactions' clock, and returns once all replicas have them all. It is safe for concurrent use.
func (x *Transactor) Play(ctx context.Context, transactions []*workload.Transaction) ([]*Passage, error) {
	start, passages := time.Now(), make([]*Passage, len(transactions))
	byPlan := map[*workload.Transaction]*Passage{}
	for i, t := range transactions {
		passages[i] = &Passage{Transaction: t, ReadAt: make([]time.Duration, len(x.probers)), number: i, done: make(chan struct{})}
		byPlan[t] = passages[i]
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range passages {
		group.Go(func() error {
			due := start.Add(p.At)
			if earlier := byPlan[p.After]; earlier != nil {
				if err := parallel.Await(ctx, earlier.done); err != nil {
					return err
				}
				if earlier.confirmedAt.After(due) {
					due = earlier.confirmedAt
				}
			}
			if !parallel.Sleep(ctx, time.Until(due)) {
				return ctx.Err()
			}
			return x.carry(ctx, p, due)
		})
	}
	return passages, group.Wait()
}

func (x *Transactor) carry(ctx context.Context, p *Passage, due time.Time) error {
	p.Sent.Store(true)
	err := x.writers.with(func(c *conn) (err error) {
		p.Position, err = x.commit(ctx, c, p, due)
		return err
	})
	if err != nil {
		return err
	}
	close(p.done)
	group, ctx := errgroup.WithContext(ctx)
	for replica := range x.probers {
		group.Go(func() error { return x.follow(ctx, replica, p) })
	}
	err = group.Wait()
	p.Everywhere.Store(err == nil)
	return err
}

// commit repeats a transaction that fails, which is harmless: it writes the same rows again.
func (x *Transactor) commit(ctx context.Context, c *conn, p *Passage, due time.Time) (position uint64, err error) {
	const attempts = 5
	for range attempts {
		if position, err = x.attempt(ctx, c, p, due); err == nil || ctx.Err() != nil {
			break
		}
		x.target.Found.failures.add(err)
		c.failOver()
		parallel.Sleep(ctx, silence/attempts)
	}
	return position, err
}

func (x *Transactor) attempt(ctx context.Context, c *conn, p *Passage, due time.Time) (uint64, error) {
	if err := c.use(ctx, p.Branch); err != nil {
		return 0, err
	}
	write := func() error {
		if p.Insert.Count > 0 {
			rows := x.atlas.Span(mapdata.Roads, p.Insert.First, p.Insert.Count)
			if err := c.upload(ctx, rows, mapdata.Roads.String()); err != nil {
				return err
			}
		}
		return c.exec(ctx, p.Statements...)
	}
	// One statement for one row, or a merge, commits by itself.
	finish := write
	p.Late = time.Since(due)
	if p.Rows > 1 || len(p.Statements) > 1 {
		began := time.Now()
		if err := c.exec(ctx, "BEGIN"); err != nil {
			return 0, err
		}
		if err := write(); err != nil {
			return 0, err
		}
		p.Writing, finish = time.Since(began), func() error { return c.exec(ctx, "COMMIT") }
	}
	p.Committed = due.Add(p.Writing)
	if err := finish(); err != nil {
		return 0, err
	}
	p.confirmedAt = time.Now()
	p.Confirmed = p.confirmedAt.Sub(p.Committed)
	ask := x.target.Ordinary.lastWrite()
	if len(x.probers) == 0 || ask == "" {
		return 0, nil
	}
	return number(c.query(ctx, ask))
}

// use moves the session to a branch, unless it is there.
func (c *conn) use(ctx context.Context, branch string) error {
	database := workload.Database + "/" + branch
	if c.database == database || c.target.Ordinary != "" {
		return nil
	}
	c.database = database
	return c.exec(ctx, "USE `"+database+"`")
}

func (x *Transactor) follow(ctx context.Context, replica int, p *Passage) error {
	ordinary, qualifier := x.target.Ordinary, x.target.qualifier(p.Branch)
	read := func(c *conn, statement string) (answer []byte, err error) {
		if ordinary == PostgreSQL {
			return c.poll(ctx, statement, func(answer []byte) bool { return p.Proof.Check(answer) == nil })
		}
		err = persist(ctx, func() (err error) {
			answer, err = c.query(ctx, ordinary.waitFor(p.Position)+statement)
			return err
		})
		return answer, err
	}
	inStages := p.Rows != 1 && p.ReadBack == nil
	err := x.probers[replica].with(func(c *conn) error {
		if inStages && ordinary == "" {
			if _, err := read(c, "SELECT relaychain_position()"); err != nil {
				return err
			}
			p.mark(&p.Shown)
		}
		answer, err := read(c, p.Proof.SQL(qualifier))
		if err != nil {
			return err
		}
		p.ReadAt[replica] = p.mark(&p.Readable)
		c.note(p.Proof.Check(answer))
		if p.number%len(x.probers) != replica {
			return nil
		}
		for _, rows := range p.ReadBack {
			if answer, err = c.query(ctx, rows.SQL(qualifier)); err != nil {
				return err
			}
			p.mark(&p.AllRead)
			c.note(rows.Check(answer))
		}
		return nil
	})
	if err != nil || !inStages {
		return err
	}
	defer p.mark(&p.Whole)
	return x.target.AwaitWhole(ctx, x.target.Replicas[replica], p.Position)
}

// qualifier names a branch before a table, if the database has branches.
func (t Target) qualifier(branch string) string {
	if t.Ordinary != "" {
		return ""
	}
	return "`" + workload.Database + "/" + branch + "`."
}

// Review checks the rows of up to a thousand transactions, evenly spread, on replicas that have caught up.
func (t Target) Review(ctx context.Context, transactions []*workload.Transaction) error {
	return t.onReplicas(ctx, func(ctx context.Context, c *conn, _ int) error {
		for i := len(transactions) - 1; i >= 0; i -= 1 + len(transactions)/1000 {
			answer, err := c.query(ctx, transactions[i].Proof.SQL(t.qualifier(transactions[i].Branch)))
			if err != nil {
				return err
			}
			c.note(transactions[i].Proof.Check(answer))
		}
		return nil
	})
}

// mark notes that one more replica has reached a stage just now.
func (p *Passage) mark(stage *time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	*stage = time.Since(p.Committed)
	return *stage
}

// pool holds the sessions that are free.
type pool chan *conn

func newPool(size int, connect func() *conn) pool {
	p := make(pool, size)
	for range size {
		p <- connect()
	}
	return p
}

func (p pool) with(do func(*conn) error) error {
	c := <-p
	defer func() { p <- c }()
	return do(c)
}
