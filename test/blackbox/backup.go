package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tallybrook.example/leasekeeper/api"
)

// backup is a slow read of every hot group, whose results come when it is restored.
type backup struct {
	dir     string
	reads   []hotCall // One for each hot group.
	relayed int64     // The relay's last number before the backup began.
}

// backUp returns once a backup has been taken, slowly enough that faults land inside it.
func (r *run) backUp() {
	b := backup{dir: filepath.Join(r.lab.dir, fmt.Sprint("backup", len(r.backups))), relayed: r.relayed.Load()}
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
	addrs, stop, err := r.startSpares(b.dir, func(int) []string { return nil })
	defer stop()
	if err != nil {
		return err
	}
	join := strings.Join(addrs, ",")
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
	numbers := make([]int64, relayKeys)
	for i := range numbers {
		resp, err := api.NewKVClient(conn).Do(ctx, read(get(relayKey(i))))
		if resp.GetResult() == nil {
			return errors.Join(err, fmt.Errorf("the restored cluster answered %v", resp))
		}
		for _, value := range valuesOf(resp) {
			if numbers[i], err = strconv.ParseInt(value, 10, 64); err != nil {
				return err
			}
		}
	}
	checkRelay(r.oneInstant, numbers, b.relayed)
	return nil
}

// probeSpoiled harms a backup's files one at a time, and puts each back.
func (r *run) probeSpoiled(dir string) {
	random := r.random(850)
	for range 12 {
		files, err := photograph(dir)
		s := scene{dir: dir, now: files, random: random}
		if err != nil {
			r.spoiledBackup.check(false, err.Error)
			return
		}
		name := pick(random, "manifest", s.any("data-*"), s.any("data-*"))
		whole := slices.Clone(files[name])
		err = s.spoil(name)
		out, code := r.lab.operate("restore", "--check", dir)
		err = errors.Join(err, s.write(name, whole))
		r.spoiledBackup.check(err == nil && code != 0, func() string { return fmt.Sprintf("%s was harmed: %v: %s", name, err, out) })
	}
	r.expect(0, "", "restore", "--check", dir)
}
