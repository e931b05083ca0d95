package main

import (
	"reflect"
	"strings"
)

// selectGrammar returns a commandLine that holds only the command that arguments begin with, or
// the whole one. Building the parser of every command would take most of the time of a client command.
func selectGrammar(arguments []string) any {
	for field := range reflect.TypeFor[commandLine]().Fields() {
		// A name of several words, which has a hyphen on the command line, gets the whole grammar.
		if len(arguments) > 0 && arguments[0] == strings.ToLower(field.Name) {
			return reflect.New(reflect.StructOf([]reflect.StructField{field})).Interface()
		}
	}
	return &commandLine{}
}
