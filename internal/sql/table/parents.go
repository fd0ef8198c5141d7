package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// maxKnownBytes bounds the references that a statement remembers for one foreign key.
const maxKnownBytes = 1 << 20

// parents checks one foreign key on the stored rows of an import. It is only for a statement that removes and changes
// no row, so that a parent which it has found stays.
type parents struct {
	child  end
	finder *finder

	known      map[string]struct{}
	knownBytes int
}

// hasParents reports whether a row surely passes the foreign keys of its table.
func (e *enforcer) hasParents(ctx *sql.Context, row layout.Row) (bool, error) {
	for _, p := range e.parents {
		if found, err := p.include(ctx, row); !found {
			return false, err
		}
	}
	return true, nil
}

func (p *parents) include(ctx *sql.Context, row layout.Row) (bool, error) {
	reference := p.child.reference(row)
	if _, known := p.known[string(reference)]; known || reference == nil {
		return true, nil
	}
	if p.finder.enforcer == nil {
		return false, nil
	}
	found, err := p.search(ctx, reference)
	if !found {
		return false, err
	}
	if p.knownBytes += len(reference); p.known == nil || p.knownBytes > maxKnownBytes {
		p.known, p.knownBytes = map[string]struct{}{}, 0
	}
	p.known[string(reference)] = struct{}{}
	return true, nil
}

func (p *parents) search(ctx *sql.Context, reference tuple.Tuple) (bool, error) {
	if parent := p.finder.end; parent.isUniqueIn(parent.index()) { // whose entries are never out of date
		if entry, err := p.finder.find(ctx, parent.position, reference); entry.Exists() || err != nil {
			return err == nil, err
		}
	}
	for _, err := range p.finder.rows(ctx, reference) {
		return err == nil, err
	}
	return false, nil
}
