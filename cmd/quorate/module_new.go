package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
)

type moduleNewCommand struct {
	Directory string `arg:"" help:"Directory of the project, which must be empty or absent."`
	Name      string `help:"Name of the module. The default is that of the directory."`
}

func (c *moduleNewCommand) Run() error {
	if c.Directory == "" {
		return newUsageError("the directory argument is empty")
	}
	name := cmp.Or(c.Name, modulebuild.GetDefaultName(c.Directory))
	if err := modulebuild.CreateProject(c.Directory, name); err != nil {
		return err
	}
	fmt.Printf("Created module %s in %s. In that directory, try:\n  go test\n  quorate dev --module . --data-dir .quorate\n", name, c.Directory)
	return nil
}

type moduleUpdateSDKCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Directory that 'module new' created."`
}

func (c *moduleUpdateSDKCommand) Run() error {
	if err := modulebuild.UpdateSDK(c.Directory); err != nil {
		return err
	}
	fmt.Println("Updated", filepath.Join(c.Directory, modulebuild.SDKDirectory))
	return nil
}
