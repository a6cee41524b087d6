package cli

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

// byteSize is a flag such as 512MiB or 1.5GB.
type byteSize int64

var byteUnits = map[string]float64{
	"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30,
}

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s > 0 && *s%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", *s>>20)
	}
	return strconv.FormatInt(int64(*s), 10)
}

func (s *byteSize) Set(text string) error {
	number := strings.TrimRightFunc(text, unicode.IsLetter)
	n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	n *= byteUnits[strings.ToLower(text[len(number):])]
	if inRange := n >= 1 && n <= 1<<50; err != nil || !inRange {
		return fmt.Errorf("%q is not a size such as 64MB or 2GiB", text)
	}
	*s = byteSize(n)
	return nil
}

// byteRate is a flag of bytes a second, such as 10MB/s or 10MB.
type byteRate struct{ byteSize }

func (r *byteRate) Type() string          { return "size/s" }
func (r *byteRate) Set(text string) error { return r.byteSize.Set(strings.TrimSuffix(text, "/s")) }
