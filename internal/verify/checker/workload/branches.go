package workload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

const (
	// minNames is the least number of names that the churn moves through.
	minNames = 64
	// The churn fights over hotNames names, and moves on by one name after every writesPerName writes. That makes races
	// common, and keeps each name's share of the record short enough for Porcupine.
	hotNames      = 6
	writesPerName = 24
	// One name in keptOneIn keeps its commits when the churn has moved on, so that a long run fits on a disk.
	keptOneIn     = 8
	oldCommits    = 4096
	recentChanges = 512
	auditSample   = 100
	namePrefix    = "edit-"
)

func branchName(i int) string { return fmt.Sprint(namePrefix, i) }

// branches is the clients' rough idea of the database. It only steers what they try; the judge never sees it.
type branches struct {
	root  string
	names int

	mu      sync.Mutex
	seen    checker.Position
	planned int
	// heads has each name's last commit, even after a delete.
	heads map[string]head
	// old has commits that were once a head. Some are orphans by now, and some of those are pruned.
	old []string
	// recent has the last changes of the churn's names, oldest first.
	recent []timedChange
}

type head struct {
	hash string
	live bool
}

func newBranches(header checker.Header, names int) *branches {
	return &branches{root: header.Root, names: names, heads: map[string]head{}, old: []string{header.Root}}
}

func (b *branches) follow(d *checker.Delivery) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if d.Position <= b.seen || d.Resync {
		return
	}
	b.seen = d.Position
	for _, c := range d.Changes {
		switch {
		case !strings.HasPrefix(c.Branch, namePrefix):
		case c.Kind == checker.Deleted:
			b.heads[c.Branch] = head{hash: c.Old}
		default:
			b.heads[c.Branch] = head{c.New, true}
			if len(b.old) < oldCommits {
				b.old = append(b.old, c.New)
			}
			b.old[int(d.Position)%len(b.old)] = c.New
			b.recent = append(b.recent[max(0, len(b.recent)-recentChanges):], timedChange{c.Branch, d.Made})
		}
	}
}

func (b *branches) position() checker.Position {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.seen
}

// name returns the name that is offset places into the hot ones.
func (b *branches) name(offset int) string {
	return branchName((b.planned/writesPerName + offset + b.names) % b.names)
}

// untouched reports whether no write has been planned yet for the branch of that number, so that it is as it was made.
func (b *branches) untouched(number int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return number > b.planned/writesPerName+hotNames && number < b.names-2*hotNames
}

// toRead picks a name, mostly a hot one or one that just was.
func (b *branches) toRead(random *rand.Rand) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if random.IntN(4) == 0 {
		return branchName(random.IntN(b.names))
	}
	return b.name(hotNames - 1 - random.IntN(2*hotNames))
}

// sample lists the names that changed last, but those that are back at the root only if there are too few others.
func (b *branches) sample() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	var edited, atRoot []string
	for i := range min(keptOneIn*auditSample, b.names) {
		if name := b.name(hotNames - i); b.heads[name].hash == b.root {
			atRoot = append(atRoot, name)
		} else {
			edited = append(edited, name)
		}
	}
	return append(edited, atRoot...)[:min(auditSample, b.names)]
}

// plan picks one client's next writes. Most are meant to succeed, and some to fail.
func (b *branches) plan(random *rand.Rand) []checker.Write {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.planned++
	name := b.name(random.IntN(hotNames))
	write := func(op checker.Op) checker.Write { return checker.Write{Op: op, Branch: name} }
	to := func(op checker.Op) checker.Write {
		w := write(op)
		w.Target = b.target(random, name)
		return w
	}
	switch roll := random.IntN(100); {
	case b.planned%writesPerName == 0 && random.IntN(keptOneIn) > 0:
		return []checker.Write{{Op: checker.Force, Branch: b.name(-2 * hotNames), Target: b.root}}
	case roll < 5 || roll < 85 && !b.heads[name].live:
		return []checker.Write{to(checker.Create)}
	case roll < 55 || roll >= 95:
		return []checker.Write{{Op: checker.Commit, Branch: name, Cell: random.IntN(1 + random.IntN(checker.Cells))}}
	case roll < 62:
		return []checker.Write{to(checker.Force)}
	case roll < 69:
		return []checker.Write{to(checker.Reset)}
	case roll < 82:
		return []checker.Write{write(checker.Delete), to(checker.Create)}
	case roll < 89:
		return []checker.Write{write(checker.Delete)}
	default:
		return []checker.Write{{Op: checker.Rename, Branch: name, NewName: b.otherName(random, name)}}
	}
}

func (b *branches) otherName(random *rand.Rand, name string) string {
	if other := b.name(random.IntN(hotNames)); other != name {
		return other
	}
	return b.name(hotNames)
}

// target picks the name's own last commit, a neighbour's, an old one or the root.
func (b *branches) target(random *rand.Rand, name string) string {
	choices := []string{b.heads[name].hash, b.heads[b.otherName(random, name)].hash, b.old[random.IntN(len(b.old))], ""}
	if hash := choices[random.IntN(len(choices))]; hash != "" {
		return hash
	}
	return b.root
}
