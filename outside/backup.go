package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tallybrook.example/leasekeeper/api"
)

// backup is a slow read of every hot group, whose results come when it is restored.
type backup struct {
	dir   string
	reads []hotCall // One for each hot group.
}

// backUp returns once a backup has been taken, slowly enough that faults land inside it.
func (r *run) backUp() {
	b := backup{dir: filepath.Join(r.lab.dir, fmt.Sprint("backup", len(r.backups)))}
	for _, h := range r.hot {
		b.reads = append(b.reads, h.begin(batch(get(h.counter()), scan(h.group, after(h.group), false, 0))))
	}
	start := now()
	out, code := r.lab.operate("backup", b.dir, "--rate", "1MB")
	log.Printf("    the backup took %.1fs", (now() - start).Seconds())
	if !r.backedUp.check(code == 0, func() string { return out }) {
		return
	}
	for i, h := range r.hot {
		h.mu.Lock()
		b.reads[i].ceiling = h.begun
		h.mu.Unlock()
	}
	r.backups = append(r.backups, b)
}

// restore loads a backup into five new nodes, and fills in its reads from them.
func (r *run) restore(ctx context.Context, b backup) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	var addrs []string
	for i := range 5 {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", r.port+3*int(guest)+i))
	}
	join := strings.Join(addrs, ",")
	for i, addr := range addrs {
		node := exec.Command(r.binary, "start", "--dir", fmt.Sprint(b.dir, "-n", i), "--addr", addr, "--join", join, "--cache", "16MiB")
		if err := node.Start(); err != nil {
			return err
		}
		defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	}
	sleep(ctx, time.Second)
	if out, code := r.lab.command("restore", b.dir, "--addr", join, "--nodes", "5", "--no-placement"); code != 0 {
		return errors.New(out)
	}
	conn, err := grpc.NewClient(addrs[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	for i, c := range b.reads {
		resp, err := api.NewKVClient(conn).Do(ctx, &api.Request{Batch: c.batch})
		if resp.GetResult() == nil {
			return errors.Join(err, fmt.Errorf("the restored cluster answered %v", resp))
		}
		b.reads[i].result = resp.Result
	}
	return nil
}
