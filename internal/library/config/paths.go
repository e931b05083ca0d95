package config

// Package filepath removes ".." with the name before it. If that name is a link, the kernel
// takes the parent of its target instead, so a check and a write can reach different files.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// ResolveParentReferences returns a path without ".." that names the same file for the kernel. That file need not
// exist. A path without ".." is returned unchanged, and so are the links after the last "..".
func ResolveParentReferences(path string) (string, error) {
	index := strings.LastIndex("/"+path+"/", "/../")
	if index < 0 {
		return path, nil
	}
	directory, remainder := path[:index+len("..")], path[index+len(".."):]
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		directory = workingDirectory + "/" + directory
	}
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return "", err
	}
	return filepath.Join(directory, remainder), nil
}

// MakeAbsolutePath is filepath.Abs after ResolveParentReferences.
func MakeAbsolutePath(path string) (string, error) {
	path, err := ResolveParentReferences(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// resolvePathFields makes the paths of a config in directory absolute, unless they are empty. Older
// releases removed ".." lexically and may have stored data there, so that path stays if only it exists.
func resolvePathFields(directory string, fields ...*string) error {
	for _, field := range fields {
		path := *field
		if path == "" {
			continue
		} else if !filepath.IsAbs(path) {
			path = directory + "/" + path
		}
		lexicalPath := filepath.Clean(path)
		resolvedPath, err := MakeAbsolutePath(path)
		if *field = lexicalPath; err != nil || resolvedPath == lexicalPath {
			continue // The file's reader reports a missing directory.
		}
		lexicalInfo, lexicalErr := os.Stat(lexicalPath)
		resolvedInfo, resolvedErr := os.Stat(resolvedPath)
		if os.IsNotExist(lexicalErr) {
			*field = resolvedPath
		} else if resolvedErr == nil && !os.SameFile(lexicalInfo, resolvedInfo) {
			return fmt.Errorf(`%s has ".." after a link, and can mean %s or %s; expected one of those`, path, resolvedPath, lexicalPath)
		}
	}
	return nil
}
