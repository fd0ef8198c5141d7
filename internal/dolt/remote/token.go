package remote

import (
	"strings"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// token is what Dolt repeats in its later calls, until it gets another or reads the root again. Only it tells apart the
// clients that a proxy has put on one socket.
type token struct {
	// root is the one whose chunk the client has read.
	root chunk.Addr
	// mark is that of a reader.
	mark string
}

func (t token) String() string { return t.root.String() + "." + t.mark }

// parseToken leaves zero what the text lacks.
func parseToken(text string) (t token) {
	root, mark, _ := strings.Cut(text, ".")
	if addr, err := chunk.ParseAddr(root); err == nil {
		t.root = addr
	}
	t.mark = mark
	return t
}
