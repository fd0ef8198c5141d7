package merge

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Digest is the same for two root values only if Changes has no row within the limits between their versions of the
// table. For versions with the schema of d.To, it also ignores most other rows. Versions with different schemas
// never share a digest, since only a lineage can pair their columns.
func (d *Diff) Digest(ctx *sql.Context, limits []KeyLimits) commit.Digest {
	return rangeDigest{name: d.Name(), layout: d.To.Layout, within: d.keyRange(ctx, limits)}.ofRoot
}

// rangeDigest goes past the cache of tables, which would only fill with versions that are read once.
type rangeDigest struct {
	name   string
	layout *layout.Layout
	within tree.Range
}

func (d rangeDigest) ofRoot(ctx context.Context, source tree.Source, addr chunk.Addr) (digest chunk.Addr) {
	root, err := commit.LoadRoot(ctx, source, addr)
	if err == nil {
		digest, err = root.Tables.Addr(ctx, d.name)
	}
	if err == nil && !digest.IsZero() && d.within != nil {
		digest, err = d.ofTable(ctx, source, digest)
	}
	if err != nil {
		return chunk.Addr{}
	}
	return digest
}

func (d rangeDigest) ofTable(ctx context.Context, source tree.Source, addr chunk.Addr) (chunk.Addr, error) {
	data, err := source.Get(ctx, addr)
	if err != nil {
		return addr, err
	}
	message, err := serial.DecodeTable(data)
	if err != nil || message.Schema != d.layout.Addr || d.layout.Primary.MayBeMisordered() && !message.Seal.Has(0) {
		return addr, err
	}
	rows, err := source.Embedded(d.layout.Primary.TreeLayout(nil), message.Rows)
	if err != nil {
		return addr, err
	}
	outline, err := rows.AppendOutline(ctx, nil, d.within)
	return serial.Format{}.Hash(outline), err
}
