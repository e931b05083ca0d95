// Command mocknode serves the transcripts of a directory to a client's test, as clients/conformance/README.md describes.
package main

import (
	"encoding/json"
	"io"
	"log"
	"os"

	"github.com/nivara-health/quorate/internal/verify/clienttest"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: mocknode TRANSCRIPT_DIRECTORY")
	}
	cases, err := clienttest.StartCases(os.Args[1])
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(cases)
	}
	if err != nil {
		log.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}
