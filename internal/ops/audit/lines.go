package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"time"
)

// damaged is the action of a record that stands for lines which cannot be read.
const damaged = "(damaged)"

// unchecked returns r as release 0.3 wrote it.
func (r Record) unchecked() []byte {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(r) // Strings and integers always encode.
	return line.Bytes()
}

// line returns r as a file has it. Its last field is the checksum of the text before that.
func (r Record) line() []byte { return withChecksum(bytes.TrimSuffix(r.unchecked(), []byte("}\n"))) }

const checksumField = `,"crc32":"`

func withChecksum(text []byte) []byte {
	return fmt.Appendf(nil, "%s%s%08x\"}\n", text, checksumField, crc32.ChecksumIEEE(text))
}

func parseLine(line []byte) (r Record, sound bool) {
	if json.Unmarshal(line, &r) != nil || r.Kind == "" {
		return r, false
	}
	if text, _, checked := bytes.Cut(line, []byte(checksumField)); checked {
		return r, bytes.Equal(line, withChecksum(text))
	}
	return r, bytes.Equal(line, r.unchecked())
}

var headerLine = regexp.MustCompile(`^\{"includes_sha256":"[0-9a-f]{64}"\}\n$`)

// isUnfinished reports whether a line is empty, or is the start of one whose write never succeeded.
func isUnfinished(line []byte) bool {
	line = bytes.TrimSuffix(line, []byte("\n"))
	err := json.NewDecoder(bytes.NewReader(line)).Decode(new(Record))
	return len(line) == 0 || errors.Is(err, io.ErrUnexpectedEOF) && !bytes.HasSuffix(line, []byte("}"))
}

// decode visits the files' records, and one that counts each run of damaged lines. That has the
// latest time that they can have had, so a search of any period that may include them shows it.
func (f *files) decode(visit func(Record), files ...[]byte) {
	var lost uint64
	report := func(before int64) {
		if lost > 0 {
			visit(Record{UnixNano: before - 1, Kind: f.kind, Node: f.node, Action: damaged, Detail: "records up to this time, which this node's disk has not kept as they were written", Count: lost})
		}
		lost = 0
	}
	for _, file := range files {
		for line := range bytes.Lines(file) {
			if r, sound := parseLine(line); sound {
				report(r.UnixNano)
				visit(r)
			} else if !headerLine.Match(line) && !isUnfinished(line) {
				lost++
			}
		}
	}
	report(time.Now().UnixNano())
}
