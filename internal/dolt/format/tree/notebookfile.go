package tree

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/gob"
	"io"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A Notebook's file is a checksum(32) and its notes. The checksum covers the program too, since another build may order
// keys or compute entries differently. A file that fails it is ignored.

// A save is followed by a rest of at least leastRest, so that saves write about 100 kB a second at most.
const leastRest, restPerByte = 5 * time.Second, 10 * time.Microsecond

var programHash = sync.OnceValues(func() ([]byte, error) {
	program, err := os.Open("/proc/self/exe") // its path may lead to the next release by now
	if err != nil {
		return nil, err
	}
	defer func() { _ = program.Close() }()
	hash := sha256.New()
	_, err = io.Copy(hash, program)
	return hash.Sum(nil), err
})

func checksumOf(encoded []byte) ([]byte, error) {
	program, err := programHash()
	sum := hmac.New(sha256.New, program)
	sum.Write(encoded)
	return sum.Sum(nil), err
}

func (nb *Notebook) read() {
	content, err := os.ReadFile(nb.path)
	if err != nil || len(content) < sha256.Size {
		return
	}
	var saved notes
	sum, err := checksumOf(content[sha256.Size:])
	if err == nil && bytes.HasPrefix(content, sum) && gob.NewDecoder(bytes.NewReader(content[sha256.Size:])).Decode(&saved) == nil {
		nb.notes = saved
	}
}

// Run saves new findings until ctx ends, and once more then.
func (nb *Notebook) Run(ctx context.Context, logger *slog.Logger) {
	nb.load.Do(nb.read) // so that the first search need not wait for the program's hash
	for parallel.Await(ctx, nb.unsaved) == nil || len(nb.unsaved) > 0 {
		isLast := ctx.Err() != nil
		size, err := nb.save()
		if err != nil {
			logger.Warn("cannot save what was found in checking tables; the next start will read them again", "error", err)
		}
		if isLast {
			return
		}
		parallel.Sleep(ctx, max(leastRest, time.Duration(size)*restPerByte))
	}
}

func (nb *Notebook) save() (size int, _ error) {
	nb.mu.Lock()
	now := nb.notes
	for i, level := range now.Levels {
		now.Levels[i].Young = maps.Clone(level.Young)
	}
	nb.mu.Unlock()
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(now); err != nil {
		return 0, err
	}
	sum, err := checksumOf(encoded.Bytes())
	if err != nil {
		return 0, err
	}
	return encoded.Len(), atomicfile.Write(nb.path, append(sum, encoded.Bytes()...), 0o600)
}
