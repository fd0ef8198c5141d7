package procedure

import (
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

const choicesUsage = "['--ours[=table]'|'--theirs[=table]']..., ['--column=table.old=[new]']..."

// choosing declares the flags that settle clashing rows. The function returned reads them.
func (c *call) choosing() func() (merge.Winners, error) {
	const bare = "\x00" // no table has this name
	named := map[merge.Side]*[]string{
		merge.Ours: c.StringArray("ours", nil, ""), merge.Theirs: c.StringArray("theirs", nil, ""),
	}
	c.Lookup("ours").NoOptDefVal, c.Lookup("theirs").NoOptDefVal = bare, bare
	return func() (merge.Winners, error) {
		winners := merge.Winners{}
		for side, names := range named {
			for _, name := range *names {
				if name == bare {
					name = merge.AnyTable
				} else if err := c.checkTable(name); err != nil {
					return nil, err
				}
				if other, chosen := winners[strings.ToLower(name)]; chosen && other != side {
					return nil, errors.New("--ours and --theirs cannot both apply to the same tables")
				}
				winners[strings.ToLower(name)] = side
			}
		}
		return winners, nil
	}
}

// merging declares the flags that all kinds of merge have. The function returned reads them, and begins the work.
func (c *call) merging(meta *commit.Meta, choices *merge.Choices) func() (*vcs.Tx, error) {
	readMeta, readWinners, columns := c.signing(), c.choosing(), c.StringArray("column", nil, "")
	return func() (_ *vcs.Tx, err error) {
		if *meta, err = readMeta(); err != nil {
			return nil, err
		}
		if choices.Winners, err = readWinners(); err != nil {
			return nil, err
		}
		if choices.Pairings, err = merge.ParsePairings(*columns); err != nil {
			return nil, err
		}
		for _, pairing := range choices.Pairings {
			if err := c.checkTable(pairing.Table); err != nil {
				return nil, err
			}
		}
		return c.tx()
	}
}

// checkTable catches a misspelt name, which would hand that table's rows to the winner of all others.
func (c *call) checkTable(name string) error {
	checkout, err := c.host.Open(c.ctx, c.database)
	if err != nil {
		return err
	}
	_, found, err := checkout.Root.Table(c.ctx, c.at.Database, name)
	if err == nil && !found {
		err = sql.ErrTableNotFound.New(name)
	}
	return err
}

func (c *call) merge() (sql.Row, error) {
	const usage = "revision, ['--no-ff'|'--ff-only'|'--squash'], " + choicesUsage +
		", ['-m', message], ['--author', 'Name <email>']"
	var options vcs.MergeOptions
	begin := c.merging(&options.Meta, &options.Choices)
	c.BoolVar(&options.NoFastForward, "no-ff", false, "")
	c.BoolVar(&options.OnlyFastForward, "ff-only", false, "")
	c.BoolVar(&options.Squash, "squash", false, "")
	names, err := c.Read(1, 1, usage)
	if err != nil {
		return nil, err
	}
	if options.Squash && (options.NoFastForward || options.OnlyFastForward) {
		return nil, c.Misuse("these arguments do not go together", usage)
	}
	tx, err := begin()
	if err != nil {
		return nil, err
	}
	outcome, err := tx.Merge(c.ctx, c.at, names[0], options)
	fastForward, message := int64(0), "merge successful"
	if outcome.FastForward {
		fastForward = 1
	} else if !outcome.Moved {
		message = "Everything up-to-date"
	}
	return sql.Row{outcome.Head.String(), fastForward, int64(0), message}, err
}

// maxReverts bounds the commits that one call undoes.
const maxReverts = 1000

func (c *call) revert() (sql.Row, error) {
	return c.pick("revision...", maxReverts, func(tx *vcs.Tx, options vcs.PickOptions) (chunk.Addr, error) {
		return tx.Revert(c.ctx, c.at, c.Args(), options)
	})
}

func (c *call) cherryPick() (sql.Row, error) {
	return c.pick("revision", 1, func(tx *vcs.Tx, options vcs.PickOptions) (chunk.Addr, error) {
		return tx.CherryPick(c.ctx, c.at, c.Arg(0), options)
	})
}

func (c *call) pick(
	revisions string, most int, do func(*vcs.Tx, vcs.PickOptions) (chunk.Addr, error),
) (sql.Row, error) {
	var options vcs.PickOptions
	begin := c.merging(&options.Meta, &options.Choices)
	c.BoolVar(&options.AllowEmpty, "allow-empty", false, "")
	usage := revisions + ", " + choicesUsage + ", ['--allow-empty'], ['-m', message], ['--author', 'Name <email>']"
	_, err := c.Read(1, most, usage)
	if err != nil {
		return nil, err
	}
	options.KeepAuthor = !c.Changed("author") && !c.Changed("date")
	tx, err := begin()
	if err != nil {
		return nil, err
	}
	head, err := do(tx, options)
	return sql.Row{head.String(), int64(0), int64(0), int64(0)}, err
}

func (*call) resolveConflicts() (sql.Row, error) {
	return nil,
		errors.New("no merge is ever left unfinished here: see the clashes with dolt_preview_merge_conflicts, " +
			"and give --ours or --theirs to dolt_merge, dolt_revert or dolt_cherry_pick")
}
