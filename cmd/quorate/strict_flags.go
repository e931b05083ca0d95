package main

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// creatingCommands fix values for the life of a cluster.
var creatingCommands = []string{"dev", "cluster create", "backup restore"}

// decimalMapper replaces the parser's own, which reads 010 as 8.
var decimalMapper = kong.KindMapper(reflect.Int, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("int")
	if err != nil {
		return err
	}
	number, err := strconv.Atoi(token.String())
	if err != nil {
		return fmt.Errorf("expected a decimal integer but got %q", token.String())
	}
	target.SetInt(int64(number))
	return nil
}))

// optionalTextFlags may be empty: their value is a free text, or an earlier answer that a first call lacks.
var optionalTextFlags = []string{"note", "after", "session-token"}

// checkFlags refuses the flags for which a command would choose a value silently: the default for an empty one, as
// from an unset shell variable, or in one of creatingCommands the last of several.
func checkFlags(invocation *kong.Context) error {
	command, _, _ := strings.Cut(invocation.Command(), " <")
	isSeen := map[*kong.Flag]bool{}
	for _, element := range invocation.Path {
		switch flag := element.Flag; {
		case flag == nil:
		case isSeen[flag] && !flag.IsCumulative() && slices.Contains(creatingCommands, command):
			return fmt.Errorf("--%s is repeated, expected it once", flag.Name)
		case isFlagEmpty(flag) && !slices.Contains(optionalTextFlags, flag.Name):
			return fmt.Errorf("--%s is empty, expected a value", flag.Name)
		default:
			isSeen[flag] = true
		}
	}
	return nil
}

// isFlagEmpty is also true if one value of a repeated flag is empty.
func isFlagEmpty(flag *kong.Flag) bool {
	if values, isList := flag.Target.Interface().([]string); isList && flag.Tag.Sep == -1 && slices.Contains(values, "") {
		return true
	}
	kind := flag.Target.Kind()
	return (kind == reflect.String || kind == reflect.Slice) && flag.Target.Len() == 0
}
