package repo

import "context"

type commandedKey struct{}

// Commanded marks work that an operator has asked for, unlike what a node does by itself.
func Commanded(ctx context.Context) context.Context {
	return context.WithValue(ctx, commandedKey{}, true)
}

// IsCommanded reports whether ctx comes from Commanded.
func IsCommanded(ctx context.Context) bool { return ctx.Value(commandedKey{}) != nil }
