package functions

import (
	"cmp"
	"math"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/icu"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Without cgo, the engine's regular expressions count bytes for characters, know only ASCII's letters and digits, and
// copy $1 into a replacement as it stands.
func Regexps() hook.Correction {
	return hook.Correction{Name: "regexps", Syntax: callRegexpLike, Functions: formulaFunctions(
		Formula{Names: "regexp_like", Fewest: 2, Most: 3, Result: AlwaysOf(types.Boolean), compute: regexpLike},
		Formula{Names: "regexp_instr", Fewest: 2, Most: 6, Result: AlwaysOf(types.Int32), compute: regexpPosition},
		Formula{Names: "regexp_substr", Fewest: 2, Most: 5, Result: textOfFirst, compute: regexpPart},
		Formula{Names: "regexp_replace", Fewest: 3, Most: 6, Result: textOfFirst, compute: regexpReplace},
	)}
}

func callRegexpLike(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n, _ := node.(*sqlparser.ComparisonExpr); {
	case n == nil:
	case n.Operator == sqlparser.RegexpStr:
		return syntax.Apply("regexp_like", n.Left, n.Right), nil
	case n.Operator == sqlparser.NotRegexpStr:
		return &sqlparser.NotExpr{Expr: syntax.Apply("regexp_like", n.Left, n.Right)}, nil
	}
	return node, nil
}

// regexpSearch is the text and the pattern of a call.
type regexpSearch struct {
	*regexp.Regexp
	// skipped is the text before the position at which the search starts, and text the rest.
	skipped, text string
	args          *formulaArgs
}

// search reads the arguments. Those at the two given places are optional. It reports false if the call has failed.
func (a *formulaArgs) search(position, options int) (_ regexpSearch, ok bool) {
	const erRegexpIndex = 3686
	var flags string
	if collation, _ := SharedCollation(a.ctx, a.call.args[:2]); strings.HasSuffix(collation.Name(), "_ci") {
		flags = "i"
	}
	if options < len(a.values) {
		flags += a.text(options)
	}
	source, text, pattern := a.text(1), a.text(0), a.call.pattern.Load()
	if pattern == nil || pattern.Source != source || pattern.Flags != flags {
		var err error
		if pattern, err = icu.Compile(source, flags); err != nil {
			a.fail(err)
			return regexpSearch{}, false
		}
		a.call.pattern.Store(pattern)
	}
	if pattern.HasWordBoundary && !IsASCII(text) {
		a.fail(hook.Unsupported(`\b and \B work only on ASCII text`))
	}
	start, skipped := a.countOr(position, 1), 0
	for i := 1; i < start && skipped <= len(text); i++ {
		_, size := utf8.DecodeRuneInString(text[skipped:])
		skipped += max(size, 1)
	}
	if start < 1 || skipped > len(text) {
		a.fail(mysql.NewSQLError(erRegexpIndex, mysql.SSUnknownSQLState, "the position is outside the text"))
		return regexpSearch{}, false
	}
	if skipped > 0 && pattern.LooksBehind {
		a.fail(hook.Unsupported(`a pattern with ^, \A, \b or \B cannot start at a later position`))
	}
	return regexpSearch{pattern.Regexp, text[:skipped], text[skipped:], a}, a.err == nil
}

// matches returns the ends of the first matches and their groups. It finds as many as it has memory for at a time, and
// fails the call if there is no more.
func (s regexpSearch) matches(most int) [][]int {
	const firstMatches, bytesPerGroup = 1000, 16
	// Package regexp cannot be stopped in such a search. MySQL has a limit on its steps too.
	const mostSteps, erRegexpTimeOut = 1 << 33, 3699
	if len(s.String())*len(s.text) > mostSteps {
		s.args.fail(mysql.NewSQLError(erRegexpTimeOut, mysql.SSUnknownSQLState,
			"the regular expression is too long for a text of this size"))
		return nil
	}
	bytesPerMatch := int64(s.NumSubexp()+4) * bytesPerGroup
	for count := min(most, firstMatches); ; count = min(most, count*8) {
		release, err := memory.Reserve(int64(min(count, len(s.text)+1)) * bytesPerMatch)
		if err != nil {
			s.args.fail(err)
			return nil
		}
		found := s.FindAllStringSubmatchIndex(s.text, count)
		release()
		if s.args.fail(turns.SmallStep(s.args.ctx)); len(found) < count || count == most || s.args.err != nil {
			return found
		}
	}
}

// occurrence returns the ends of a match, or nil.
func (s regexpSearch) occurrence(number int) []int {
	number = max(number, 1)
	if matches := s.matches(number); len(matches) == number {
		return matches[number-1]
	}
	return nil
}

func regexpLike(a *formulaArgs) any {
	s, ok := a.search(anyNumberOfArguments, 2)
	var found bool
	if ok && s.mayTakeLong() {
		found = s.MatchReader(&stoppableText{strings.NewReader(s.text), a})
	} else if ok {
		found = s.MatchString(s.text)
	}
	if found {
		return 1
	}
	return 0
}

// mayTakeLong goes by the most steps that a search can need, where a repeat may stand for a thousand characters.
func (s regexpSearch) mayTakeLong() bool {
	const fewSteps, mostRepeats = 1 << 26, 1000
	return (len(s.String())+mostRepeats*strings.Count(s.String(), "{"))*len(s.text) > fewSteps
}

// stoppableText ends, and fails its call, once the statement is stopped.
type stoppableText struct {
	*strings.Reader
	args *formulaArgs
}

func (t *stoppableText) ReadRune() (rune, int, error) {
	if err := turns.SmallStep(t.args.ctx); err != nil {
		t.args.fail(err)
		return 0, 0, err
	}
	return t.Reader.ReadRune()
}

func regexpPosition(a *formulaArgs) any {
	s, ok := a.search(2, 5)
	end := a.countOr(4, 0)
	if !ok || end != 0 && end != 1 {
		return a.fail(sql.ErrInvalidArgument.New(a.call.Name))
	}
	if match := s.occurrence(a.countOr(3, 1)); match != nil {
		return 1 + utf8.RuneCountInString(s.skipped) + utf8.RuneCountInString(s.text[:match[end]])
	}
	return 0
}

func regexpPart(a *formulaArgs) any {
	if s, ok := a.search(2, 4); ok {
		if match := s.occurrence(a.countOr(3, 1)); match != nil {
			return s.text[match[0]:match[1]]
		}
	}
	return nil
}

func regexpReplace(a *formulaArgs) any {
	s, ok := a.search(3, 5)
	if !ok || s.skipped+s.text == "" {
		return ""
	}
	only := a.countOr(4, 0)
	if only < 0 {
		only = 1
	}
	result, copied := []byte(s.skipped), 0
	template, err := icu.Template(a.text(2), s.NumSubexp())
	for i, match := range s.matches(cmp.Or(only, math.MaxInt)) {
		// Each group in the template may stand for the whole match.
		most := len(result) + len(template) + strings.Count(template, "${")*(match[1]-match[0])
		if err == nil && most > len(s.skipped)+len(s.text) {
			err = limits.CheckSize(a.ctx, a.call.Name, int64(most))
		}
		if err != nil {
			return a.fail(err)
		}
		if only == 0 || i+1 == only {
			result = s.ExpandString(append(result, s.text[copied:match[0]]...), template, s.text, match)
			copied = match[1]
		}
	}
	return string(result) + s.text[copied:]
}
