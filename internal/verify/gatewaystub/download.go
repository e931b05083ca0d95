package gatewaystub

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
)

const (
	// filterParameter selects the lines of the call log that contain its value.
	filterParameter     = "contains"
	downloadBufferBytes = 64 << 10
)

// AddLineFilter returns a source for OpenCallLog that may omit the lines without text. A path omits none.
func AddLineFilter(source, text string) string {
	if !strings.HasPrefix(source, "http://") || strings.Contains(source, "?") {
		return source
	}
	return source + "?" + url.Values{filterParameter: {text}}.Encode()
}

// handleCallLog serves the logs of all shards in turn. It aborts the response if one is incomplete.
func (s *server) handleCallLog(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/x-ndjson")
	for index := range s.shards.urls {
		var err error
		if index == s.shards.ownIndex {
			err = s.log.copyLines(writer, []byte(request.URL.Query().Get(filterParameter)))
		} else if !s.shards.isLocalRequest(request) {
			err = s.shards.copyResponse(request.Context(), writer, index, http.MethodGet, request.URL.RequestURI(), nil)
		}
		if err != nil {
			if request.Context().Err() == nil {
				s.logger.Warn("cannot serve the call log", "shard_index", index, "error", err)
			}
			panic(http.ErrAbortHandler)
		}
	}
}

// copyLines writes to output the complete lines of the file that contain text.
func (l *fileLog) copyLines(output io.Writer, text []byte) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(l.file, 0, l.getSize()), maxLineBytes)
	writer := bufio.NewWriterSize(output, downloadBufferBytes)
	for {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return writer.Flush()
		}
		if err == nil && bytes.Contains(line, text) {
			_, err = writer.Write(line)
		}
		if err != nil {
			return err
		}
	}
}
