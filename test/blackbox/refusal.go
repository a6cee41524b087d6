package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// refusal is what a node did on a directory that it cannot tell is its own,
// and then on an empty one.
type refusal struct {
	lingered       bool // It was still running seconds after its first start.
	starts         []exit
	before, after  survey
	asked, answers int
	emptied        comeback
}

type exit struct {
	code int
	said string
}

func (r *refusal) check(p *promises) {
	want := func(ok bool, why ...any) {
		p.disowned.check(ok, func() string { return fmt.Sprintln(why...) })
	}
	want(!r.lingered, "it kept running")
	for _, e := range r.starts {
		want(e.code == 1 && strings.Contains(e.said, "identity file") && strings.Contains(e.said, "empty directory"), "it exited", e.code, "with", e.said)
	}
	want(maps.Equal(r.before, r.after), "its directory changed from", r.before, "to", r.after)
	want(r.answers == 0, "it answered", r.answers, "reads")
	c := r.emptied
	want(c.whole && c.exits == 0 && c.is != 0 && c.is != c.was, "once emptied:", c)
}

// survey has a digest of everything in a directory, set-aside/ included.
type survey map[string]string

func takeSurvey(dir string) (survey, error) {
	s := survey{}
	return s, fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			s[name] = "directory"
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		s[name] = fmt.Sprintf("%.8x", sha256.Sum256(data))
		return err
	})
}

// watchRefusal begins before the harmed victim first starts. Call judge once it has.
// Whether it votes is for the trap to show.
func (t *trial) watchRefusal() (judge func(h harm, was uint32)) {
	var r refusal
	var err error
	node, dir := t.run.lab.nodes[t.victim-1], t.run.lab.dataDir(t.victim)
	r.before, err = takeSurvey(dir)
	t.err = errors.Join(t.err, err)

	ctx, stop := context.WithCancel(t.ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for ; sleep(ctx, 2*time.Millisecond); r.asked++ {
			if t.run.client.attempt(ctx, node.ID, forwarded, read(get(merchant(r.asked%3, 1))), time.Second).Result != nil {
				r.answers++
			}
		}
	})
	return func(h harm, was uint32) {
		r.lingered = !await(t.ctx, 5*time.Second, func() bool { return !t.run.lab.alive(node.ID) })
		t.reviveOthers()
		// The lab does not pass on a node's exit code, so these starts are made without it.
		for range mostExits {
			said, code := t.run.lab.command("start", "--dir", dir, "--addr", node.Addr, "--region", node.Region, "--join", t.run.lab.addrs())
			r.starts = append(r.starts, exit{code, said})
		}
		stop()
		asking.Wait()
		r.after, err = takeSurvey(dir)
		t.err = errors.Join(t.err, err)
		log.Printf("    it answered %d of %d reads, and said: %s", r.answers, r.asked, r.starts[0].said)

		t.wipe(node.ID)
		t.revive()
		r.emptied = t.awaitReturn(h, was)
		r.check(t.run.promises)
	}
}
