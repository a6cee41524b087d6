package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// word is one word of a transaction's line.
type word struct {
	// text has no quotes, escapes or placeholders left.
	text   string
	quoted bool
	holes  []hole
}

// hole is where ${name:width} stood in a word.
type hole struct {
	name          string
	offset, width int
}

var (
	placeholder = regexp.MustCompile(`\$\{([^{}:]*)(?::([0-9]{1,2}))?\}`)
	// A quote counts only at the start of a word, so {"a":1} keeps its own.
	doubleQuoted = regexp.MustCompile(`^"(?:[^"\\]|\\.)*"`)
	singleQuoted = regexp.MustCompile(`^'[^']*'`)
)

// splitWords cuts a line into words, up to any comment.
func splitWords(line string) ([]word, error) {
	if !utf8.ValidString(line) {
		return nil, errors.New(`it is not UTF-8: save the file as UTF-8, and write other bytes as "\xHH"`)
	}
	var words []word
	for {
		line = strings.TrimLeftFunc(line, unicode.IsSpace)
		if line == "" || line[0] == '#' {
			return words, nil
		}
		w, rest, err := cutWord(line)
		if err != nil {
			return nil, err
		}
		if next, _ := utf8.DecodeRuneInString(rest); rest != "" && !unicode.IsSpace(next) {
			return nil, fmt.Errorf("a space must follow the closing quote, not %s", blob(rest))
		}
		words, line = append(words, w), rest
	}
}

func cutWord(line string) (w word, rest string, err error) {
	if raw := singleQuoted.FindString(line); raw != "" {
		return word{text: raw[1 : len(raw)-1], quoted: true}, line[len(raw):], nil
	}
	if raw := doubleQuoted.FindString(line); raw != "" {
		if w, err = expand(raw[1:len(raw)-1], true); err != nil {
			err = fmt.Errorf(`%s has a bad escape: write \\ for a backslash, or use single quotes`, raw)
		}
		return w, line[len(raw):], err
	}
	raw := line
	if end := strings.IndexFunc(line, unicode.IsSpace); end >= 0 {
		raw = line[:end]
	}
	switch first, _ := utf8.DecodeRuneInString(raw); {
	case first == '"' || first == '\'':
		return w, "", fmt.Errorf("the quote before %s is not closed on this line", blob(raw[1:]))
	case unicode.Is(unicode.Quotation_Mark, first):
		return w, "", fmt.Errorf(`%s starts with a typographic quote: use " or ', around it too if it is meant`, raw)
	case strings.ContainsFunc(raw, func(r rune) bool { return !strconv.IsPrint(r) }):
		return w, "", fmt.Errorf("%s has an invisible character: remove it, or quote the word", blob(raw))
	}
	w, err = expand(raw, false)
	return w, line[len(raw):], err
}

// expand takes the placeholders out of raw, and reads its escapes if it was quoted.
func expand(raw string, quoted bool) (w word, err error) {
	w.quoted = quoted
	holes := placeholder.FindAllStringSubmatch(raw, -1)
	for i, literal := range placeholder.Split(raw, -1) {
		if quoted {
			if literal, err = unescape(literal); err != nil {
				return w, err
			}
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
