package bootstrap

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/base/textfile"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// LayoutExample shows each kind of line that ParseLayout reads.
const LayoutExample = `# Each split key starts a range. "Double quotes" take Go's escapes, and 'single quotes' none.
split east/{00000075}
split "west/{a b}"

# A key prefix, then its preferred regions, home first. "" matches every key.
place east/ east,central,west
place west/ west,central,east

# Optional round trips, for every pair of regions. They say which is nearest.
rtt east central 30ms
rtt east west 75ms
rtt central west 45ms
`

// ParseLayout reads init's file, in UTF-8 or marked UTF-16, with any line endings.
// Errors name the line. What depends on the nodes is left to NewPlan.
func ParseLayout(r io.Reader) (Layout, error) {
	data, err := io.ReadAll(io.LimitReader(r, maxPlanBytes+1))
	if err != nil {
		return Layout{}, err
	}
	if len(data) > maxPlanBytes {
		return Layout{}, fmt.Errorf("the file is over the limit of %d MB", maxPlanBytes>>20)
	}
	lines, err := textfile.Lines(data)
	if err != nil {
		return Layout{}, err
	}
	p, blank := parser{seen: map[subject]int{}}, true
	for number, line := range lines {
		p.line, blank = number, blank && strings.TrimSpace(line) == ""
		if err := p.parse(line); err != nil {
			return Layout{}, fmt.Errorf("line %d: %w", p.line, err)
		}
	}
	if blank {
		// A script that failed to write the file would otherwise create the cluster for good with no placement.
		return Layout{}, errors.New("the file is empty: to create a cluster with no split keys or placement, give no file")
	}
	return p.layout, nil
}

// subject is what a line is about, which no other line may be.
type subject struct{ verb, name string }

type parser struct {
	layout Layout
	line   int
	seen   map[subject]int // to the line
}

func (p *parser) parse(line string) error {
	words, err := fields(line)
	if err != nil || len(words) == 0 {
		return err
	}
	var name string
	switch verb, args := words[0], words[1:]; verb {
	case "split":
		name, err = p.split(args)
	case "place":
		name, err = p.place(args)
	case "rtt":
		name, err = p.roundTrip(args)
	default:
		err = fmt.Errorf("%.60q is not split, place or rtt: to split at a key, write `split KEY`", verb)
	}
	if err != nil {
		return err
	}
	if first, repeated := p.seen[subject{words[0], name}]; repeated {
		return fmt.Errorf("%s %q is already on line %d", words[0], name, first)
	}
	p.seen[subject{words[0], name}] = p.line
	return nil
}

func (p *parser) split(args []string) (string, error) {
	if len(args) != 1 {
		return "", errors.New("write `split KEY`, with quotes around a key that has spaces or starts with #")
	}
	key := []byte(args[0])
	p.layout.Splits = append(p.layout.Splits, key)
	return args[0], checkSplit(key)
}

func (p *parser) place(args []string) (string, error) {
	only := len(args) > 0 && args[len(args)-1] == "--only"
	if only {
		args = args[:len(args)-1]
	}
	if len(args) < 2 {
		return "", errors.New("write `place PREFIX REGION[,REGION...] [--only]`, with \"\" as the prefix of every key")
	}
	regions := strings.FieldsFunc(strings.Join(args[1:], ","), func(r rune) bool { return r == ',' })
	policy := placement.Policy{Prefix: []byte(args[0]), Regions: regions, Only: only}
	p.layout.Policies = append(p.layout.Policies, policy)
	return args[0], policy.Validate()
}

func (p *parser) roundTrip(args []string) (string, error) {
	if len(args) != 3 || args[0] == args[1] {
		return "", errors.New("write `rtt REGION OTHER-REGION TIME`")
	}
	trip, err := time.ParseDuration(args[2])
	if err != nil || trip < 0 {
		return "", fmt.Errorf("%q is not a time such as 30ms", args[2])
	}
	p.layout.Nearness = append(p.layout.Nearness, placement.RoundTrip{A: args[0], B: args[1], Time: trip})
	return min(args[0], args[1]) + " " + max(args[0], args[1]), errors.Join(placement.CheckRegion(args[0]), placement.CheckRegion(args[1]))
}

// strayPunctuation matches a bare key in backquotes, or one that ends in a closing
// quote, a separator or a wildcard.
var strayPunctuation = regexp.MustCompile("^`|['\"`’”»,;*]$")

// fields returns the words of a line. Each is a key or a name, in which a stray
// character would go unnoticed: a policy that has one simply matches nothing.
func fields(line string) ([]string, error) {
	words, err := textfile.Words(line)
	if err != nil {
		return nil, err
	}
	texts := make([]string, len(words))
	for i, w := range words {
		if texts[i], err = w.Text(); err != nil {
			return nil, err
		}
		if err := w.CheckVisible(); err != nil {
			return nil, err
		}
		if i == 1 && w.Quote == 0 && strayPunctuation.MatchString(w.Raw) {
			return nil, fmt.Errorf(`%.60q has punctuation around it: remove that, or put the word in " or ' if it is meant`, w.Raw)
		}
		if i == 1 && w.Quote == 0 && texts[0] == "place" {
			if prefix, ok := account.PrefixOf(w.Raw); ok {
				return nil, fmt.Errorf(`%.60q looks like an account's name, which is not a key: write %.60q for the account, or put the word in " or ' if it is meant`,
					w.Raw, prefix)
			}
		}
	}
	return texts, nil
}
