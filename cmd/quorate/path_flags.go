package main

// Commands derive further paths with package filepath, which is wrong for ".." after a link. So no path reaches them with "..".

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/nivara-health/quorate/internal/library/config"
)

// The flags with pathPlaceholders and the arguments with pathArgumentNames are paths.
var (
	pathPlaceholders  = []string{"FILE", "DIR"}
	pathArgumentNames = []string{"directory", "file", "path"}
)

// wrapPathMapper precedes the parser's mapper of typeName, which calls filepath.Abs.
func wrapPathMapper(typeName string) kong.Option {
	mapper := kong.NewRegistry().RegisterDefaults().ForNamedType(typeName, reflect.TypeFor[string]())
	return kong.NamedMapper(typeName, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue("path")
		if err != nil {
			return err
		}
		path, err := config.ResolveParentReferences(token.String())
		if err != nil {
			return err
		}
		ctx.Scan.PushTyped(path, kong.FlagValueToken)
		return mapper.Decode(ctx, target)
	}))
}

func resolvePathValues(invocation *kong.Context) error {
	var values []*kong.Value
	for _, flag := range invocation.Flags() {
		if slices.Contains(pathPlaceholders, flag.PlaceHolder) && flag.Target.Kind() == reflect.String {
			values = append(values, flag.Value)
		}
	}
	for _, element := range invocation.Path {
		if argument := element.Positional; argument != nil && slices.Contains(pathArgumentNames, argument.Name) {
			values = append(values, argument)
		}
	}
	for _, value := range values {
		path, err := config.ResolveParentReferences(value.Target.String())
		if err != nil {
			return fmt.Errorf("%s: %w", value.ShortSummary(), err)
		}
		value.Target.SetString(path)
	}
	return nil
}
