package main

import (
	"reflect"

	"github.com/alecthomas/kong"

	"github.com/relaychain/relaychain/internal/node/config"
)

// localPath reads a flag that names a file or a directory, and gives it a form.
func localPath(form func(path string) string) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var path string
		if err := ctx.Scan.PopValueInto("path", &path); err != nil {
			return err
		}
		target.SetString(form(path))
		return config.CheckLocalPath(path)
	}
}

func asTyped(path string) string { return path }
