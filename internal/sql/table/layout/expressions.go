package layout

import (
	"slices"
	"strings"
	"sync"

	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
)

// Expressions lists the stored texts of the formulas, computed defaults and checks. A nil Layout has none.
func (l *Layout) Expressions() (texts []string) {
	if l == nil {
		return nil
	}
	for _, column := range l.Columns {
		if column.Generated || strings.HasPrefix(column.Default, "(") {
			texts = append(texts, column.Default)
		}
	}
	for _, check := range l.Message.Checks {
		texts = append(texts, check.Expression)
	}
	return texts
}

// oldMeanings are found once for all statements, since that plans every expression.
type oldMeanings struct {
	once  sync.Once
	texts []string
}

// HasOldMeaning reports whether a query may compute one of the Expressions otherwise than the table does.
func (l *Layout) HasOldMeaning(text string) bool {
	l.old.once.Do(func() {
		l.old.texts = slices.DeleteFunc(l.Expressions(), func(e string) bool { return !tabledef.HasOldMeaning(l.PlainColumns(), e) })
	})
	return slices.Contains(l.old.texts, text)
}
