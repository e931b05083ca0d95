// Command caller is a test module of package echo.
package main

import (
	"github.com/nivara-health/quorate/internal/testmodules/echo"
	"github.com/nivara-health/quorate/sdk"
)

func init() { sdk.Register(echo.Caller) }

func main() {}
