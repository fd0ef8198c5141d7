package bucket

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// checked reads the content of a file, and withholds its last bytes unless all are right. So no reader can take a
// short or damaged file for a whole one.
type checked struct {
	file    httpapi.File
	content io.LimitedReader
	hash    hash.Hash
	failure error
}

func check(f httpapi.File, content io.Reader) io.Reader {
	return &checked{file: f, content: io.LimitedReader{R: content, N: f.Size}, hash: sha256.New()}
}

func (c *checked) Read(p []byte) (int, error) {
	if c.failure != nil {
		return 0, c.failure
	}
	n, err := c.content.Read(p)
	c.hash.Write(p[:n])
	switch {
	case c.content.N > 0 && err != nil: // it is not wrapped, since a reader may forgive an io.EOF
		c.failure = fmt.Errorf("%s lacks its last %d bytes: %s", c.file.Name, c.content.N, err.Error())
	case c.content.N == 0 && hex.EncodeToString(c.hash.Sum(nil)) != c.file.SHA256:
		c.failure = fmt.Errorf("%s is damaged: it does not have its hash", c.file.Name)
	default:
		return n, err
	}
	return 0, c.failure
}
