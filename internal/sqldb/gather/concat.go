package gather

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sqldb/bounds"
)

// concatCall is a GROUP_CONCAT. The engine's leaves out empty texts, and every argument but the first.
type concatCall struct {
	parts     []sql.Expression
	order     ordering
	separator string
	maxLength int
}

func startConcat(ctx *sql.Context, e *aggregation.GroupConcat) starter {
	// The engine has no other way to tell what the call said.
	fields := reflect.ValueOf(e).Elem()
	c := &concatCall{parts: e.OutputExpressions(), separator: fields.FieldByName("separator").String(), maxLength: int(fields.FieldByName("maxLen").Int())}
	if c.maxLength < 0 {
		c.maxLength = math.MaxInt
	}
	for i, conditions := 0, fields.FieldByName("sortConditions"); i < conditions.Len(); i++ {
		c.order.add(ctx, e.Children()[i], sql.SortOrder(conditions.Index(i).FieldByName("Order").Uint()))
	}
	start := func() (tally, error) { return &concat{concatCall: c}, nil }
	if fields.FieldByName("distinct").String() != "" {
		return distinctly(ctx, c.parts, start)
	}
	return start
}

type concat struct {
	*concatCall
	items []concatItem
}

type concatItem struct {
	text     string
	sortedBy sql.Row
}

func (c *concat) Update(ctx *sql.Context, row sql.Row) (err error) {
	var item concatItem
	for _, part := range c.parts {
		value, err := part.Eval(ctx, row)
		if value == nil || err != nil {
			return err
		}
		text, err := textOf(ctx, value, part.Type(ctx))
		if err != nil {
			return err
		}
		item.text += text
	}
	item.sortedBy, err = evaluate(ctx, nil, c.order.exprs, row)
	c.items = append(c.items, item)
	return err
}

// textOf gives a value as a client would see it.
func textOf(ctx *sql.Context, value any, typ sql.Type) (string, error) {
	if types.IsText(typ) || types.IsEnum(typ) || types.IsSet(typ) || types.IsBit(typ) {
		text, _, err := types.ConvertToCollatedString(ctx, value, typ)
		return text, err
	}
	text, err := typ.SQL(ctx, nil, value)
	return text.ToString(), err
}

func (c *concat) Eval(ctx *sql.Context) (any, error) {
	if len(c.items) == 0 {
		return nil, nil
	}
	if err := sortStably(ctx, c.order, c.items, func(item concatItem) sql.Row { return item.sortedBy }); err != nil {
		return nil, err
	}
	var joined strings.Builder
	for i := 0; i < len(c.items) && joined.Len() <= c.maxLength; i++ {
		if i > 0 {
			joined.WriteString(c.separator)
		}
		joined.WriteString(c.items[i].text)
		if err := bounds.CheckAggregate(ctx, joined.String()); err != nil && joined.Len() <= c.maxLength {
			return nil, err
		}
	}
	text := joined.String()
	if len(text) > c.maxLength {
		ctx.Warn(erCutByGroupConcat, "A result was cut by GROUP_CONCAT() at group_concat_max_len, %d bytes", c.maxLength)
		end, binary := c.maxLength, slices.ContainsFunc(c.parts, func(e sql.Expression) bool { return types.IsBinaryType(e.Type(ctx)) })
		for !binary && end > 0 && !utf8.RuneStart(text[end]) {
			end--
		}
		text = text[:end]
	}
	return text, bounds.CheckAggregate(ctx, text)
}

const erCutByGroupConcat = 1260
