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

// checkCreationFlags refuses the flags for which one of creatingCommands would choose a value silently:
// the last of several, or the default for an empty one.
func checkCreationFlags(invocation *kong.Context) error {
	command, _, _ := strings.Cut(invocation.Command(), " <")
	if !slices.Contains(creatingCommands, command) {
		return nil
	}
	isSeen := map[*kong.Flag]bool{}
	for _, element := range invocation.Path {
		switch flag := element.Flag; {
		case flag == nil || flag.IsCumulative():
		case isSeen[flag]:
			return fmt.Errorf("--%s is repeated, expected it once", flag.Name)
		case flag.Target.Kind() == reflect.String && flag.Target.String() == "":
			return fmt.Errorf("--%s is empty, expected a value", flag.Name)
		default:
			isSeen[flag] = true
		}
	}
	return nil
}
