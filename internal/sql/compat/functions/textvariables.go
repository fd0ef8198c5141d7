package functions

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// DeclareTextVariables makes a plain text of every system variable that has a choice of names. The engine's types for
// those call themselves texts, but lack the methods of one. Its time zones take any text, and depend on the machine.
func DeclareTextVariables() {
	variables := []sql.SystemVariable{
		&sql.MysqlSystemVariable{
			Name: "time_zone", Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
			Type: newTextVariable("time_zone", zoneName), Default: utcOffset,
		},
		&sql.MysqlSystemVariable{
			Name: "system_time_zone", Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global),
			Type: types.NewSystemStringType("system_time_zone"), Default: "UTC",
		},
	}
	for name := range sql.SystemVariables.NewSessionMap() {
		variable, _, _ := sql.SystemVariables.GetGlobal(name)
		if _, isText := variable.GetType().(sql.StringType); !isText && types.IsTextOnly(variable.GetType()) {
			retyped := *variable.(*sql.MysqlSystemVariable)
			retyped.Type = newTextVariable(name, namesOf(retyped.Type))
			variables = append(variables, &retyped)
		}
	}
	sql.SystemVariables.AddSystemVariables(variables)
}

func namesOf(choice sql.Type) func(context.Context, any) (string, error) {
	return func(ctx context.Context, value any) (string, error) {
		chosen, _, err := choice.Convert(ctx, value)
		if err != nil {
			return "", err
		}
		return choice.(sql.SystemVariableType).EncodeValue(chosen)
	}
}

// textVariable is the type of a variable that takes only some texts.
type textVariable struct {
	systemText
	spell func(context.Context, any) (string, error)
}

type systemText interface {
	sql.SystemVariableType
	sql.StringType
	sql.CollationCoercible
}

func newTextVariable(name string, spell func(context.Context, any) (string, error)) sql.Type {
	return &textVariable{types.NewSystemStringType(name).(systemText), spell}
}

func (v *textVariable) Convert(ctx context.Context, value any) (any, sql.ConvertInRange, error) {
	text, err := v.spell(ctx, value)
	return text, sql.InRange, err
}
