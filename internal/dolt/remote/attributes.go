package remote

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Our SQL keeps UNSIGNED, and the places of a FLOAT or a DOUBLE, in the text of a column's type. Dolt prints every type
// anew whenever it changes a table's schema, without them. The column would then silently take other values, so such a
// push is refused. A database that Dolt alone has written has no such text.

// numberType splits such a text into the part that Dolt keeps and the rest.
var numberType = regexp.MustCompile(`^(decimal\(\d+,\d+\)|float|double)(.*)$`)

// checkAttributes compares each new head with where it left its branch, or the default branch if it makes a new one.
func checkAttributes(ctx context.Context, view repo.View, source tree.Source, database string, updates []reflog.Update) error {
	for _, u := range updates {
		if u.Target.IsZero() || refname.IsTag(u.Name) {
			continue
		}
		if present, err := view.Has(u.Target); err != nil {
			return err
		} else if present {
			continue
		}
		known := u.Expect.Target
		if known.IsZero() {
			branch, err := defaultbranch.Find(ctx, view, database)
			if err != nil || !branch.Exists() {
				return err
			}
			known = branch.Target
		}
		err := compareAttributes(ctx, source, known, u.Target)
		if err != nil && !errors.Is(err, commit.ErrUnrelated) && !isUnreadable(err) {
			return err
		}
	}
	return nil
}

func isUnreadable(err error) bool {
	return errors.Is(err, serial.ErrMalformed) || errors.Is(err, serial.ErrUnsupported)
}

func compareAttributes(ctx context.Context, source tree.Source, known, pushed chunk.Addr) error {
	old, oldErr := commit.Load(ctx, source.Chunks, known)
	head, headErr := commit.Load(ctx, source.Chunks, pushed)
	if err := errors.Join(oldErr, headErr); err != nil {
		return err
	}
	base, err := commit.MergeBase(ctx, source, old, head)
	if err != nil {
		return err
	}
	before, beforeErr := commit.LoadRoot(ctx, source, base.Root)
	after, afterErr := commit.LoadRoot(ctx, source, head.Root)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	for table, err := range tree.Diff(ctx, before.Tables, after.Tables) {
		if err == nil && table.From.Key != nil && table.To.Key != nil {
			err = compareColumns(ctx, source.Chunks, table)
		}
		if err != nil && !isUnreadable(err) {
			return err
		}
	}
	return nil
}

func compareColumns(ctx context.Context, chunks chunk.Getter, table tree.Difference) error {
	var was, is chunk.Addr
	copy(was[:], table.From.Value)
	copy(is[:], table.To.Value)
	before, err := columnsAt(ctx, chunks, was)
	if err != nil {
		return err
	}
	bare := make(map[uint64][]string)
	for _, column := range before {
		if parts := numberType.FindStringSubmatch(column.SQLType); parts != nil && parts[2] != "" {
			bare[column.Tag] = parts
		}
	}
	if len(bare) == 0 {
		return nil
	}
	after, err := columnsAt(ctx, chunks, is)
	for _, column := range after {
		if parts := bare[column.Tag]; parts != nil && column.SQLType == parts[1] {
			return fmt.Errorf("%w: Dolt has changed the schema of %s, and so made column %s a %s in place of a %s. Change "+
				"that table's schema through RelayChain's SQL, or first MODIFY the column to %[4]s there, and pull",
				reflog.ErrInvalid, table.Key(), column.Name, parts[1], parts[0])
		}
	}
	return err
}

func columnsAt(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) ([]serial.Column, error) {
	data, err := chunks.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	table, err := serial.DecodeTable(data)
	if err != nil {
		return nil, err
	}
	if data, err = chunks.Get(ctx, table.Schema); err != nil {
		return nil, err
	}
	schema, err := serial.DecodeSchema(data)
	if err != nil {
		return nil, err
	}
	return schema.Columns, nil
}
