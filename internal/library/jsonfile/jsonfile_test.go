package jsonfile

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type exampleFile struct {
	Count int `json:"count"`
	Nodes []struct {
		URL string `json:"url"`
	} `json:"nodes"`
	Labels map[string]string `json:"labels"`
}

const exampleText = "{\n\"count\": 4,\n\n\"nodes\": [{\"url\": \"a\"},\n{\"url\": \"b\"}]\n}\n"

// listVariants returns text as it is, and as Windows editors save it.
func listVariants(text string) [][]byte {
	return [][]byte{[]byte(text), []byte("\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n"))}
}

func TestAmbiguousFilesAreRefusedWithTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"count\": 4,\n\"count\": 2}":             `line 2: the key "count" repeats one on line 1`,
		"{\"count\": 4,\n\"Count\": 2}":             `line 2: the key "Count" repeats one on line 1`,
		"{\"labels\": {\"a\": \"\",\n\"A\": \"\"}}": `line 2: the key "A" repeats one on line 1`,
		"{\n\"Count\": 2}":                          `line 2: unknown field "Count"`,
		"{\"nodes\": [{},\n{\"uri\": 2}]}":          `line 2: unknown field "uri"`,
		"{\n\"count\": null}":                       "line 2: count is null",
		"{\"nodes\": [{},\nnull]}":                  "line 2: nodes[1] is null",
		"{\n\"count\": \"secret\"}":                 "line 2: count is invalid, expected a value of type int",
		"{\n\"count\": 1.5}":                        "line 2: count is invalid",
		"{\n\"count\": 1,}":                         "line 2: not valid JSON",
		"{\n\"count\": 1":                           "line 2: not valid JSON",
		"{}\n{}":                                    "line 2: not valid JSON",
		"{}\n}":                                     "line 2: not valid JSON",
		"\nnull":                                    "line 2: the document is not an object",
		"\n":                                        "the file is empty",
		`{"nodes":` + strings.Repeat("[", 99):       "line 1: values are nested more than 16 deep",
	} {
		for _, content := range listVariants(text) {
			_, err := Decode(content, &exampleFile{})
			require.ErrorContains(t, err, expected, "%q", content)
			require.NotContains(t, err.Error(), "secret")
		}
	}
}

func TestValidationErrorsGetTheLineOfTheirValue(t *testing.T) {
	for _, content := range listVariants(exampleText) {
		var file exampleFile
		document, err := Decode(content, &file)
		require.NoError(t, err)
		require.Equal(t, 4, file.Count)
		require.NoError(t, document.Locate(nil))
		for message, expectedLine := range map[string]string{
			"count is 4": "2", "nodes[1].url is short": "5", "nodes[1]: url: short": "5", "nodes[1].zone is empty": "5",
			"nodes has 2 entries": "4", "labels is required": "1",
		} {
			require.EqualError(t, document.Locate(errors.New(message)), "line "+expectedLine+": "+message)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(exampleText))
	f.Fuzz(func(t *testing.T, content []byte) {
		var file exampleFile
		if document, err := Decode(content, &file); err == nil && file.Count != 0 {
			require.True(t, document.Has("count"))
		}
	})
}

func TestInvalidTimeNamesItsFormat(t *testing.T) {
	_, err := Decode([]byte(`{"created_at": "2020-01-10 18:00"}`), &map[string]time.Time{})
	require.ErrorContains(t, err, "created_at is invalid, expected an RFC 3339 time")
}
