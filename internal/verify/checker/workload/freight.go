package workload

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

const (
	// freightTimeout leaves time for the largest commit on a capped link.
	freightTimeout = time.Minute
	// freightRate is the bytes a second, for all nodes together, that the pause after a commit allows for.
	freightRate = 200 << 20
	// freightReaders is how many nodes are asked for a commit as soon as it is answered.
	freightReaders = 3
)

// freightSizes has one row, the sizes at which a commit starts to travel differently, and some between them.
var freightSizes = []int{1, 20 << 10, 256 << 10, 1 << 20, 4 << 20, 12 << 20, 32 << 20}

// freight is a branch whose one table is rewritten by every commit. A commit either loads new rows, which do not
// compress, or stamps all the rows, which makes a short stream of many chunks. So a read must find one load and one
// stamp.
type freight struct {
	run     *Run
	branch  string
	largest int

	mu sync.Mutex
	// sent has the commits that were not refused, by their stamps.
	sent map[checker.Token]consignment
	// confirmed is the stamp of the last confirmed commit, and seenBy is what a read needs to see it.
	confirmed checker.Token
	seenBy    checker.Read
}

// consignment is what a commit sent. Only a load has rows.
type consignment struct {
	rows, checksum int64
	// unanswered commits may land after later ones.
	unanswered bool
}

// startFreight has two branches written at once, so that small shipments wait behind large ones.
func (r *Run) startFreight(ctx context.Context) error {
	database := r.Database() + "_freight"
	at, err := r.prepare(ctx, database,
		"CREATE TABLE goods (id INT PRIMARY KEY, batch INT NOT NULL, stamp INT NOT NULL, body LONGTEXT NOT NULL)",
		"CALL dolt_branch('heavy')", "CALL dolt_branch('light')")
	if err != nil {
		return err
	}
	for i, branch := range []string{"heavy", "light"} {
		f := &freight{
			run: r, branch: "`" + database + "/" + branch + "`", largest: r.opts.LargestCommit >> (3 * i),
			sent: map[checker.Token]consignment{}, seenBy: after(at),
		}
		writer, reader := r.random(-10-i), r.random(-20-i)
		r.keep(300*time.Millisecond, func(ctx context.Context) { f.ship(ctx, writer) })
		r.keep(500*time.Millisecond, func(ctx context.Context) { _ = f.check(ctx, r.pickNode(reader), "any commit") })
		r.lastChecks = append(r.lastChecks, func(ctx context.Context, n *node) error {
			return f.check(ctx, n, "last commit")
		})
	}
	return nil
}

// ship loads rows, and now and then stamps them.
func (f *freight) ship(ctx context.Context, random *rand.Rand) {
	sizes := slices.DeleteFunc(slices.Clone(freightSizes), func(size int) bool { return size > f.largest })
	mark := sizes[random.IntN(len(sizes))]
	size, stamp := min(mark*3/4+random.IntN(mark/2+1), f.largest), checker.Token(f.run.token.Add(1))
	file, goods := makeGoods(stamp, size, random)
	f.commit(ctx, random, fmt.Sprintf("load of about %d KiB", mark>>10), stamp, goods, func(s *session) error {
		return f.load(s, stamp, file)
	})
	if random.IntN(2) == 0 {
		stamp := checker.Token(f.run.token.Add(1))
		f.commit(ctx, random, "stamp", stamp, consignment{},
			statement(fmt.Sprint("UPDATE ", f.branch, ".goods SET stamp = ", stamp)))
	}
	sleep(ctx, time.Duration(size*len(*f.run.nodes.Load()))*time.Microsecond*1e6/freightRate)
}

// makeGoods returns a file of about that size. Its values lie in their rows, or are so long that they have chunks of
// their own.
func makeGoods(stamp checker.Token, size int, random *rand.Rand) (file []byte, goods consignment) {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(random.Uint64()))
	noise, raw := rand.NewChaCha8(seed), make([]byte, 1+min(size, []int{600, 600, 50_000}[random.IntN(3)]))
	for ; len(file) <= size; goods.rows++ {
		_, _ = noise.Read(raw)
		body := base64.StdEncoding.AppendEncode(nil, raw)
		file = fmt.Appendf(file, "%d\t%d\t%[2]d\t%s\n", goods.rows, stamp, body)
		goods.checksum += int64(crc32.ChecksumIEEE(body)) ^ goods.rows
	}
	return file, goods
}

// load replaces the rows. It amends the branch's commit, so that the earlier rows can be collected.
func (f *freight) load(s *session, stamp checker.Token, file []byte) error {
	name := fmt.Sprint(f.run.Database(), stamp)
	mysql.RegisterReaderHandler(name, func() io.Reader { return bytes.NewReader(file) })
	defer mysql.DeregisterReaderHandler(name)
	if _, err := s.begin(); err != nil {
		return err
	}
	return s.execAll("DELETE FROM "+f.branch+".goods",
		fmt.Sprintf("LOAD DATA LOCAL INFILE 'Reader::%s' INTO TABLE %s.goods", name, f.branch),
		"CALL "+f.branch+".dolt_commit('--amend', '-m', 'Load')")
}

func (f *freight) commit(
	ctx context.Context, random *rand.Rand, name string, stamp checker.Token, goods consignment,
	write func(*session) error,
) {
	f.mu.Lock()
	f.sent[stamp] = goods
	f.mu.Unlock()
	outcome, at, err := f.run.pickWriter(random).send(ctx, freightTimeout, write)
	f.mu.Lock()
	switch outcome {
	case checker.OK:
		if goods.rows > 0 || f.confirmed != 0 { // an empty table takes no stamp
			f.confirmed, f.seenBy = stamp, after(at)
		}
	case checker.Unknown:
		goods.unanswered = true
		f.sent[stamp] = goods
	default:
		delete(f.sent, stamp)
	}
	f.mu.Unlock()
	if outcome != checker.OK {
		name = fmt.Sprintf("commit with error %d", errorCode(err))
	}
	var reading sync.WaitGroup
	for range freightReaders {
		n := f.run.pickNode(random)
		reading.Go(func() { _ = f.check(ctx, n, name) })
	}
	reading.Wait()
}

func (f *freight) check(ctx context.Context, n *node, name string) error {
	f.mu.Lock()
	least, freshness := f.confirmed, f.seenBy
	f.mu.Unlock()
	what := inspection{
		name: name, promise: checker.BigCommits, subject: f.branch, freshness: freshness, limit: freightTimeout,
	}
	return f.run.inspect(ctx, n, what, func(s *session) error {
		var batch, lastBatch, stamp, lastStamp sql.Null[checker.Token]
		var rows, checksum int64
		err := s.scan("SELECT MIN(batch), MAX(batch), MIN(stamp), MAX(stamp), COUNT(*), "+
			"COALESCE(SUM(CRC32(body) ^ id), 0) FROM "+f.branch+".goods",
			&batch, &lastBatch, &stamp, &lastStamp, &rows, &checksum)
		if err != nil || rows == 0 && least == 0 {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		loaded := f.sent[batch.V]
		stamped, sent := f.sent[stamp.V]
		whole := batch == lastBatch && stamp == lastStamp && rows == loaded.rows && checksum == loaded.checksum
		return wrongUnless(whole && sent && (stamp.V >= least || stamped.unanswered),
			"%d rows of loads %d to %d have stamps %d to %d and checksum %d; the load was %+v; stamp %d is confirmed",
			rows, batch.V, lastBatch.V, stamp.V, lastStamp.V, checksum, loaded, least)
	})
}

func (s *session) execAll(statements ...string) error {
	for _, text := range statements {
		if err := s.exec(text); err != nil {
			return err
		}
	}
	return nil
}
