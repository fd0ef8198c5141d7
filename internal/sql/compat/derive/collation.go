package derive

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// coercibility says how readily a text gives up its collation. The numbers are MySQL's, and the lower one wins.
type coercibility byte

const (
	explicit  coercibility = 0 // a COLLATE clause
	implicit  coercibility = 2 // a column, a variable or a cast
	system    coercibility = 3 // such as DATABASE()
	coercible coercibility = 4 // a literal
	numeric   coercibility = 5 // a number or a date that is read as a text
	ignorable coercibility = 6 // NULL
	// undecided is that of a text that is made of two equally strong ones. It yields to any other.
	undecided coercibility = 7
)

func (c coercibility) String() string {
	return map[coercibility]string{
		explicit: "EXPLICIT", implicit: "IMPLICIT", system: "SYSCONST", coercible: "COERCIBLE", numeric: "NUMERIC",
		ignorable: "IGNORABLE", undecided: "NONE",
	}[c]
}

// claim is the collation that a value asks for, and how strongly.
type claim struct {
	collation    sql.CollationID
	coercibility coercibility
}

func (c claim) String() string { return fmt.Sprintf("(%s,%s)", c.collation.Name(), c.coercibility) }

// with is the rule of collations: the lower coercibility wins, then bytes, then the wider character set, then _bin.
// It reports false for an illegal mix.
func (c claim) with(other claim) (_ claim, legal bool) {
	if other.coercibility == ignorable {
		return c, true
	} else if c.coercibility == ignorable {
		return other, true
	} else if other.coercibility < c.coercibility {
		c, other = other, c
	}
	own, others := c.collation.CharacterSet(), other.collation.CharacterSet()
	switch {
	case c.collation == other.collation, c.collation == sql.Collation_binary:
		return c, true
	case c.coercibility < other.coercibility: // the stronger must have room for the characters of a column
		return c, own == others || other.coercibility >= system || other.collation == sql.Collation_binary ||
			breadth(own) >= someUnicode || breadth(others) == onlyASCII
	case other.collation == sql.Collation_binary, breadth(others) > breadth(own):
		return other, true
	case own != others:
		return c, breadth(own) > breadth(others) || breadth(own) == allUnicode
	case c.coercibility == explicit:
		return c, false
	case isBinary(c.collation) && isBinary(other.collation):
		// MySQL refuses this. But our default is one of the two, and the text of a document has the other.
		return claim{sql.Collation_utf8mb4_0900_bin, c.coercibility}, true
	case isBinary(c.collation):
		return c, true
	case isBinary(other.collation):
		return other, true
	}
	return claim{own.BinaryCollation(), undecided}, true
}

func isBinary(collation sql.CollationID) bool { return strings.HasSuffix(collation.Name(), "_bin") }

// The breadths of character sets.
const (
	onlyASCII = iota
	oneScript
	someUnicode
	allUnicode
)

func breadth(charset sql.CharacterSetID) int {
	switch charset {
	case sql.CharacterSet_ascii:
		return onlyASCII
	case sql.CharacterSet_utf8mb3, sql.CharacterSet_ucs2:
		return someUnicode
	case sql.CharacterSet_utf8mb4, sql.CharacterSet_utf16, sql.CharacterSet_utf16le, sql.CharacterSet_utf32:
		return allUnicode
	}
	return oneScript
}

// settle applies the rule to the operands of an operation. Only a COLLATE clause makes up for an illegal mix among them.
// An operation that compares cannot leave a tie undecided.
func (p *pass) settle(operation string, compares bool, operands []*operand) (claim, error) {
	common, illegal := operands[0].claim, false
	for _, o := range operands[1:] {
		next, legal := common.with(o.claim)
		if !legal && next.coercibility == explicit {
			return next, illegalMix(operation, operands)
		}
		if next.coercibility == undecided && o.coercibility == coercible && common.coercibility == coercible &&
			(p.mayReadView() || p.hasParameters() || slices.ContainsFunc(operands, func(o *operand) bool { return o.coercibility < coercible })) {
			// MySQL refuses this unless another operand decides. But the texts of a view would then fail beside those of any reader who is not like its maker.
			if next = common; common.collation == p.connection {
				next = o.claim
			}
		}
		tied := next.coercibility == undecided && common.coercibility != undecided
		common, illegal = next, illegal || !legal || compares && tied
	}
	if illegal && common.coercibility != explicit {
		return common, illegalMix(operation, operands)
	}
	return common, nil
}

// mayReadView is true for a table's definition too, whose texts have been stored with their ties.
func (p *pass) mayReadView() bool {
	session, ofStatement := p.ctx.Session.(hook.Session)
	return !ofStatement || p.inView || session.ViewMentions("")
}

// hasParameters is needed since a bound text cannot be told from a literal, and in MySQL it yields to one.
func (p *pass) hasParameters() (found bool) {
	if session, ours := p.ctx.Session.(hook.Session); ours {
		syntax.WalkWhole(session.Statement(), func(node sqlparser.SQLNode) bool {
			found = found || syntax.ParameterName(node) != ""
			return !found
		})
	}
	return found
}

func illegalMix(operation string, operands []*operand) error {
	number, claims := mysql.ERCantAggregateNCollations, ""
	switch {
	case operation == unionName:
	case len(operands) == 2:
		number, claims = mysql.ERCantAggregate2Collations, fmt.Sprintf(" %s and %s", operands[0].claim, operands[1].claim)
	case len(operands) == 3:
		number = mysql.ERCantAggregate3Collations
		claims = fmt.Sprintf(" %s, %s, %s", operands[0].claim, operands[1].claim, operands[2].claim)
	}
	return mysql.NewSQLError(number, mysql.SSUnknownSQLState, "Illegal mix of collations%s for operation '%s'", claims, operation)
}
