package textfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Word is one word of a line.
type Word struct {
	// Raw is the word as it was written, without its quotes.
	Raw string
	// Quote is the quote around it, or 0 if it is bare.
	Quote byte
}

// A quote counts only at the start of a word, so {"a":1} keeps its own.
var quotedWord = regexp.MustCompile(`^(?:"(?:[^"\\]|\\.)*"|'[^']*')`)

// lineBreaks each end a comment. A flag can hold any of them, and a file's line those that are rare.
const lineBreaks = "\n\r\v\f\u0085\u2028\u2029"

// Words cuts a line into words. One that starts with # begins a comment. "Double quotes" take
// Go's escapes, and 'single quotes' take everything as it is. It refuses what a word
// processor or a web page slips into text, which would otherwise become part of a key.
func Words(line string) ([]Word, error) {
	var words []Word
	for {
		line = strings.TrimLeftFunc(line, unicode.IsSpace)
		if line == "" {
			return words, nil
		}
		if line[0] == '#' {
			line = strings.TrimLeftFunc(line, func(r rune) bool { return !strings.ContainsRune(lineBreaks, r) })
			continue
		}
		w, rest, err := cutWord(line)
		if err != nil {
			return nil, err
		}
		words, line = append(words, w), rest
	}
}

func cutWord(line string) (w Word, rest string, err error) {
	if quoted := quotedWord.FindString(line); quoted != "" {
		w, rest = Word{Raw: quoted[1 : len(quoted)-1], Quote: quoted[0]}, line[len(quoted):]
	} else if end := strings.IndexFunc(line, unicode.IsSpace); end >= 0 {
		w.Raw, rest = line[:end], line[end:]
	} else {
		w.Raw = line
	}
	first, _ := utf8.DecodeRuneInString(w.Raw)
	next, _ := utf8.DecodeRuneInString(rest)
	switch {
	case !utf8.ValidString(w.Raw) || w.Quote == 0 && strings.ContainsRune(w.Raw, 0):
		err = errors.New(`it is not UTF-8: save the file as UTF-8, and write other bytes as "\xHH"`)
	case rest != "" && !unicode.IsSpace(next):
		err = fmt.Errorf("a space must follow the closing quote, not %.60q", rest)
	case w.Quote != 0:
	case first == '"' || first == '\'':
		err = fmt.Errorf("the quote before %.60q is not closed on this line", w.Raw[1:])
	case unicode.Is(unicode.Quotation_Mark, first):
		err = fmt.Errorf(`%.60q starts with a typographic quote: use " or ', around it too if it is meant`, w.Raw)
	default:
		err = w.CheckVisible()
	}
	return w, rest, err
}

// CheckVisible returns an error if w was written with a character that cannot be seen.
// Words checks that only of bare words, since a quoted value may be any text.
func (w Word) CheckVisible() error {
	for _, r := range w.Raw {
		if !strconv.IsPrint(r) || unicode.Is(unicode.Other_Default_Ignorable_Code_Point, r) {
			escape := strings.Trim(strconv.QuoteRuneToASCII(r), "'")
			return fmt.Errorf("%+.60q has an invisible character: remove it, or write it as %s in double quotes", w.Raw, escape)
		}
	}
	return nil
}

// Text returns what w stands for.
func (w Word) Text() (string, error) {
	if w.Quote != '"' {
		return w.Raw, nil
	}
	text, err := Unescape(w.Raw)
	if err != nil {
		return "", fmt.Errorf(`"%.60s" has a bad escape: write \\ for a backslash, or use single quotes`, w.Raw)
	}
	return text, nil
}

// Unescape reads what would stand between the quotes of a Go string. It keeps bytes that are
// not UTF-8, all of which strconv.Unquote turns into one and the same character.
func Unescape(text string) (string, error) {
	var plain []byte
	for text != "" {
		if text[0] >= utf8.RuneSelf {
			plain, text = append(plain, text[0]), text[1:]
			continue
		}
		r, multibyte, rest, err := strconv.UnquoteChar(text, '"')
		if err != nil {
			return "", err
		}
		if text = rest; multibyte {
			plain = utf8.AppendRune(plain, r)
		} else {
			plain = append(plain, byte(r))
		}
	}
	return string(plain), nil
}
