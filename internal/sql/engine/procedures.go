package engine

import (
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/spf13/pflag"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// call is one CALL of a procedure, whose arguments are those of a command line.
type call struct {
	*pflag.FlagSet
	ctx     *sql.Context
	session *Session
	// at is the database and revision that the call acts on.
	at   vcs.Name
	args []string
}

type procedure struct {
	schema sql.Schema
	run    func(*call) (sql.Row, error)
}

func findProcedure(name string) (procedure, bool) {
	number := func(name string) *sql.Column { return &sql.Column{Name: name, Type: types.Int64} }
	text := func(name string) *sql.Column { return &sql.Column{Name: name, Type: types.LongText, Nullable: true} }
	status := sql.Schema{number("status")}
	picked := sql.Schema{
		text("hash"), number("data_conflicts"), number("schema_conflicts"), number("constraint_violations"),
	}
	switch strings.ToLower(name) {
	case "dolt_add":
		return procedure{status, (*call).add}, true
	case "dolt_branch":
		return procedure{status, (*call).branch}, true
	case "dolt_checkout":
		return procedure{sql.Schema{number("status"), text("message")}, (*call).checkout}, true
	case "dolt_cherry_pick":
		return procedure{picked, (*call).cherryPick}, true
	case "dolt_conflicts_resolve":
		return procedure{status, (*call).resolveConflicts}, true
	case "dolt_commit":
		return procedure{sql.Schema{text("hash")}, (*call).commit}, true
	case "dolt_merge":
		return procedure{sql.Schema{text("hash"), number("fast_forward"), number("conflicts"), text("message")},
			(*call).merge}, true
	case "dolt_reset":
		return procedure{status, (*call).reset}, true
	case "dolt_revert":
		return procedure{picked, (*call).revert}, true
	case "dolt_tag":
		return procedure{status, (*call).tag}, true
	case "relaychain_default_branch":
		return procedure{sql.Schema{text("branch")}, (*call).defaultBranch}, true
	case "relaychain_publish":
		return procedure{sql.Schema{text("hash")}, (*call).publish}, true
	}
	return procedure{}, false
}

func (p provider) ExternalStoredProcedures(
	ctx *sql.Context, name string,
) ([]sql.ExternalStoredProcedureDetails, error) {
	if _, found := findProcedure(name); !found {
		return nil, nil // SHOW CREATE PROCEDURE goes on to those that came from Dolt
	}
	details, err := p.ExternalStoredProcedure(ctx, name, 0)
	if err != nil {
		return nil, err
	}
	return []sql.ExternalStoredProcedureDetails{*details}, nil
}

func (provider) ExternalStoredProcedure(
	_ *sql.Context, name string, _ int,
) (*sql.ExternalStoredProcedureDetails, error) {
	p, found := findProcedure(name)
	if !found {
		return nil, nil // the planner goes on to those that came from Dolt
	}
	function := func(ctx *sql.Context, args ...string) (sql.RowIter, error) {
		s := sessionOf(ctx)
		if s.current.callDatabase == "" {
			return nil, sql.ErrNoDatabaseSelected.New()
		}
		c := &call{
			FlagSet: pflag.NewFlagSet(name, pflag.ContinueOnError), ctx: ctx, session: s,
			at: s.locate(s.current.callDatabase), args: args,
		}
		c.SetOutput(io.Discard)
		row, err := p.run(c)
		if err != nil {
			return nil, err
		}
		return sql.RowsToRowIter(row), nil
	}
	// Rights are checked when a procedure starts to write.
	return &sql.ExternalStoredProcedureDetails{Name: name, Schema: p.schema, Function: function, ReadOnly: true}, nil
}

func succeeded(err error) (sql.Row, error) { return sql.Row{int64(0)}, err }

// parse reads the flags that were declared, and returns between least and most other arguments.
func (c *call) parse(least, most int, usage string) ([]string, error) {
	if err := c.Parse(c.args); err != nil {
		return nil, c.misuse(err.Error(), usage)
	}
	if c.NArg() < least || c.NArg() > most {
		return nil, c.misuse("wrong number of arguments", usage)
	}
	return c.Args(), nil
}

func (c *call) misuse(problem, usage string) error {
	return mysql.NewSQLError(mysql.ERWrongArguments, mysql.SSUnknownSQLState, "%s; usage: %s(%s)", problem,
		c.Name(), usage)
}

// revision gives the i-th argument that is not a flag, or HEAD.
func (c *call) revision(i int) string {
	if i < c.NArg() {
		return c.Arg(i)
	}
	return "HEAD"
}

// tx commits the open transaction, as DDL does, and gives one for changing refs.
func (c *call) tx() (*vcs.Tx, error) {
	if err := c.session.tx.StartWriting(); err != nil {
		return nil, err
	}
	err := c.session.commitEarlierWork(c.ctx)
	return c.session.tx.Tx, err
}

var authorForm = regexp.MustCompile(`^\s*([^<>\s][^<>]*?)\s*<([^<>]+)>\s*$`)

// signing declares the flags that describe a commit or a tag. The function returned reads them.
func (c *call) signing() func() (commit.Meta, error) {
	message, author, date := c.StringP("message", "m", "", ""), c.String("author", "", ""), c.String("date", "", "")
	return func() (commit.Meta, error) {
		meta := c.session.client.meta(*message)
		if *author != "" {
			parts := authorForm.FindStringSubmatch(*author)
			if parts == nil {
				return meta, fmt.Errorf("--author is %q, not of the form 'Name <email>'", *author)
			}
			meta.Author.Name, meta.Author.Email = parts[1], parts[2] // the committer stays the login, for blame and the log
		}
		if *date != "" {
			var valid bool
			if meta.Author.Time, valid = parseTime(*date); !valid {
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
		return nil, c.misuse("these arguments do not go together", usage)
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
	names, err := c.parse(0, 1, "[branch]")
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		revision, err := c.session.tx.Resolve(c.ctx, vcs.Name{Database: c.at.Database})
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

// parseNames is parse for a procedure that can delete several refs.
func (c *call) parseNames(usage string) ([]string, error) {
	names, err := c.parse(1, math.MaxInt, usage)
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
	if c.at.Revision == names[0] && c.session.locate(c.session.GetCurrentDatabase()) == c.at {
		c.switchTo(names[1])
	}
	return nil
}

func (c *call) checkout() (sql.Row, error) {
	const usage = "branch | '-b'|'-B', name, [start]"
	create, overwrite := c.BoolP("b", "b", false, ""), c.BoolP("B", "B", false, "")
	names, err := c.parse(1, 2, usage)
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
		return nil, c.misuse("there is no working set to restore tables in", usage)
	default:
		revision, err := c.session.tx.Resolve(c.ctx, c.at.Relative(names[0]))
		if err != nil {
			return nil, err
		}
		if revision.Branch == "" {
			return nil, fmt.Errorf("%s is not a branch; to read it, USE `%s/%s`", names[0], revision.Database, names[0])
		}
		names[0] = revision.Branch
	}
	c.switchTo(names[0])
	return sql.Row{int64(0), fmt.Sprintf("Switched to branch '%s'", names[0])}, nil
}

// switchTo makes the plain name of the call's database mean a branch, and leaves any revision of it that was in use.
func (c *call) switchTo(branch string) {
	s := c.session
	if s.branches == nil {
		s.branches = make(map[string]string)
	}
	s.branches[strings.ToLower(c.at.Database)] = branch
	if current := s.locate(s.GetCurrentDatabase()).Database; strings.EqualFold(current, c.at.Database) {
		s.SetCurrentDatabase(current)
	}
	if used := s.usedDatabase; used != nil && strings.EqualFold(s.locate(*used).Database, c.at.Database) {
		*used = s.locate(*used).Database
	}
}

// add has no staging area to fill. It asks the session's next commit to own the writes of other sessions too.
func (c *call) add() (sql.Row, error) {
	c.session.addedAll = true
	return succeeded(nil)
}

func (c *call) commit() (sql.Row, error) {
	const usage = "'-m', message, ['-a'], ['--author', 'Name <email>'], ['--date', time], ['--allow-empty'], " +
		"['--amend']"
	meta, allowEmpty, amend := c.signing(), c.Bool("allow-empty", false, ""), c.Bool("amend", false, "")
	all, allAndNew := c.BoolP("all", "a", false, ""), c.BoolP("ALL", "A", false, "")
	c.Bool("skip-empty", false, "") // a commit with nothing to describe is always skipped
	if _, err := c.parse(0, 0, usage); err != nil {
		return nil, err
	}
	s := c.session
	options := vcs.CommitOptions{AllowEmpty: *allowEmpty, Amend: *amend}
	var err error
	if options.Meta, err = meta(); err != nil {
		return nil, err
	}
	if err := s.tx.StartWriting(); err != nil {
		return nil, err
	}
	if options.Branch = s.tx.Edited(); options.Branch == nil {
		if options.Branch, err = s.open(c.ctx, s.current.callDatabase); err != nil {
			return nil, err
		}
	}
	if options.Message == "" {
		if !*amend {
			return nil, c.misuse("a commit needs a message", usage)
		}
		options.Message = options.Branch.Commit.Message
	}
	// The writes that the message is meant for may be committed already.
	if *all || *allAndNew {
		options.Adopt = vcs.AdoptAll
	} else if s.tx.Edited() == nil && !*allowEmpty {
		if options.Adopt = vcs.AdoptOwn; s.addedAll {
			options.Adopt = vcs.AdoptAll
		}
	}
	outcome, err := s.tx.Commit(c.ctx, options)
	s.addedAll = s.addedAll && err != nil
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
	if _, err := c.parse(0, 1, usage); err != nil {
		return nil, err
	}
	if !*hard {
		return nil, c.misuse("there is no working set, so only a hard reset is possible", usage)
	}
	s := c.session
	if err := s.tx.StartWriting(); err != nil {
		return nil, err
	}
	if edited := s.tx.Edited(); edited != nil {
		current, err := s.open(c.ctx, s.current.callDatabase)
		if err != nil {
			return nil, err
		}
		if edited != current {
			return nil, errors.New("the transaction has edits on another branch; commit or roll back first")
		}
		if _, err := s.tx.Resolve(c.ctx, c.at.Relative(c.revision(0))); err != nil {
			return nil, err
		}
		s.restart()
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
		return nil, c.misuse("wrong number of arguments", usage)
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
