package bootstrap

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// maxPlanBytes bounds a plan's keys, and so the memory that decoding takes.
const maxPlanBytes = 512 << 20

// planFormat returns the first byte of the plan of a cluster that starts at version v. A program
// that does not speak v therefore refuses the plan. The format also stands for the way that
// replicas are dealt, which may change only with the version, or nodes of two releases would
// install different descriptors.
func planFormat(v version.Cluster) byte { return byte(v - 1) }

type planHeader struct {
	Cluster  string
	Nodes    []Node
	Policies []placement.Policy
	Nearness placement.Nearness
	Source   Source `json:",omitzero"`
}

// Encode returns p compressed and checksummed. Each split key is written as its
// difference from the last.
func (p *Plan) Encode() []byte {
	header, headerErr := json.Marshal(planHeader{p.cluster, p.nodes, p.rules.Table.Policies(), p.rules.Nearness, p.source})
	plain := wire.Append(wire.AppendBytes(nil, header), len(p.splits))
	var last []byte
	for _, key := range p.splits {
		shared := 0
		for shared < min(len(last), len(key)) && last[shared] == key[shared] {
			shared++
		}
		plain, last = wire.AppendBytes(wire.Append(plain, shared), key[shared:]), key
	}
	out := bytes.NewBuffer([]byte{planFormat(p.version)})
	zip := gzip.NewWriter(out)
	_, writeErr := zip.Write(plain)
	if err := errors.Join(headerErr, writeErr, zip.Close()); err != nil {
		panic(fmt.Sprintf("encoding the plan of cluster %s in memory: %v", p.cluster, err))
	}
	return out.Bytes()
}

// Decode is the inverse of Encode.
func Decode(data []byte) (*Plan, error) {
	oldest, latest := planFormat(version.V2), planFormat(version.Latest)
	if len(data) == 0 || data[0] < oldest || data[0] > latest {
		return nil, fmt.Errorf("%w: the plan is not in format %d to %d: run one version on every node", ErrInvalid, oldest, latest)
	}
	header, splits, err := decode(data[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: the plan is damaged: %w", ErrInvalid, err)
	}
	return layOut(header.Cluster, header.Nodes, Layout{splits, header.Policies, header.Nearness, header.Source, version.V2 + version.Cluster(data[0]-oldest)})
}

func decode(data []byte) (header planHeader, splits [][]byte, err error) {
	zip, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return header, nil, err
	}
	plain, err := io.ReadAll(io.LimitReader(zip, 2*maxPlanBytes))
	if err != nil {
		return header, nil, err
	}
	r := wire.NewReader(plain)
	if err := json.Unmarshal(r.Bytes(), &header); err != nil {
		return header, nil, err
	}
	count := r.Count()
	if count > MaxSplits {
		return header, nil, wire.ErrMalformed
	}
	splits = make([][]byte, count)
	var last []byte
	for i, size := 0, 0; i < count; i++ {
		var shared uint32
		wire.Read(&r, &shared)
		if int(shared) > len(last) || size > maxPlanBytes {
			return header, nil, wire.ErrMalformed
		}
		last = append(last[:shared:shared], r.Bytes()...)
		splits[i], size = last, size+len(last)
	}
	return header, splits, r.Err()
}
