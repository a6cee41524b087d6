package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

const txnHelp = `Run conditions and operations atomically, in up to 100 key groups. They come
from FILE, from standard input, or from --if, --then and --else, one to a flag.

  if    exists KEY | missing KEY
        value KEY =|!=|<|> VALUE                    (compared as bytes)
        integer KEY =|!=|<|> NUMBER                 (a missing key is 0)
        version|create-revision|mod-revision KEY =|!=|<|> NUMBER
  then  get KEY | put KEY VALUE | delete KEY | delete-prefix PREFIX
        scan PREFIX [reverse] [limit NUMBER]
        add KEY NUMBER [min NUMBER] [max NUMBER] [as NAME]
  else  the same operations

Write one to a line. # starts a comment. "Double quotes" take escapes such as \n
and \xff, and 'single quotes' take everything as it is. In a later get or put,
${NAME} is an add's sum, and ${NAME:20} pads it with zeros to 20 digits. The add
must be in the same key group.

Exits 3 if a condition failed, after running else, or if an add broke its bound,
which undoes everything. Neither records a refusal unless else writes one, so
after exit status 4 an earlier attempt may still apply.`

func newTxnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Run conditions and operations atomically",
		Long:  txnHelp,
		Example: `  leasekeeper txn --if 'missing lock' --then 'put lock mine' --else 'get lock'
  leasekeeper txn --then 'add east/{1}/n -5 min 0' --then 'add west/{2}/n 5'
  leasekeeper txn <<'END'
  if   missing shop/{42}/id/a1
  then add shop/{42}/balance -250 min 0
       add shop/{42}/seq 1 as seq
       put shop/{42}/e/${seq:20} "coffee beans"
       put shop/{42}/id/a1 ${seq}
  else get shop/{42}/id/a1
  END`,
		Args: arguments(0, 1),
	}
	cluster := addClusterFlags(cmd, certs.Client)
	clauses := map[string]*[]string{
		"if":   cmd.Flags().StringArray("if", nil, "a condition"),
		"then": cmd.Flags().StringArray("then", nil, "an operation to run if every condition holds"),
		"else": cmd.Flags().StringArray("else", nil, "an operation to run if not"),
	}
	explicit(cmd.Flags(), sections...)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		t, err := readTxn(cmd, args, clauses)
		if err != nil {
			return err
		}
		return cluster.withClient(cmd.Context(), func(c *client.Client) error {
			done, err := c.DoAcrossGroups(cmd.Context(), t.batch())
			if errors.Is(err, client.ErrOutOfBounds) {
				return exitError{fmt.Errorf("nothing was changed: %w", err), exitNo}
			} else if err != nil {
				return err
			}
			result := t.result(done)
			if err := printWritten(cmd, result, result.print); err != nil || done.Succeeded {
				return err
			}
			return exitError{fmt.Errorf("a condition failed: %s", result.FailedCondition), exitNo}
		})
	}
	return cmd
}

func readTxn(cmd *cobra.Command, args []string, clauses map[string]*[]string) (*txn, error) {
	t, fromFlags := &txn{}, false
	for _, section := range sections {
		for _, text := range *clauses[section] {
			fromFlags = true
			words, err := splitWords(text)
			if err == nil && len(words) == 0 {
				err = errors.New("it is empty")
			} else if err == nil {
				err = t.add(section, words)
			}
			if err != nil {
				return nil, usagef(cmd, "--%s %s: %w", section, shellWord([]byte(text)), err)
			}
		}
	}
	var err error
	switch {
	case fromFlags && len(args) > 0:
		err = fmt.Errorf("%s is read as a file, which cannot go with --if, --then or --else: put each flag's words in quotes", blob(args[0]))
	case fromFlags:
		err = t.check()
	default:
		file, readErr := readInput(cmd, append(args, "-")[0], rpc.MaxMessage)
		if readErr != nil {
			return nil, readErr
		}
		t, err = parseTxn(file)
	}
	if err != nil {
		return nil, usagef(cmd, "%w", err)
	}
	return t, nil
}

type txnResult struct {
	Succeeded       bool       `json:"succeeded"`
	FailedCondition string     `json:"failed_condition,omitempty"`
	Revision        int64      `json:"revision,omitempty"`
	Results         []opResult `json:"results"`
}

type opResult struct {
	Op      string     `json:"op"`
	KVs     []keyValue `json:"kvs,omitzero"`
	Resume  blob       `json:"resume,omitempty"`
	Sum     *int64     `json:"sum,omitempty,string"` // A reader of JSON may round a number past 2^53.
	Deleted *int64     `json:"deleted,omitempty"`
}

func (t *txn) result(done client.Result) txnResult {
	result, ran := txnResult{Succeeded: done.Succeeded, Revision: done.Revision, Results: []opResult{}}, t.then
	if !done.Succeeded {
		result.FailedCondition, ran = t.conditionTexts[done.FailedCondition], t.orElse
	}
	for i, got := range done.Ops {
		r := opResult{Op: ran[i].text, Resume: got.GetResume()}
		switch ran[i].verb {
		case "get", "scan":
			r.KVs = []keyValue{}
			for _, kv := range got.GetKvs() {
				r.KVs = append(r.KVs, newKeyValue(kv))
			}
		case "add":
			r.Sum = new(got.GetNumber())
		case "delete", "delete-prefix":
			r.Deleted = new(got.GetNumber())
		}
		result.Results = append(result.Results, r)
	}
	return result
}

func (result txnResult) print(w io.Writer) {
	for _, r := range result.Results {
		switch {
		case r.Sum != nil:
			fmt.Fprintf(w, "%s -> %d\n", r.Op, *r.Sum)
		case r.Deleted != nil:
			fmt.Fprintf(w, "%s -> deleted %s\n", r.Op, count(*r.Deleted, "key"))
		case r.KVs == nil:
			fmt.Fprintf(w, "%s -> OK\n", r.Op)
		case len(r.Resume) > 0:
			fmt.Fprintf(w, "%s -> %s, and stopped at a limit\n", r.Op, count(len(r.KVs), "key"))
		default:
			fmt.Fprintf(w, "%s -> %s\n", r.Op, count(len(r.KVs), "key"))
		}
		for _, kv := range r.KVs {
			fmt.Fprintf(w, "  %s\n", kv)
		}
	}
}
