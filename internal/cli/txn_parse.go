package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/textfile"
)

// txn is a batch, with the words to report its result in.
type txn struct {
	conditions     []client.Condition
	conditionTexts []string
	then, orElse   []txnOp
}

type txnOp struct {
	op   client.Op
	verb string
	// text is the operation as it was written.
	text string
	// name is what placeholders call an add's sum, if anything.
	name string
}

func (t *txn) batch() client.Batch {
	b := client.Batch{If: t.conditions}
	for _, step := range t.then {
		b.Then = append(b.Then, step.op)
	}
	for _, step := range t.orElse {
		b.Else = append(b.Else, step.op)
	}
	return b
}

var sections = []string{"if", "then", "else"}

// parseTxn reads a transaction's file. Lines before any section belong to then.
func parseTxn(file []byte) (*txn, error) {
	lines, err := textfile.Lines(file)
	if err != nil {
		return nil, err
	}
	t, section := &txn{}, ""
	for number, line := range lines {
		words, err := splitWords(line)
		if err == nil && len(words) > 0 {
			if next := strings.TrimSuffix(words[0].keyword(), ":"); slices.Contains(sections, next) {
				if slices.Index(sections, next) < slices.Index(sections, section) {
					err = fmt.Errorf("%q comes after %q: a file holds one transaction, in the order if, then, else", next, section)
				}
				section, words = next, words[1:]
			} else if section == "" {
				section = "then"
			} else if section == "if" && words[0].keyword() == "and" {
				words = words[1:]
			}
		}
		if err == nil && len(words) > 0 {
			err = t.add(section, words)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
	return t, t.check()
}

func (t *txn) check() error {
	switch {
	case len(t.conditions) == 0 && len(t.orElse) > 0:
		return errors.New("there is no condition, so else would never run")
	case len(t.conditions) == 0 && len(t.then) == 0:
		return errors.New("the transaction is empty")
	}
	return nil
}

// add appends one condition or operation to a section.
func (t *txn) add(section string, words []word) error {
	p := &clause{words: words[1:], verb: words[0].keyword(), texts: []string{blob(words[0].text).String()}}
	if section == "if" {
		t.conditions = append(t.conditions, p.condition())
		t.conditionTexts = append(t.conditionTexts, strings.Join(p.texts, " "))
		return p.finish()
	}
	branch := &t.then
	if section == "else" {
		branch = &t.orElse
	}
	p.earlier = *branch
	op := p.operation()
	*branch = append(*branch, txnOp{op: op, verb: p.verb, text: strings.Join(p.texts, " "), name: p.name})
	return p.finish()
}

// clause reads one condition or operation. It keeps the first error, so that
// its readers need not each check.
type clause struct {
	verb, form, name string
	words            []word
	// texts are the words read so far, fit to print.
	texts   []string
	earlier []txnOp
	err     error
}

var (
	comparisons = map[string]client.Comparison{
		"=": client.Equal, "==": client.Equal, "!=": client.NotEqual, "<": client.Less, ">": client.Greater,
	}
	numericConditions = map[string]func(string, client.Comparison, int64) client.Condition{
		"integer": client.Integer, "version": client.Version, "create-revision": client.CreateRevision, "mod-revision": client.ModRevision,
	}
)

func (p *clause) condition() client.Condition {
	p.form = p.verb + " KEY"
	switch numeric := numericConditions[p.verb]; {
	case p.verb == "exists":
		return client.Exists(p.literal())
	case p.verb == "missing":
		return client.Missing(p.literal())
	case p.verb == "value":
		p.form += " =|!=|<|> VALUE"
		return client.Value(p.literal(), p.comparison(), []byte(p.literal()))
	case numeric != nil:
		p.form += " =|!=|<|> NUMBER"
		return numeric(p.literal(), p.comparison(), p.integer())
	}
	p.failf("%s is not a condition: use exists, missing, value, integer, version, create-revision or mod-revision, and 'then' before the operations", p.texts[0])
	return client.Condition{}
}

func (p *clause) operation() client.Op {
	p.form = p.verb + " KEY"
	switch p.verb {
	case "get":
		key, splices := p.spliced(client.InKey)
		return client.Get(key, splices...)
	case "put":
		p.form += " VALUE"
		key, inKey := p.spliced(client.InKey)
		value, inValue := p.spliced(client.InValue)
		return client.Put(key, []byte(value), append(inKey, inValue...)...)
	case "delete":
		return client.Delete(p.literal())
	case "delete-prefix":
		p.form = "delete-prefix PREFIX"
		return client.DeleteRange(p.prefix())
	case "scan":
		return p.scan()
	case "add":
		return p.addition()
	}
	p.failf("%s is not an operation: use get, put, add, delete, delete-prefix or scan", p.texts[0])
	return client.Op{}
}

func (p *clause) scan() client.Op {
	p.form = "scan PREFIX [reverse] [limit NUMBER]"
	span, opts := p.prefix(), client.ScanOptions{}
	p.options(map[string]func(){
		"reverse": func() { opts.Reverse = true },
		"limit": func() {
			if opts.MaxKeys = int(p.integer()); opts.MaxKeys < 1 {
				p.failf("the limit must be 1 or more")
			}
		},
	})
	return client.Scan(span, opts)
}

func (p *clause) addition() client.Op {
	p.form = "add KEY NUMBER [min NUMBER] [max NUMBER] [as NAME]"
	key, delta := p.literal(), p.integer()
	var bounds []client.Bound
	p.options(map[string]func(){
		"min": func() { bounds = append(bounds, client.AtLeast(p.integer())) },
		"max": func() { bounds = append(bounds, client.AtMost(p.integer())) },
		"as": func() {
			if p.name = p.literal(); p.find(p.name) >= 0 {
				p.failf("two adds are named %s", blob(p.name))
			}
		},
	})
	return client.Add(key, delta, bounds...)
}

// options runs the reader of each option that follows, at most once.
func (p *clause) options(readers map[string]func()) {
	for len(p.words) > 0 && readers[p.words[0].keyword()] != nil {
		option := p.next().keyword()
		readers[option]()
		delete(readers, option)
	}
}

func (p *clause) next() word {
	if len(p.words) == 0 {
		p.failf("a word is missing: the form is '%s'", p.form)
		return word{}
	}
	w := p.words[0]
	for _, op := range p.earlier {
		if op.name != "" && slices.ContainsFunc(w.dollars, func(rest string) bool { return strings.HasPrefix(rest, op.name) }) {
			p.failf("write ${%s} for the add's sum, or use single quotes if $%[1]s is plain text", op.name)
		}
	}
	text := w.text
	for _, h := range slices.Backward(w.holes) {
		text = text[:h.offset] + "${" + h.name + "}" + text[h.offset:]
	}
	p.words, p.texts = p.words[1:], append(p.texts, blob(text).String())
	return w
}

func (p *clause) literal() string {
	w := p.next()
	if len(w.holes) > 0 {
		p.failf("${%s} can stand only in a get or a put: use single quotes if it is plain text", w.holes[0].name)
	}
	return w.text
}

func (p *clause) spliced(splice func(op, offset, width int) client.Splice) (string, []client.Splice) {
	w := p.next()
	var splices []client.Splice
	for _, h := range w.holes {
		op := p.find(h.name)
		if op < 0 {
			p.failf("no earlier add in this branch ends with 'as %s': use single quotes if ${%[1]s} is plain text", h.name)
		}
		splices = append(splices, splice(op, h.offset, h.width))
	}
	return w.text, splices
}

func (p *clause) find(name string) int {
	return slices.IndexFunc(p.earlier, func(op txnOp) bool { return name != "" && op.name == name })
}

// prefix insists on one key group. Alone in a batch, a wider span would be
// accepted and stop where its range ends.
func (p *clause) prefix() client.Span {
	prefix := p.literal()
	if !strings.Contains(prefix, "}") {
		p.failf("the prefix %s must include a whole key group, through its '}'", blob(prefix))
	}
	return client.Prefix(prefix)
}

func (p *clause) comparison() client.Comparison {
	text := p.literal()
	comparison, ok := comparisons[text]
	if !ok {
		p.failf("%s is not one of =, !=, < and >", blob(text))
	}
	return comparison
}

func (p *clause) integer() int64 {
	text := p.literal()
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		p.failf("%s is not a whole number that fits 64 bits: write digits only, such as -1250", blob(text))
	}
	return n
}

func (p *clause) failf(format string, args ...any) {
	if p.err == nil {
		p.err = fmt.Errorf(format, args...)
	}
}

func (p *clause) finish() error {
	if len(p.words) > 0 {
		p.failf("%s is one word too many: the form is '%s', and a word with spaces needs quotes", blob(p.words[0].text), p.form)
	}
	return p.err
}
