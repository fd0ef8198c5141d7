package tree

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Notebook keeps what has been found out about large subtrees from one start of a node to the next: that their keys are
// in order, and their sums. A finding depends only on the bytes under an address and on the program, so none can become
// untrue, and to lose one costs only time. It holds nothing of any row. It is safe for concurrent use, and a nil
// *Notebook keeps nothing.
type Notebook struct {
	path string
	// load reads the file, which most nodes never have.
	load    sync.Once
	unsaved chan struct{}

	mu sync.Mutex
	notes
}

type notes struct {
	// Secret keeps sums from being forged.
	Secret secret
	// Levels has the findings on nodes of level 1, of level 2 and above, so that the many cannot push out the few.
	Levels [3]generations
}

type secret [16]byte

var secretOfProcess = sync.OnceValue(newSecret)

func newSecret() (s secret) {
	_, _ = rand.Read(s[:]) // it never fails
	return s
}

// question is about an order or a measure.
type question struct {
	kind  byte
	about string
}

// noteKey is a hash of a question and of the subtree's address.
type noteKey [chunk.AddrSize]byte

// generationSize bounds a Notebook to about 30 MB. A table of 2 TB has 30,000 to 100,000 nodes of level 2.
const generationSize = 100_000

// generations forgets Old when Young is full. A finding that is used becomes young again.
type generations struct{ Young, Old map[noteKey]uint64 }

func (g *generations) set(key noteKey, finding uint64) {
	if g.Young == nil || len(g.Young) >= generationSize {
		g.Young, g.Old = map[noteKey]uint64{}, g.Young
	}
	g.Young[key] = finding
}

// NewNotebook returns one that begins with what is in the file at path. Run writes that.
func NewNotebook(path string) *Notebook {
	return &Notebook{path: path, unsaved: make(chan struct{}, 1), notes: notes{Secret: newSecret()}}
}

// Consult gives the cache a Notebook. It must come before any other use.
func (c *Cache) Consult(notebook *Notebook) { c.notebook = notebook }

// Notebook returns the argument of Consult.
func (c *Cache) Notebook() *Notebook { return c.notebook }

func (nb *Notebook) secret() secret {
	if nb == nil {
		return secretOfProcess()
	}
	nb.load.Do(nb.read)
	return nb.Secret
}

// place returns nil for a child that is too small for a note.
func (nb *Notebook) place(q question, parent *Node, child int) (*generations, noteKey) {
	if nb == nil || parent.level < 2 {
		return nil, noteKey{}
	}
	nb.load.Do(nb.read)
	hash := sha256.Sum256(slices.Concat([]byte{q.kind}, []byte(q.about), parent.values.at(child)))
	return &nb.Levels[min(int(parent.level)-2, len(nb.Levels)-1)], noteKey(hash[:])
}

func (nb *Notebook) recall(q question, parent *Node, child int) (finding uint64, found bool) {
	level, key := nb.place(q, parent, child)
	if level == nil {
		return 0, false
	}
	nb.mu.Lock()
	defer nb.mu.Unlock()
	if finding, found = level.Young[key]; found {
		return finding, true
	}
	if finding, found = level.Old[key]; found {
		level.set(key, finding)
	}
	return finding, found
}

func (nb *Notebook) note(q question, parent *Node, child int, finding uint64) {
	if level, key := nb.place(q, parent, child); level != nil {
		nb.mu.Lock()
		defer nb.mu.Unlock()
		level.set(key, finding)
		parallel.Wake(nb.unsaved)
	}
}
