// Package procedure has the built-in procedures, which make commits and move refs: dolt_commit, dolt_merge and the like.
package procedure

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/engine/cmdline"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// Host is the session whose statement is the CALL.
type Host interface {
	// Tx is the present transaction. CommitEarlierWork and Restart may replace it.
	Tx() *vcs.Tx
	// CommitEarlierWork commits what earlier statements did, so that the call is a transaction of its own.
	CommitEarlierWork(ctx *sql.Context) error
	// Restart drops the transaction for one that ends with the call.
	Restart()
	// Locate gives the database and revision that a name means in the session, and Open opens them.
	Locate(database string) vcs.Name
	Open(ctx context.Context, database string) (*vcs.Checkout, error)
	// SwitchTo makes the plain name of a database mean a branch, and leaves any revision of it that was in use.
	SwitchTo(database, branch string)
	// Meta describes a commit by the session's user, now.
	Meta(message string) commit.Meta
	Staging() *Staging
}

// Staging is what a session keeps from a dolt_add to the next dolt_commit.
type Staging struct{ addedAll bool }

// call is one CALL of a procedure, whose arguments are those of a command line.
type call struct {
	cmdline.Line
	ctx  *sql.Context
	host Host
	// database is as the statement names it.
	database string
	// at is the database and revision that the call acts on.
	at vcs.Name
}

// Procedure gives one row.
type Procedure struct {
	Schema sql.Schema
	run    func(*call) (sql.Row, error)
}

// Find takes a name in any letter case.
func Find(name string) (Procedure, bool) {
	number := func(name string) *sql.Column { return &sql.Column{Name: name, Type: types.Int64} }
	text := func(name string) *sql.Column { return &sql.Column{Name: name, Type: types.LongText, Nullable: true} }
	status := sql.Schema{number("status")}
	picked := sql.Schema{
		text("hash"), number("data_conflicts"), number("schema_conflicts"), number("constraint_violations"),
	}
	switch strings.ToLower(name) {
	case "dolt_add":
		return Procedure{status, (*call).add}, true
	case "dolt_branch":
		return Procedure{status, (*call).branch}, true
	case "dolt_checkout":
		return Procedure{sql.Schema{number("status"), text("message")}, (*call).checkout}, true
	case "dolt_cherry_pick":
		return Procedure{picked, (*call).cherryPick}, true
	case "dolt_conflicts_resolve":
		return Procedure{status, (*call).resolveConflicts}, true
	case "dolt_commit":
		return Procedure{sql.Schema{text("hash")}, (*call).commit}, true
	case "dolt_merge":
		return Procedure{sql.Schema{text("hash"), number("fast_forward"), number("conflicts"), text("message")},
			(*call).merge}, true
	case "dolt_reset":
		return Procedure{status, (*call).reset}, true
	case "dolt_revert":
		return Procedure{picked, (*call).revert}, true
	case "dolt_tag":
		return Procedure{status, (*call).tag}, true
	case "relaychain_default_branch":
		return Procedure{sql.Schema{text("branch")}, (*call).defaultBranch}, true
	case "relaychain_publish":
		return Procedure{sql.Schema{text("hash")}, (*call).publish}, true
	}
	return Procedure{}, false
}

// Call runs the procedure in a database. The name is for errors.
func (p Procedure) Call(ctx *sql.Context, host Host, name, database string, args []string) (sql.Row, error) {
	if database == "" {
		return nil, sql.ErrNoDatabaseSelected.New()
	}
	return p.run(&call{Line: cmdline.New(name, args), ctx: ctx, host: host, database: database, at: host.Locate(database)})
}

func succeeded(err error) (sql.Row, error) { return sql.Row{int64(0)}, err }

// revision gives the i-th argument that is not a flag, or HEAD.
func (c *call) revision(i int) string {
	if i < c.NArg() {
		return c.Arg(i)
	}
	return "HEAD"
}

// tx commits the open transaction, as DDL does, and gives one for changing refs.
func (c *call) tx() (*vcs.Tx, error) {
	if err := c.host.Tx().StartWriting(); err != nil {
		return nil, err
	}
	err := c.host.CommitEarlierWork(c.ctx)
	return c.host.Tx(), err
}

var authorForm = regexp.MustCompile(`^\s*([^<>\s][^<>]*?)\s*<([^<>]+)>\s*$`)

// signing declares the flags that describe a commit or a tag. The function returned reads them.
func (c *call) signing() func() (commit.Meta, error) {
	message, author, date := c.StringP("message", "m", "", ""), c.String("author", "", ""), c.String("date", "", "")
	return func() (commit.Meta, error) {
		meta := c.host.Meta(*message)
		if *author != "" {
			parts := authorForm.FindStringSubmatch(*author)
			if parts == nil {
				return meta, fmt.Errorf("--author is %q, not of the form 'Name <email>'", *author)
			}
			meta.Author.Name, meta.Author.Email = parts[1], parts[2] // the committer stays the login, for blame and the log
		}
		if *date != "" {
			var valid bool
			if meta.Author.Time, valid = cmdline.ParseTime(*date); !valid {
				return meta, fmt.Errorf("--date is %q, not a time such as 2006-01-02T15:04:05Z", *date)
			}
		}
		return meta, nil
	}
}

func (c *call) branch() (sql.Row, error) {
	const usage = "['-f'], name, [start] | '-d'|'-D', name... | '-m'|'-c', ['-f'], [old], new"
	force, remove, forceRemove := c.BoolP("force", "f", false, ""), c.BoolP("delete", "d", false, ""),
		c.BoolP("D", "D", false, "")
	move, duplicate := c.BoolP("move", "m", false, ""), c.BoolP("copy", "c", false, "")
	names, err := c.parseNames(usage)
	if err != nil {
		return nil, err
	}
	deleting := *remove || *forceRemove
	if !deleting && len(names) > 2 || deleting && (*move || *duplicate) || *move && *duplicate {
		return nil, c.Misuse("these arguments do not go together", usage)
	}
	tx, err := c.tx()
	if err != nil {
		return nil, err
	}
	switch {
	case deleting:
		return succeeded(tx.DeleteBranches(c.ctx, c.at, names, *force || *forceRemove))
	case *move:
		return succeeded(c.rename(tx, names, *force))
	case *duplicate && len(names) == 2:
		return succeeded(tx.CreateBranch(c.ctx, c.at, names[1], names[0], *force))
	}
	return succeeded(tx.CreateBranch(c.ctx, c.at, names[0], c.revision(1), *force))
}

// defaultBranch returns the database's default branch, after setting it if one is given.
func (c *call) defaultBranch() (sql.Row, error) {
	names, err := c.Read(0, 1, "[branch]")
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		revision, err := c.host.Tx().Resolve(c.ctx, vcs.Name{Database: c.at.Database})
		return sql.Row{revision.Branch}, err
	}
	tx, err := c.tx()
	if err != nil {
		return nil, err
	}
	return sql.Row{names[0]}, tx.SetDefaultBranch(c.ctx, c.at.Database, names[0])
}

// maxNames bounds the refs that one call deletes.
const maxNames = 10_000

// parseNames is Read for a procedure that can delete several refs.
func (c *call) parseNames(usage string) ([]string, error) {
	names, err := c.Read(1, math.MaxInt, usage)
	if len(names) > maxNames {
		return nil, mysql.NewSQLError(mysql.ERWrongArguments, mysql.SSUnknownSQLState,
			"%s takes at most %d names, not %d; use several calls", c.Name(), maxNames, len(names))
	}
	return names, err
}

func (c *call) rename(tx *vcs.Tx, names []string, force bool) error {
	if len(names) == 1 {
		current, err := tx.Resolve(c.ctx, c.at)
		if err != nil {
			return err
		}
		names = []string{current.Branch, names[0]}
	}
	if err := tx.RenameBranch(c.ctx, c.at, names[0], names[1], force); err != nil {
		return err
	}
	if c.at.Revision == names[0] && c.host.Locate(c.ctx.GetCurrentDatabase()) == c.at {
		c.host.SwitchTo(c.at.Database, names[1])
	}
	return nil
}

func (c *call) checkout() (sql.Row, error) {
	const usage = "branch | '-b'|'-B', name, [start]"
	create, overwrite := c.BoolP("b", "b", false, ""), c.BoolP("B", "B", false, "")
	names, err := c.Read(1, 2, usage)
	if err != nil {
		return nil, err
	}
	switch {
	case *create || *overwrite:
		tx, err := c.tx()
		if err == nil {
			err = tx.CreateBranch(c.ctx, c.at, names[0], c.revision(1), *overwrite)
		}
		if err != nil {
			return nil, err
		}
	case len(names) > 1:
		return nil, c.Misuse("there is no working set to restore tables in", usage)
	default:
		revision, err := c.host.Tx().Resolve(c.ctx, c.at.Relative(names[0]))
		if err != nil {
			return nil, err
		}
		if revision.Branch == "" {
			return nil, fmt.Errorf("%s is not a branch; to read it, USE `%s/%s`", names[0], revision.Database, names[0])
		}
		names[0] = revision.Branch
	}
	c.host.SwitchTo(c.at.Database, names[0])
	return sql.Row{int64(0), fmt.Sprintf("Switched to branch '%s'", names[0])}, nil
}

// add has no staging area to fill. It asks the session's next commit to own the writes of other sessions too.
func (c *call) add() (sql.Row, error) {
	c.host.Staging().addedAll = true
	return succeeded(nil)
}

func (c *call) commit() (sql.Row, error) {
	const usage = "'-m', message, ['-a'], ['--author', 'Name <email>'], ['--date', time], ['--allow-empty'], " +
		"['--amend']"
	meta, allowEmpty, amend := c.signing(), c.Bool("allow-empty", false, ""), c.Bool("amend", false, "")
	all, allAndNew := c.BoolP("all", "a", false, ""), c.BoolP("ALL", "A", false, "")
	c.Bool("skip-empty", false, "") // a commit with nothing to describe is always skipped
	if _, err := c.Read(0, 0, usage); err != nil {
		return nil, err
	}
	staging := c.host.Staging()
	options := vcs.CommitOptions{AllowEmpty: *allowEmpty, Amend: *amend}
	var err error
	if options.Meta, err = meta(); err != nil {
		return nil, err
	}
	if err := c.host.Tx().StartWriting(); err != nil {
		return nil, err
	}
	if options.Branch = c.host.Tx().Edited(); options.Branch == nil {
		if options.Branch, err = c.host.Open(c.ctx, c.database); err != nil {
			return nil, err
		}
	}
	if options.Message == "" {
		if !*amend {
			return nil, c.Misuse("a commit needs a message", usage)
		}
		options.Message = options.Branch.Commit.Message
	}
	// The writes that the message is meant for may be committed already.
	if *all || *allAndNew {
		options.Adopt = vcs.AdoptAll
	} else if c.host.Tx().Edited() == nil && !*allowEmpty {
		if options.Adopt = vcs.AdoptOwn; staging.addedAll {
			options.Adopt = vcs.AdoptAll
		}
	}
	outcome, err := c.host.Tx().Commit(c.ctx, options)
	staging.addedAll = staging.addedAll && err != nil
	if err == nil && !outcome.Moved {
		advice := ""
		if options.Adopt == vcs.AdoptOwn && vcs.IsUnnamed(options.Branch.Commit) {
			advice = " from this session; '-a' also takes what other sessions wrote without a message"
		}
		c.ctx.Warn(mysql.ERUnknownError, "nothing to commit%s", advice)
	}
	return sql.Row{outcome.Head.String()}, err
}

func (c *call) reset() (sql.Row, error) {
	const usage = "'--hard', [revision]"
	hard := c.Bool("hard", false, "")
	if _, err := c.Read(0, 1, usage); err != nil {
		return nil, err
	}
	if !*hard {
		return nil, c.Misuse("there is no working set, so only a hard reset is possible", usage)
	}
	if err := c.host.Tx().StartWriting(); err != nil {
		return nil, err
	}
	if edited := c.host.Tx().Edited(); edited != nil {
		current, err := c.host.Open(c.ctx, c.database)
		if err != nil {
			return nil, err
		}
		if edited != current {
			return nil, errors.New("the transaction has edits on another branch; commit or roll back first")
		}
		if _, err := c.host.Tx().Resolve(c.ctx, c.at.Relative(c.revision(0))); err != nil {
			return nil, err
		}
		c.host.Restart()
	} else if err := c.refuseIdleReset(); err != nil {
		return nil, err
	}
	tx, err := c.tx()
	if err != nil {
		return nil, err
	}
	return succeeded(tx.Reset(c.ctx, c.at, c.revision(0)))
}

func (c *call) tag() (sql.Row, error) {
	const usage = "name, [revision], ['-m', message], ['--author', 'Name <email>'] | '-d', name..."
	signing, remove := c.signing(), c.BoolP("delete", "d", false, "")
	names, err := c.parseNames(usage)
	if err != nil {
		return nil, err
	}
	if !*remove && len(names) > 2 {
		return nil, c.Misuse("wrong number of arguments", usage)
	}
	meta, err := signing()
	if err != nil {
		return nil, err
	}
	tx, err := c.tx()
	if err != nil {
		return nil, err
	}
	if *remove {
		return succeeded(tx.DeleteTags(c.ctx, c.at, names))
	}
	return succeeded(tx.CreateTag(c.ctx, c.at, names[0], c.revision(1), meta))
}
