package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/internal/base/textfile"
)

// word is one word of a transaction's line.
type word struct {
	// text has no quotes, escapes or placeholders left.
	text   string
	quoted bool
	holes  []hole
	// dollars has what follows each $ that opens no hole, and so may be a NAME without its braces.
	dollars []string
}

// hole is where ${name:width} stood in a word.
type hole struct {
	name          string
	offset, width int
}

var placeholder = regexp.MustCompile(`\$\{([^{}:]*)(?::0*([0-9]{1,2}))?\}`)

// splitWords cuts a line into words, without its comments.
func splitWords(line string) ([]word, error) {
	written, err := textfile.Words(line)
	if err != nil {
		return nil, err
	}
	words := make([]word, len(written))
	for i, w := range written {
		if words[i], err = expand(w); err != nil {
			return nil, err
		}
	}
	return words, nil
}

// expand takes the placeholders out of a word that is not in single quotes, and
// then reads its escapes.
func expand(written textfile.Word) (word, error) {
	w := word{quoted: written.Quote != 0}
	if written.Quote == '\'' {
		w.text = written.Raw
		return w, nil
	}
	holes := placeholder.FindAllStringSubmatch(written.Raw, -1)
	for i, raw := range placeholder.Split(written.Raw, -1) {
		// Stored as text, it would give every run of the transaction the same key.
		if _, rest, found := strings.Cut(raw, "${"); found {
			return w, fmt.Errorf("%s is not ${NAME} or ${NAME:WIDTH}, such as ${seq:20}: use single quotes if it is plain text", blob("${"+rest))
		}
		w.dollars = append(w.dollars, strings.Split(raw, "$")[1:]...)
		literal, err := textfile.Word{Raw: raw, Quote: written.Quote}.Text()
		if err != nil {
			return w, err
		}
		w.text += literal
		if i < len(holes) {
			width, _ := strconv.Atoi(holes[i][2]) // 0 if there is none
			w.holes = append(w.holes, hole{name: holes[i][1], offset: len(w.text), width: width})
		}
	}
	return w, nil
}

// keyword returns w in lower case, or nothing if it can only be data.
func (w word) keyword() string {
	if w.quoted || len(w.holes) > 0 {
		return ""
	}
	return strings.ToLower(w.text)
}
